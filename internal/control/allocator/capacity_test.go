package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShareAboveLimitIsWithdrawnIfContingencyExceedsCapacity(t *testing.T) {
	requirement := Requirement{RegionCount: 1, Commitment: 1000, Total: 1600}
	sites := []Site{
		{State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 500, Present: 500},
		{State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 1100, Present: 800, CanIncrease: true},
	}
	require.Empty(t, PlanLowerings(sites, requirement, false), "site 1 can replace the excess of site 0")
	sites[1].Limit--
	require.Equal(t, []Change{{Site: 0, Share: 500}}, PlanLowerings(sites, requirement, false))
}

func TestOverdueExcessRespectsOnlyTheCommitment(t *testing.T) {
	requirement := Requirement{RegionCount: 1, Commitment: 1400, Total: 1600}
	sites := []Site{
		{State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 500, Present: 500, OverdueExcess: 200},
		{State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 1100, Present: 800, CanIncrease: true},
	}
	require.Equal(t, []Change{{Site: 0, Share: 600}}, PlanLowerings(sites, requirement, false))
	requirement.Commitment++
	require.Equal(t, []Change{{Site: 0, Share: 601}}, PlanLowerings(sites, requirement, false))
	requirement.Commitment = requirement.Total
	require.Empty(t, PlanLowerings(sites, requirement, false))
}

func TestOverdueExcessBesideAPendingCommitmentNeedsContactAndKeepsTheActiveOne(t *testing.T) {
	requirement := Requirement{RegionCount: 1, Commitment: 2000, ActiveCommitment: 1300, Total: 2000}
	site := Site{State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 500, Present: 500, OverdueExcess: 200}
	sites := []Site{site, site}
	require.Equal(t, []Change{{Site: 0, Share: 600}, {Site: 1, Share: 700}}, PlanLowerings(sites, requirement, false))
	sites[0].State = Frozen // It has not answered the contact check (E5).
	require.Equal(t, []Change{{Site: 1, Share: 600}}, PlanLowerings(sites, requirement, false))
}

func TestShareThatAFloorDisplacesTakesSoldChargeOnlyForTheCommitment(t *testing.T) {
	requirement := Requirement{RegionCount: 1, Commitment: 1300, Total: 1600}
	sites := []Site{
		{State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 500, Present: 500, FloorsExceedCapacity: true},
		{
			State: Active, Weight: 1, Granted: 800, Confirmed: 800, Limit: 2000, Present: 1200, Claimed: 400, Sold: 400,
			CanIncrease: true,
		},
	}
	require.Empty(t, PlanIncreases(sites, requirement, false))
	requirement.Commitment = 1400
	require.Equal(t, []Change{{Site: 1, Share: 900}}, PlanIncreases(sites, requirement, false))
}
