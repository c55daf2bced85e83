package offline

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	now         = units.UnixMilli(1_800_000_000_000)
	regionCount = 2
	megawatt    = units.Megawatt
)

func newSale(scope int, start, end time.Duration, power units.Watts) position.Claim {
	return position.Claim{
		Kind: position.KindSchedule, ID: 1, Scope: scope, Start: now.Add(start), End: now.Add(end), Power: power,
		OfflineDuration: time.Hour,
	}
}

func newProfile(claims ...position.Claim) Profile {
	return NewProfile(position.New(now, regionCount, claims))
}

func newSite(region int, free units.WattHours) Site {
	return Site{
		Region: region, Power: lease.PowerRange{Min: -megawatt, Max: megawatt}, Free: free, Room: units.MegawattHour,
		Efficiency: 1,
	}
}

func surveySites(profile Profile, sites []Site) *Division {
	division := NewDivision(profile, regionCount)
	for _, site := range sites {
		division.AddSite(site)
	}
	return division
}

// runPass saves the new parts of the sites in contact that have acknowledged theirs, and reports whether any changed.
func runPass(profile Profile, sites []Site, reserved units.WattHours, movesParts bool) (hasChanged bool) {
	division := surveySites(profile, sites)
	division.FinishSurvey(reserved)
	for index := range sites {
		if site := &sites[index]; !site.IsSilent && !site.Previous.IsSet() {
			if part, isChanged := division.AssignPart(*site, movesParts); isChanged {
				site.Current, site.Previous, hasChanged = part, site.Current, true
			}
		}
	}
	return hasChanged
}

// divideFully runs passes, between which each site in contact acknowledges, until nothing changes.
func divideFully(t require.TestingT, profile Profile, sites []Site, reserved units.WattHours) {
	for passCount := 0; passCount < 2 || runPass(profile, sites, reserved, false); passCount++ {
		require.Less(t, passCount, 6, "the parts must converge")
		for index := range sites {
			if !sites[index].IsSilent {
				sites[index].Previous = lease.OfflineTimetable{}
			}
		}
		if passCount == 0 {
			runPass(profile, sites, reserved, true)
		}
	}
}

func sumParts(sites []Site, delay time.Duration) (power units.Watts) {
	for index := range sites {
		power += sites[index].Current.Setpoints.GetPower(now.GetOffset() + delay)
	}
	return power
}

// sumHeld returns the most that the sites of region, or of the fleet, can deliver after delay.
func sumHeld(sites []Site, region int, delay time.Duration) (sum lease.PowerRange) {
	for _, site := range sites {
		if at := now.GetOffset() + delay; region == dispatch.FleetRegion || region == site.Region {
			sum = addRanges(
				sum,
				spanPower(site.Current.Setpoints.GetPower(at)).Extend(site.Previous.Setpoints.GetPower(at)),
			)
		}
	}
	return sum
}

// This is the model of F1. Each site holds its previous part or its newest, and an envelope may never arrive.
func TestPartsNeverRiseAboveTheTradesWhicheverVersionsTheSitesHold(t *testing.T) {
	require.NoError(t, flag.Set("rapid.nofailfile", "true")) // A mutant's failure must leave no file in the tree.
	rapid.Check(t, func(t *rapid.T) {
		var profile Profile
		amendTrades := func(t *rapid.T) {
			drawMinutes := func() time.Duration { return time.Duration(rapid.IntRange(1, 4).Draw(t, "minutes")) * time.Minute }
			power := units.Watts(rapid.IntRange(1, 3).Draw(t, "power")) * megawatt / 2
			profile = newProfile(
				newSale(
					dispatch.FleetRegion,
					0,
					drawMinutes(),
					power,
				),
				newSale(0, drawMinutes(), 5*time.Minute, megawatt/2),
				newSale(dispatch.FleetRegion, 5*time.Minute, 5*time.Minute+drawMinutes(), -megawatt),
			)
		}
		amendTrades(t)
		sites := make([]Site, 4)
		for index := range sites {
			sites[index] = newSite(index%regionCount, units.MegawattHour)
		}
		drawSite := func(t *rapid.T) *Site { return &sites[rapid.IntRange(0, len(sites)-1).Draw(t, "site")] }
		t.Repeat(map[string]func(*rapid.T){
			"amend":       amendTrades,
			"acknowledge": func(t *rapid.T) { drawSite(t).Previous = lease.OfflineTimetable{} },
			"contact":     func(t *rapid.T) { site := drawSite(t); site.IsSilent = !site.IsSilent },
			"charge":      func(t *rapid.T) { drawSite(t).Free = units.WattHours(rapid.Int64Range(0, 1e5).Draw(t, "free")) },
			"pass": func(t *rapid.T) {
				before := slices.Clone(sites)
				runPass(profile, sites, 0, rapid.Bool().Draw(t, "movesParts"))
				for delay := time.Duration(0); delay < 10*time.Minute; delay += time.Minute {
					powers := make([]units.Watts, regionCount+1)
					for _, slot := range profile.Slots {
						if slot.Start <= now.GetOffset()+delay && now.GetOffset()+delay < slot.End {
							powers = slot.Powers
						}
					}
					for region, due := range map[int]units.Watts{dispatch.FleetRegion: powers[0] + powers[2], 1: powers[2]} {
						allowed := sumHeld(before, region, delay).Extend(due)
						require.Equal(
							t,
							allowed,
							allowed.Join(sumHeld(sites, region, delay)),
							"the parts exceed the trades",
						)
					}
				}
			},
		})
		for index := range sites {
			sites[index].IsSilent, sites[index].Free = false, units.MegawattHour
		}
		divideFully(t, profile, sites, 0)
		coverage := surveySites(profile, sites).ComputeCoverage()
		require.InEpsilon(t, coverage.Due.KWh(), coverage.Covered.KWh(), 0.002)
	})
}

func TestFleetThatLacksEnergyDeliversTheFullPowerFirst(t *testing.T) {
	profile := newProfile(newSale(dispatch.FleetRegion, 0, time.Hour, 2500*units.Kilowatt))
	sites := []Site{
		newSite(0, 900*units.KilowattHour),
		newSite(0, 200*units.KilowattHour),
		newSite(1, 150*units.KilowattHour),
	}
	divideFully(t, profile, sites, 0)
	require.InEpsilon(t, 2500, sumParts(sites, 0).KW(), 0.001)
	// The first site delivers its third of the power for the whole hour, and the others all of their energy.
	require.Equal(t, Coverage{Due: 2500_000, Covered: 1183_333}, surveySites(profile, sites).ComputeCoverage())
}

func TestRegionWithItsOwnSaleTakesLessOfTheFleets(t *testing.T) {
	profile := newProfile(
		newSale(0, 0, time.Minute, megawatt*9/10),
		newSale(dispatch.FleetRegion, 0, time.Minute, megawatt),
	)
	sites := []Site{newSite(0, units.MegawattHour), newSite(1, units.MegawattHour)}
	divideFully(t, profile, sites, 0)
	require.InEpsilon(t, 1900, sumParts(sites, 0).KW(), 0.001)
}

func TestSaleLeavesAnActiveCallItsEnergy(t *testing.T) {
	call := newSale(dispatch.FleetRegion, 0, time.Hour, megawatt/2)
	call.Kind = position.KindCall
	sites := []Site{newSite(0, 300*units.KilowattHour), newSite(1, 300*units.KilowattHour)}
	divideFully(
		t,
		newProfile(call, newSale(dispatch.FleetRegion, 0, time.Hour, megawatt)),
		sites,
		500*units.KilowattHour,
	)
	require.InEpsilon(t, 600, sumParts(sites, 0).KW(), 0.001)
}

func TestProfileHoldsOnlyUndisplacedTradesWithinTheirOwnDurations(t *testing.T) {
	short, live := newSale(0, 0, 3*time.Hour, 10), newSale(1, 0, 3*time.Hour, 20)
	short.OfflineDuration, live.OfflineDuration = 10*time.Minute, 0
	order := position.Claim{
		Kind:  position.KindOrder,
		Scope: dispatch.FleetRegion,
		Start: now,
		End:   now.Add(time.Minute),
		Power: 7,
	}
	start := now.GetOffset()
	require.Equal(t, Profile{Duration: time.Hour, Slots: []Slot{
		{Start: start, End: start + time.Minute, Powers: []units.Watts{10, 0, 0}},
		{Start: start + time.Minute, End: start + 584*time.Second, Powers: []units.Watts{10, 0, 30}},
		{Start: start + 584*time.Second, End: start + 72*time.Minute, Powers: []units.Watts{0, 0, 30}},
	}}, newProfile(short, live, order, newSale(dispatch.FleetRegion, 0, 3*time.Hour, 30)))
	require.Zero(t, newProfile(live, newSale(0, 61*time.Minute, 2*time.Hour, 10)))
}

func TestCoverageIncludesTheIntervalsThatNoTimetableHolds(t *testing.T) {
	var claims []position.Claim
	for index := range time.Duration(240) { // The offline duration covers half of them.
		power := (120 + 240*units.Watts(index%2)) * units.Kilowatt
		claims = append(claims, newSale(0, index*30*time.Second, (index+1)*30*time.Second, power))
	}
	profile, sites := newProfile(claims...), []Site{newSite(0, units.MegawattHour)}
	divideFully(t, profile, sites, 0)
	expected := Coverage{Due: 240 * units.KilowattHour, Covered: 2 * lease.MaxOfflineChangeCount * units.KilowattHour}
	require.Equal(t, expected, surveySites(profile, sites).ComputeCoverage())
}

func TestProfileOfShortIntervalsFitsATimetable(t *testing.T) {
	var claims []position.Claim
	for index := range time.Duration(100) {
		claims = append(claims, newSale(0, index*time.Second, (index+1)*time.Second, 1000+units.Watts(index)))
	}
	sites := []Site{newSite(0, units.MegawattHour)}
	divideFully(t, newProfile(claims...), sites, 0)
	require.EqualValues(
		t,
		1000+lease.MaxOfflineChangeCount-1,
		sumParts(sites, (lease.MaxOfflineChangeCount-1)*time.Second),
	)
	require.Zero(t, sumParts(sites, lease.MaxOfflineChangeCount*time.Second))
}
