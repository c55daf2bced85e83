package position

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const nestedSeedCount = 20_000

// nestedScopes lists each scope before its parent.
var nestedScopes = []int{feeder, node, scopetree.NewGroup(0, 3), 0, 1, scopetree.Fleet}

// nestedTrades holds random sites and trades, and the division that docs/groups.md states for them.
type nestedTrades struct {
	sites  []dispatch.Site
	claims []Claim
	// basePowers holds, by scope with a trade, its power if it carries nothing. ownPowers leaves out the inner ones.
	basePowers, ownPowers map[int]units.Watts
}

func newNestedTrades(seed uint64) *nestedTrades {
	random := rand.New(rand.NewPCG(seed, 0))
	drawPower := func(bound int) units.Watts { return units.Watts(10 * random.IntN(bound+1)) }
	n := &nestedTrades{basePowers: map[int]units.Watts{}, ownPowers: map[int]units.Watts{}}
	for _, scope := range nestedScopes {
		if scope != scopetree.Fleet && random.IntN(4) > 0 {
			limits := lease.PowerRange{Min: -drawPower(10), Max: drawPower(10)}
			n.sites = append(n.sites, dispatch.Site{Region: scope, Available: limits, Sustained: limits})
		}
		kinds := []Kind{KindOrder, KindOrder, KindSchedule, KindSignal}
		if index := random.IntN(len(kinds) + 1); index < len(kinds) || scope == scopetree.Fleet {
			claim := Claim{Kind: kinds[index%len(kinds)], Scope: scope, Power: drawPower(40) - 200}
			n.addExpectedPower(&claim)
			n.claims = append(n.claims, claim)
		}
	}
	return n
}

// sumReach returns the summed range of the sites of scope, and that of those under no inner trade.
func (n *nestedTrades) sumReach(scope int) (whole, own lease.PowerRange) {
	for _, site := range n.sites {
		if scopetree.Contains(scope, site.Region) {
			whole = whole.Add(site.Available)
			if _, isInner := scopetree.FindEnclosing(n.basePowers, site.Region); !isInner {
				own = own.Add(site.Available)
			}
		}
	}
	return whole, own
}

// addExpectedPower follows the calls for the scopes inside that of claim. Only the sites under no inner trade deliver an
// order, and all sites deliver a schedule or a signal on top of the inner trades.
func (n *nestedTrades) addExpectedPower(claim *Claim) {
	var innerPower units.Watts
	for scope, power := range n.ownPowers {
		if scopetree.Contains(claim.Scope, scope) {
			innerPower += power
		}
	}
	whole, own := n.sumReach(claim.Scope)
	base := whole.Clamp(innerPower + claim.Power)
	if claim.Kind == KindOrder {
		whole = own.Add(lease.PowerRange{Min: innerPower, Max: innerPower})
		base = whole.Clamp(claim.Power)
	}
	n.basePowers[claim.Scope], n.ownPowers[claim.Scope] = base, base-innerPower
	claim.Reach = Reach{PowerRange: whole, IsBounded: true}
}

func (n *nestedTrades) sumPowers(setpoints []units.Watts) Powers {
	powers := scopetree.NewAmounts[units.Watts](scopetree.Partition{RegionCount: 3}.Add(n.listScopes()...))
	for index, site := range n.sites {
		powers.ByZone[powers.FindZone(site.Region)] += setpoints[index]
	}
	return powers
}

func (n *nestedTrades) listScopes() []int { return Position{Claims: n.claims}.ListScopes() }

// listDivisions returns the setpoints of a split, and those of a correction of random setpoints.
func (n *nestedTrades) listDivisions(seed uint64) (divisions [2][]units.Watts) {
	random, targets := rand.New(rand.NewPCG(seed, 1)), ComputeTargets(n.claims)
	divisions[0], divisions[1] = make([]units.Watts, len(n.sites)), make([]units.Watts, len(n.sites))
	dispatch.Split(n.sites, targets, divisions[0])
	sites := slices.Clone(n.sites)
	for index := range sites {
		sites[index].Current = units.Watts(random.IntN(201) - 100)
	}
	dispatch.AdjustWithOptions(sites, targets, divisions[1], dispatch.Options{IsExact: true})
	return divisions
}

func (n *nestedTrades) String() (text string) {
	for _, site := range n.sites {
		text += fmt.Sprintf("site of scope %d: %v\n", site.Region, site.Available)
	}
	for _, claim := range n.claims {
		text += fmt.Sprintf("%v of scope %d: %d W\n", claim.Kind, claim.Scope, claim.Power)
	}
	return text
}

func TestFleetDeliversWhatItsNestedTradesCanReach(t *testing.T) {
	for seed := range uint64(nestedSeedCount) {
		n := newNestedTrades(seed)
		for _, setpoints := range n.listDivisions(seed) {
			require.Equal(t, n.basePowers[scopetree.Fleet], n.sumPowers(setpoints).Sum(scopetree.Fleet), n)
		}
	}
}

func TestNestedTradesAreCreditedWithWhatTheyCanReach(t *testing.T) {
	for seed := range uint64(nestedSeedCount) {
		n := newNestedTrades(seed)
		if slices.ContainsFunc(n.claims, func(claim Claim) bool {
			return claim.Kind == KindSchedule && n.ownPowers[claim.Scope] != claim.Power
		}) {
			continue // Such a schedule also gets the power of the orders inside its scope.
		}
		own := ComputeSettledPowers(n.claims, n.sumPowers(n.listDivisions(seed)[0]))
		for _, claim := range n.claims[:len(n.claims)-1] {
			actual := own.ByZone[own.FindZone(claim.Scope)]
			require.Equal(t, n.ownPowers[claim.Scope], actual, "%d in\n%v", claim.Scope, n)
		}
	}
}

func TestInnerScopesCarryNothingThatOtherSitesCanDeliver(t *testing.T) {
	limits := lease.PowerRange{Min: -1000, Max: 1000}
	for seed := range uint64(nestedSeedCount) {
		n := newNestedTrades(seed)
		n.sites = append(n.sites, dispatch.Site{Region: 2, Available: limits, Sustained: limits})
		powers := n.sumPowers(n.listDivisions(seed)[0])
		for _, scope := range []int{0, 1} {
			if base, hasTrade := n.basePowers[scope]; hasTrade {
				require.Equal(t, base, powers.Sum(scope), "%d in\n%v", scope, n)
			}
		}
	}
}

// The node's batteries deliver 250 at most. The powers are those of the rest of the region, the rest of the node, and
// the feeder.
func TestSaleBeyondItsReachGetsThePowerOfAnInnerOrder(t *testing.T) {
	claims := []Claim{
		{Kind: KindOrder, Scope: feeder, Power: 200},
		{
			Kind:  KindSchedule,
			Scope: node,
			Power: 200,
			Reach: Reach{PowerRange: lease.PowerRange{Max: 250}, IsBounded: true},
		},
		{Kind: KindSignal, Scope: scopetree.Fleet, Power: -100},
	}
	partition := scopetree.Partition{RegionCount: 1}.Add(node, feeder)
	delivered := Powers{Partition: partition, ByZone: []units.Watts{0, -50, 200}}
	require.Equal(t, []units.Watts{0, 200, 50}, ComputeSettledPowers(claims, delivered).ByZone)
}
