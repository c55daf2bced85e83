package allocator

import (
	"slices"
	"testing"

	"zephra.example/zephra/internal/protocol/units"
)

func TestComputeGoals(t *testing.T) {
	type site struct {
		region         int
		limit, present units.WattHours
		weight, cost   float64
	}
	type goals = []units.WattHours
	for _, test := range []struct {
		name           string
		total, outside units.WattHours
		sites          []site
		expected       goals
	}{
		{"weight times limit", 600, 0, []site{{0, 1000, 1000, 1, 0}, {0, 2000, 2000, 1, 0}, {1, 1000, 1000, 3, 0}}, goals{100, 200, 300}},
		{"cheapest first, up to its headroom", 1000, 0, []site{{0, 1000, 1000, 1, 2}, {0, 1000, 1000, 1, 1}}, goals{100, 900}},
		{"low charge keeps headroom", 1000, 0, []site{{0, 1000, 300, 1, 0}, {0, 1000, 1000, 1, 0}}, goals{200, 800}},
		{"headroom before last resort", 1000, 0, []site{{0, 1000, 1000, 0, 0}, {0, 1000, 1000, 1, 9}}, goals{0, 1000}},
		{"last resort before charging", 800, 0, []site{{0, 1000, 1000, 0, 0}, {0, 1000, 500, 1, 0}}, goals{300, 500}},
		{"charging", 800, 0, []site{{0, 1000, 100, 1, 0}, {0, 1000, 300, 1, 0}}, goals{300, 500}},
		{"insufficient capacity", 5000, 0, []site{{0, 1000, 0, 1, 0}, {0, 2000, 0, 0, 0}}, goals{1000, 2000}},
		{"one region", 600, 600, []site{{0, 1000, 1000, 1, 0}, {0, 1000, 1000, 1, 0}}, goals{300, 300}},
		{"dominant region", 600, 600, []site{{0, 9000, 9000, 1, 0}, {1, 100, 100, 1, 0}}, goals{600, 100}},
		{"unequal regions", 600, 600, []site{{0, 9000, 9000, 1, 0}, {1, 900, 900, 1, 0}, {2, 100, 100, 1, 0}}, goals{500, 500, 100}},
		{"last-resort region", 600, 600, []site{{0, 900, 900, 1, 0}, {1, 900, 900, 1, 0}, {2, 900, 900, 0, 0}}, goals{600, 600, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := Requirement{Total: test.total, OutsideRegion: test.outside}
			var sites []Site
			for _, s := range test.sites {
				r.RegionCount = max(r.RegionCount, s.region+1)
				sites = append(
					sites,
					Site{
						Region:      s.region,
						State:       Active,
						CanIncrease: true,
						Limit:       s.limit,
						Present:     s.present,
						Weight:      s.weight,
						Cost:        s.cost,
					},
				)
			}
			if actual := ComputeGoals(sites, r); !slices.Equal(test.expected, actual) {
				t.Errorf("goals: expected %v, actual %v", test.expected, actual)
			}
		})
	}
}

func TestGoalsUseEveryOverlapBeforeTheCheapestSite(t *testing.T) {
	cheap := Site{State: Active, Limit: 1000, Present: 1000, Overlap: 200, CanIncrease: true, Weight: 1}
	expensive := cheap
	expensive.Cost = 1
	requirement := Requirement{RegionCount: 1, Commitment: 500}
	if goals := ComputeGoals([]Site{cheap, expensive}, requirement); goals[0] != 300 || goals[1] != 200 {
		t.Errorf("goals: expected [300 200], actual %v", goals)
	}
}
