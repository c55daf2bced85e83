package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/tracking"
)

// Another voter still feeds the gateways, but the statuses of their sites go only to the leader.
func TestSitesLeaveAGatewayThatIsCutFromTheLeader(t *testing.T) {
	for _, direction := range []string{"incoming", "outgoing"} {
		_, err := runScript(Hour, 0, nil, func(s *simulation) {
			s.addGateways()
			r := startDeliveryRun(s)
			s.runFor(time.Minute)
			isAtGateway := func(h *siteHost) bool { return h.controller.getSession().node.isGateway }
			require.True(t, slices.ContainsFunc(s.sites, isAtGateway))
			leader, end := s.findLeader(), s.now.Add(deliveryPeriod)
			for _, machine := range s.gateways {
				if direction == "incoming" {
					leader.cutUntil[machine.address] = end
				} else {
					machine.cutUntil[leader.address] = end
				}
			}
			missedTime, _ := r.measureError()
			require.LessOrEqual(t, missedTime, tracking.MaxOffTarget, "time off target in an %s cut", direction)
			require.Zero(t, s.counts["fallback"], "fallbacks in an %s cut", direction)
		})
		require.NoError(t, err)
	}
}
