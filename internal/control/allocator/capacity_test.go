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

func TestReplacementDeficitCountsOnlyABoundThatIsMetAndThatChargingCanKeep(t *testing.T) {
	for name, testCase := range map[string]struct {
		requirement Requirement
		canIncrease bool
		expected    int64
	}{
		"total":              {Requirement{Total: 1600}, true, 200},
		"outside a region":   {Requirement{OutsideRegion: 1600}, true, 200},
		"commitment only":    {Requirement{Commitment: 1600, Total: 1600}, true, 0},
		"unmet total":        {Requirement{Total: 1601}, true, 0},
		"failed replacement": {Requirement{Total: 1600}, false, 0},
	} {
		testCase.requirement.RegionCount = 3
		sites := []Site{
			{State: Active, Granted: 800, Confirmed: 800, Limit: 500, Present: 500},
			{
				Region: 1, State: Active, Granted: 800, Confirmed: 800, Limit: 2000, Present: 900,
				CanIncrease: testCase.canIncrease,
			},
		}
		require.EqualValues(t, testCase.expected, ComputeReplacementDeficit(sites, testCase.requirement), name)
	}
}
