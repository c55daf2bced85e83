package dst

import (
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
)

// runBehindProxy starts a constant sale, in which the affected sites have reconnected through a proxy.
func runBehindProxy(t *testing.T, script func(*offlineRun)) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		for _, h := range r.affected {
			h.sourceAddress = "10.0.0.2:40000"
			h.controller.killProcess()
			h.startController()
		}
		r.runFor(10 * time.Second)
		r.startConstantSale(t, 3*time.Minute)
		script(r)
	})
}

// closeAndCut ends the affected sites' connections at their nodes with failure, and cuts those sites off.
func (r *offlineRun) closeAndCut(failure error, isClosed func(*connection) bool) {
	r.cutAffectedSites(offlineOutage, offlineOutage)
	for _, h := range r.affected {
		for _, c := range slices.Clone(h.controller.connections) {
			if isClosed(c) {
				c.closeAtNode(failure)
			}
		}
	}
}

// requireSingleDelivery requires the sold power after the leases of the affected sites, and after their timetables.
func (r *offlineRun) requireSingleDelivery(t *testing.T) {
	t.Helper()
	r.runFor(30 * time.Second)
	r.requireMeanPower(t, "within the offline duration", r.power)
	r.runFor(150 * time.Second)
	r.requireMeanPower(t, "after the offline duration", r.power)
}

// requireMovedParts requires the other sites to deliver the whole sale within 5 s, also through an outage.
func (r *offlineRun) requireMovedParts(t *testing.T) {
	t.Helper()
	r.runFor(5 * time.Second)
	r.requireMeanPower(t, "in contact", r.power)
	r.scheduleOutage(0)
	r.runFor(30 * time.Second)
	require.InEpsilon(t, r.power.KW(), r.meterFor(time.Minute).Over(time.Minute).KW(), 0.01, "in the outage")
}

func (r *offlineRun) revokeAffectedSites() {
	for _, h := range r.affected {
		r.submitChange(fleet.Change{RevokeCertificate: h.definition.ID})
	}
}

func isAnyConnection(*connection) bool { return true }

func TestOfflinePartIsDeliveredOnceAfterAProxyClosesTheConnections(t *testing.T) {
	runBehindProxy(t, func(r *offlineRun) {
		r.closeAndCut(io.EOF, isAnyConnection)
		r.requireSingleDelivery(t)
	})
}

func TestOfflinePartIsDeliveredOnceAfterAProxyClosesTheSpareConnection(t *testing.T) {
	runBehindProxy(t, func(r *offlineRun) {
		r.closeAndCut(io.EOF, func(c *connection) bool { return c != c.controller.getSession() })
		for _, h := range r.affected { // The node of the session is lost too, and so reports no disconnect.
			h.controller.getSession().isClosedAtNode = true
		}
		r.requireSingleDelivery(t)
	})
}

func TestOfflinePartIsDeliveredOnceAfterAFirewallResetsTheConnections(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.startConstantSale(t, 3*time.Minute)
		r.closeAndCut(syscall.ECONNRESET, isAnyConnection)
		r.requireSingleDelivery(t)
	})
}

func TestOfflinePartMovesWhenAControllerBehindAProxyAnnouncesItsStop(t *testing.T) {
	runBehindProxy(t, func(r *offlineRun) {
		for _, h := range r.affected {
			h.controller.callSite(h.controller.dialer.AnnounceStop)
		}
		r.killControllers()
		r.requireMovedParts(t)
	})
}

// The uplink works, so the nodes also refuse each Hello of those sites.
func TestOfflinePartIsDeliveredOnceAfterALostDismissal(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.startConstantSale(t, 3*time.Minute)
		r.cutAffectedSites(0, offlineOutage)
		r.revokeAffectedSites()
		r.requireSingleDelivery(t)
	})
}

func TestOfflinePartIsDeliveredOnceAfterTheRefusalOfAHelloIsLost(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.startConstantSale(t, 3*time.Minute)
		r.cutAffectedSites(10*time.Second, 10*time.Second)
		r.runFor(5 * time.Second)
		r.revokeAffectedSites()
		for _, h := range r.affected {
			r.cutAtHello(h)
		}
		r.requireSingleDelivery(t)
	})
}

// A site of a large fleet suspends its session in the cut, and gets the refusal on that session's stream.
func TestOfflinePartMovesOnceASuspendedSessionIsRefused(t *testing.T) {
	runOfflineProfile(t, Profile{MaxChargeTime: 3 * time.Hour, HasLargeFleetRules: true}, 0, func(r *offlineRun) {
		r.removePlans()
		r.startConstantSale(t, 3*time.Minute)
		r.cutAffectedSites(10*time.Second, 10*time.Second)
		r.runFor(5 * time.Second)
		r.revokeAffectedSites()
		r.runFor(6 * time.Second)
		for _, h := range r.affected {
			r.cutAtHello(h)
		}
		r.requireSingleDelivery(t)
	})
}

// cutAtHello cuts the downlink of h once one of its attempts has sent Hello.
func (r *offlineRun) cutAtHello(h *siteHost) {
	if !slices.ContainsFunc(h.controller.connections, func(c *connection) bool {
		return !c.link.IsSpare && !c.isAdmitted && c.toNode.lastArrival > r.now
	}) {
		r.scheduleAfter(nil, 100*time.Microsecond, func() { r.cutAtHello(h) })
		return
	}
	for _, machine := range r.machines {
		machine.cutUntil[h.address] = r.now.Add(offlineOutage)
	}
}

func TestOfflinePartMovesOnceTheSiteConfirmsItsDismissal(t *testing.T) {
	runBehindProxy(t, func(r *offlineRun) {
		r.revokeAffectedSites()
		r.requireMovedParts(t)
	})
}
