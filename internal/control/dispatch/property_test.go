package dispatch

import (
	"flag"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// drawPower includes values whose products overflow 64 bits.
func drawPower(t *rapid.T) units.Watts {
	return units.Watts(rapid.Int64Range(-1e12, 1e12).Draw(t, "power"))
}

func drawProblem(t *rapid.T) (sites []Site, targets []Target) {
	const regionCount = 3
	sites = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Site {
		limits := []units.Watts{drawPower(t), drawPower(t), drawPower(t), drawPower(t)}
		slices.Sort(limits)
		return Site{
			Region:    rapid.IntRange(0, regionCount-1).Draw(t, "region"),
			Available: lease.PowerRange{Min: limits[0], Max: limits[3]},
			Sustained: lease.PowerRange{Min: limits[1], Max: limits[2]},
			Preferred: drawPower(t), Current: drawPower(t),
		}
	}), 0, 40).Draw(t, "sites")
	for region := FleetRegion; region < regionCount; region++ {
		if rapid.Bool().Draw(t, "hasOrder") {
			targets = append(targets, Target{Region: region, Power: drawPower(t)})
		}
	}
	return sites, targets
}

func hasTarget(targets []Target, region int) bool {
	return slices.ContainsFunc(targets, func(target Target) bool { return target.Region == region })
}

// scopeSums are sums over one target's scope. A site under another order counts at its setpoint.
type scopeSums struct {
	setpoint, width      units.Watts
	available, sustained lease.PowerRange
	exceedsSustained     bool
}

func sumScope(sites []Site, targets []Target, setpoints []units.Watts, region int) (sums scopeSums) {
	for index, site := range sites {
		if region != FleetRegion && site.Region != region {
			continue
		}
		setpoint := setpoints[index]
		sums.setpoint += setpoint
		sums.width += site.Available.Max - site.Available.Min
		if region == FleetRegion && hasTarget(targets, site.Region) {
			site.Available = lease.PowerRange{Min: setpoint, Max: setpoint}
			site.Sustained = site.Available
		}
		sums.available.Min += site.Available.Min
		sums.available.Max += site.Available.Max
		sums.sustained.Min += site.Sustained.Min
		sums.sustained.Max += site.Sustained.Max
		sums.exceedsSustained = sums.exceedsSustained || site.Sustained.Clamp(setpoint) != setpoint
	}
	return sums
}

func assertSetpointsValid(t *rapid.T, sites []Site, targets []Target, setpoints []units.Watts) {
	for index, site := range sites {
		expected := site.Available.Clamp(setpoints[index])
		if !hasTarget(targets, FleetRegion) && !hasTarget(targets, site.Region) {
			expected = site.Available.Clamp(site.Preferred)
		}
		if setpoints[index] != expected {
			t.Fatalf("setpoint of site %+v: expected %d W, actual %d W", site, expected, setpoints[index])
		}
	}
}

func assertAdjustKeeps(t *rapid.T, sites []Site, targets []Target, setpoints []units.Watts) {
	for index := range sites {
		sites[index].Current = setpoints[index]
	}
	if actual := computeSetpoints(Adjust, sites, targets); !slices.Equal(setpoints, actual) {
		t.Fatalf("setpoints after a further Adjust: expected %v, actual %v", setpoints, actual)
	}
}

func TestSplitReachesNearestFeasibleSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites, targets := drawProblem(t)
		setpoints := computeSetpoints(Split, sites, targets)
		assertSetpointsValid(t, sites, targets, setpoints)
		for _, target := range targets {
			sums := sumScope(sites, targets, setpoints, target.Region)
			if expected := sums.available.Clamp(target.Power); sums.setpoint != expected {
				t.Fatalf("sum for %+v: expected %d W, actual %d W", target, expected, sums.setpoint)
			}
			if sums.exceedsSustained && sums.sustained.Clamp(target.Power) == target.Power {
				t.Fatalf("a setpoint exceeds Sustained although %+v is within %+v", target, sums.sustained)
			}
		}
		assertAdjustKeeps(t, sites, targets, setpoints)
	})
}

func TestAdjustLeavesErrorWithinDeadband(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites, targets := drawProblem(t)
		setpoints := computeSetpoints(Adjust, sites, targets)
		assertSetpointsValid(t, sites, targets, setpoints)
		for _, target := range targets {
			sums := sumScope(sites, targets, setpoints, target.Region)
			deadband := max(target.Power.Abs()/1000, sums.width/40_000)
			if (sums.setpoint-target.Power).Abs() > deadband && sums.setpoint != sums.available.Clamp(target.Power) {
				t.Fatalf("sum %d W for %+v is neither saturated nor within %d W", sums.setpoint, target, deadband)
			}
		}
		assertAdjustKeeps(t, sites, targets, setpoints)
	})
}

func TestAdjustChangesAtMostTwiceLeastSiteCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		headrooms := rapid.SliceOfN(rapid.Int64Range(1000, 1e6), 1, 100).Draw(t, "rooms")
		var sites []Site
		var headroomSum int64
		for _, headroom := range headrooms {
			sites = append(sites, newSite(0, units.Watts(headroom), units.Watts(headroom), 0))
			headroomSum += headroom
		}
		power := headroomSum * rapid.Int64Range(1, 100).Draw(t, "percent") / 100
		setpoints := computeSetpoints(Adjust, sites, []Target{{Region: FleetRegion, Power: units.Watts(power)}})
		changeCount := len(slices.DeleteFunc(setpoints, func(setpoint units.Watts) bool { return setpoint == 0 }))
		slices.Sort(headrooms)
		leastCount := 0
		for ; power > 0; leastCount++ {
			power -= headrooms[len(headrooms)-1-leastCount]
		}
		if changeCount < leastCount || changeCount > 2*leastCount {
			t.Fatalf("changed sites: expected %d to %d, actual %d", leastCount, 2*leastCount, changeCount)
		}
	})
}
