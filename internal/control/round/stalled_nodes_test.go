package round

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	firstGateway     = units.NodeID(2)
	testGatewayCount = 10
)

// gatewayFleet is a pooled fleet whose sites are spread over gateways.
type gatewayFleet struct {
	*testFleet
	// stalled holds the gateways that send no batch.
	stalled []units.NodeID
}

func newGatewayFleet(f *testFleet) *gatewayFleet {
	g := &gatewayFleet{testFleet: f}
	g.sendBatches()
	for index := range f.sites {
		f.sites[index].gateway = firstGateway + units.NodeID(index%testGatewayCount)
	}
	g.runFor(3 * time.Second)
	return g
}

func (g *gatewayFleet) sendBatches() {
	g.Contacts.Publish(0, g.getTime())
	for node := firstGateway; node < firstGateway+testGatewayCount; node++ {
		if !slices.Contains(g.stalled, node) {
			batch := &contact.Batch{Incarnation: 1, EchoIncarnation: 1, AppliedIndex: g.index, ConfirmsSteps: true}
			batch.Stamp, batch.Echo.Stamp, batch.Echo.ReceivedAt = g.now, g.now, g.now
			g.Contacts.Receive(node, batch, g.now)
		}
	}
}

func (g *gatewayFleet) runFor(duration time.Duration) {
	for range duration / testStep {
		g.advanceTime(testStep)
		g.sendBatches()
	}
}

// setStalled stalls nodes, whose sites then neither receive nor answer, and resumes the others.
func (g *gatewayFleet) setStalled(nodes ...units.NodeID) {
	g.stalled = nodes
	for index := range g.sites {
		g.sites[index].isCut = slices.Contains(nodes, g.sites[index].gateway)
	}
}

// repeatStalls gives nodes three stalls.
func (g *gatewayFleet) repeatStalls(nodes ...units.NodeID) {
	for range 3 {
		g.stalled = nodes
		g.runFor(300 * time.Millisecond)
		g.stalled = nil
		g.runFor(500 * time.Millisecond)
	}
}

// placeOrder requires that the setpoints sum to power after 200 ms.
func (g *gatewayFleet) placeOrder(power units.Watts) {
	g.t.Helper()
	g.submitChange(newFleetOrder(power))
	g.runFor(200 * time.Millisecond)
	require.InDelta(g.t, float64(power), float64(g.sumSetpoints(0)), float64(power.Abs())/1000, "summed setpoints")
}

func (g *gatewayFleet) sumGatewayPower(node units.NodeID) (sum units.Watts) {
	for index := range g.sites {
		if g.sites[index].gateway == node {
			sum += g.GetView(g.getTime()).GetSetpoint(units.SiteIndex(index))
		}
	}
	return sum
}

func TestOrdersAvoidAGatewayThatOftenStallsUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	g := newGatewayFleet(newPooledFleet(t))
	g.placeOrder(pooledRatedPower / 2)
	require.Positive(t, g.sumGatewayPower(firstGateway))
	g.repeatStalls(firstGateway)
	for _, percent := range []units.Watts{40, 2, 5, -3, 85} {
		g.placeOrder(pooledRatedPower * percent / 100)
		require.Zero(t, g.sumGatewayPower(firstGateway), "power under an order of %d%%", percent)
	}
	g.placeOrder(pooledRatedPower / 100)
	g.placeOrder(pooledRatedPower * 95 / 100)
	require.Positive(t, g.sumGatewayPower(firstGateway), "power under an order that the others cannot meet")
	require.Equal(t, 1, g.StallMetrics.AvoidedNodeCount)
	g.placeOrder(0)
	g.runFor(160 * time.Second)
	g.placeOrder(pooledRatedPower / 2)
	require.Positive(t, g.sumGatewayPower(firstGateway), "power after the recovery")
}

func TestHeldOrderLeavesAnAvoidedGatewayInSlices(t *testing.T) {
	t.Parallel()
	const power = pooledRatedPower / 2
	g := newGatewayFleet(newPooledFleet(t))
	g.runFor(10 * time.Second)
	g.placeOrder(power)
	g.repeatStalls(firstGateway)
	for range (sustainHorizon + splitDuration) / testStep {
		before := g.sumGatewayPower(firstGateway)
		g.runFor(testStep)
		require.Less(t, before-g.sumGatewayPower(firstGateway), power/100, "slice")
		require.InDelta(t, float64(power), float64(g.sumSetpoints(0)), float64(power/1000))
	}
	require.Zero(t, g.sumGatewayPower(firstGateway))
}

func TestNoGatewayIsAvoidedIfMostStall(t *testing.T) {
	t.Parallel()
	g := newGatewayFleet(newPooledFleet(t))
	g.repeatStalls(2, 3, 4, 5, 6, 7)
	require.Zero(t, g.Contacts.CountAvoidedNodes())
}

func TestAvoidedGatewaysHoldABoundedPartOfTheSites(t *testing.T) {
	t.Parallel()
	g := newGatewayFleet(newPooledFleet(t))
	g.repeatStalls(2, 3, 4, 5)
	require.Equal(t, 3, g.Contacts.CountAvoidedNodes())
}

func TestOtherSitesTakeTheStepThatAStalledGatewayHasNotSent(t *testing.T) {
	t.Parallel()
	g := newGatewayFleet(newPooledFleet(t))
	g.placeOrder(pooledRatedPower / 4)
	before := g.sumGatewayPower(firstGateway)
	g.setStalled(firstGateway)
	g.placeOrder(pooledRatedPower / 2)
	require.Equal(t, before, g.sumGatewayPower(firstGateway), "power after the withdrawal")
	require.InEpsilon(t, float64(pooledRatedPower/4/testGatewayCount), float64(g.StallMetrics.WithdrawnPower), 0.2)
	g.placeOrder(pooledRatedPower / 10)
	require.Equal(t, before, g.sumGatewayPower(firstGateway), "power after a further order")
}

func TestSitesOfAStalledGatewayStopRunningAgainstTheOthersSoonAfterItResumes(t *testing.T) {
	t.Parallel()
	g := newGatewayFleet(newPooledFleet(t))
	g.placeOrder(pooledRatedPower / 4)
	g.setStalled(firstGateway)
	g.placeOrder(-pooledRatedPower / 4)
	require.Positive(t, g.sumGatewayPower(firstGateway))
	g.setStalled()
	g.runFor(stallSplitDelay + splitDuration + time.Second)
	require.LessOrEqual(t, g.sumGatewayPower(firstGateway), units.Watts(0))
}

func TestSignalOnTopOfASaleDoesNotWaitForAStalledGateway(t *testing.T) {
	t.Parallel()
	g := newGatewayFleet(newPooledFleet(t))
	g.submitChange(newBlockSale("sale", g.getTime().Wall.Add(2*time.Second), time.Minute, pooledRatedPower/10))
	g.runFor(5 * time.Second)
	before := g.sumGatewayPower(firstGateway)
	g.setStalled(firstGateway)
	g.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: pooledRatedPower / 10, Timeout: 10 * time.Second}})
	g.runFor(200 * time.Millisecond)
	require.Equal(t, before, g.sumGatewayPower(firstGateway))
	require.InEpsilon(t, float64(pooledRatedPower/5), float64(g.sumSetpoints(0)), 0.001, "present power")
	require.InEpsilon(t, float64(pooledRatedPower/10), float64(g.sumSetpoints(11*time.Second)), 0.001, "later power")
}
