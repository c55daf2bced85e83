package allowance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	testRatedPower                 = 100 * units.Kilowatt
	testClockError                 = 5 * time.Second
	testStart      units.UnixMilli = 1_800_000_000_000
)

// fixture runs a book against sites that each hold one of the grants that they were sent.
type fixture struct {
	Book
	now     units.UnixMilli
	version lease.Version
	sites   []testSite
	divider Divider
}

type testSite struct {
	path   string
	demand Demand
	// held is the grant that the site obeys, and heldPath its path when that arrived.
	held     Grant
	heldPath string
	// isCurrent is set if the site has reported that it keeps its newest envelope.
	isCurrent bool
}

func newFixture(paths ...string) *fixture {
	f := &fixture{now: testStart}
	for _, path := range paths {
		site := testSite{path: path, held: UnlimitedGrant, heldPath: path}
		site.demand.Tiers[TierUsable] = Powers{testRatedPower, testRatedPower}
		f.sites = append(f.sites, site)
	}
	return f
}

func createConstantLimit(path string, power, fallback units.Watts) Limit {
	return Limit{
		Name: path, Scope: scopetree.Scope{Path: path}, Base: Powers{power, power}, Default: Powers{fallback, fallback},
	}
}

func (f *fixture) setLimit(limit Limit) {
	index, exists := f.FindLimit(limit.Name)
	if !exists {
		f.Limits = slices.Insert(f.Limits, index, SavedLimit{})
		for index := range f.sites { // A new limit counts no site that has left its scope before.
			f.sites[index].heldPath = f.sites[index].path
		}
	}
	f.Limits[index].Limit = limit
	f.rebuildIndex()
}

func (f *fixture) rebuildIndex() {
	f.version.Index++
	for _, site := range f.Rebuild(len(f.sites), func(site units.SiteIndex) Member {
		return Member{ID: fmt.Sprint(site), Path: f.sites[site].path, RatedPower: testRatedPower, MayHoldEnvelope: true}
	}, f.version, f.now) {
		f.sites[site].isCurrent = false
	}
}

// planRound returns the function that commits the round, so that a test can change the book in between.
func (f *fixture) planRound() (commitRound func() (grantCount int)) {
	demands, confirmations := make([]Demand, len(f.Rows)), map[units.SiteIndex]lease.Version{}
	for position, row := range f.Rows {
		site := &f.sites[row.Site]
		if demands[position] = site.demand; site.isCurrent && site.demand.State == Movable {
			demands[position].IsConfirmed, confirmations[row.Site] = true, row.Version
		}
	}
	var sites []units.SiteIndex
	var grants []Grant
	for _, group := range f.ListGroups() {
		f.divider.Divide(&f.Book, &group, f.now, demands, nil, func(site units.SiteIndex, grant Grant) {
			sites, grants = append(sites, site), append(grants, grant)
		})
	}
	return func() int {
		for site, version := range confirmations {
			if row := f.FindRow(site); row != nil && row.Version == version {
				row.Confirm()
			}
		}
		f.rebuildIndex()
		counter := f.NewCounter(f.now)
		for index, site := range sites {
			if position, exists := f.FindPosition(site); exists && counter.Grant(position, grants[index], f.version) {
				f.sites[site].isCurrent = false
			}
		}
		return len(grants)
	}
}

func (f *fixture) deliverEnvelope(index int) {
	site := &f.sites[index]
	site.held, site.heldPath, site.isCurrent = UnlimitedGrant, site.path, true
	if row := f.FindRow(units.SiteIndex(index)); row != nil {
		site.held = row.Current
	}
}

func (f *fixture) runRounds(count int) (grantCount int) {
	for range count {
		grantCount += f.planRound()()
		for index := range f.sites {
			if f.sites[index].demand.State == Movable {
				f.deliverEnvelope(index)
			}
		}
	}
	return grantCount
}

// sumHeld returns the most that the sites of path can use, if each ends its grant as late as its anchor permits.
func (f *fixture) sumHeld(path string) (sum Powers) {
	for _, site := range f.sites {
		if strings.HasPrefix(site.heldPath, path) {
			held := site.held.Fallback
			if f.now < site.held.Until.Add(testClockError) {
				held = site.held.Leased
			}
			sum = sum.Add(held.Min(Powers{testRatedPower, testRatedPower}))
		}
	}
	return sum
}

func (f *fixture) getExcess(name string) Powers {
	index, _ := f.FindLimit(name)
	return f.NewCounter(f.now).GetUsage(index).Excess
}

func TestSitesInContactGetTheWholeLimitAndThenKeepIt(t *testing.T) {
	f := newFixture("north/a", "north/a", "north/b", "north/b", "south")
	f.setLimit(createConstantLimit("north", 200_000, 40_000))
	f.setLimit(createConstantLimit("north/a", 20_000, 20_000))
	f.runRounds(3)
	require.InDelta(t, 200_000, int(f.sumHeld("north")[Discharge]), 4)
	require.True(t, f.sumHeld("north/a").IsWithin(Powers{20_000, 20_000}))
	require.Nil(t, f.FindRow(4))
	require.Zero(t, f.runRounds(1))
}

func TestAllowanceMovesOnlyAfterItsLoweringIsConfirmed(t *testing.T) {
	f := newFixture("north", "north")
	f.setLimit(createConstantLimit("north", 100_000, 100_000))
	f.runRounds(3)
	f.sites[0].demand.Tiers[TierUsable][Discharge] = 0
	for range 3 {
		f.planRound()()
		require.Zero(t, f.Rows[0].Current.Leased[Discharge])
		require.EqualValues(t, 50_000, f.Rows[1].Current.Leased[Discharge])
	}
	f.runRounds(2)
	require.EqualValues(t, 100_000, f.sites[1].held.Leased[Discharge])
}

func TestSilentSiteCountsAtItsWholeAllowanceUntilItsLeaseExpires(t *testing.T) {
	f := newFixture("north", "north")
	f.setLimit(createConstantLimit("north", 100_000, 20_000))
	f.runRounds(3)
	f.sites[0].demand.State = Silent
	f.setLimit(createConstantLimit("north", 30_000, 20_000))
	f.runRounds(3)
	require.Equal(t, Powers{20_000, 20_000}, f.getExcess("north"))
	require.Zero(t, f.sites[1].held.Leased)
	f.Rows[0].Expire()
	f.runRounds(2)
	require.Zero(t, f.getExcess("north"))
	require.Equal(t, Powers{20_000, 20_000}, f.sites[1].held.Leased)
}

func TestOutdatedPlanCannotBreakAStricterLimit(t *testing.T) {
	f := newFixture("north", "north")
	f.setLimit(createConstantLimit("north", 50_000, 50_000))
	f.runRounds(3)
	f.setLimit(createConstantLimit("north", 150_000, 150_000))
	commitRound := f.planRound()
	f.setLimit(createConstantLimit("north", 60_000, 60_000))
	commitRound()
	require.Zero(t, f.getExcess("north"))
}

func TestRechargePrecedesATrade(t *testing.T) {
	f := newFixture("north", "north")
	f.setLimit(createConstantLimit("north", 100_000, 0))
	f.sites[0].demand.Tiers[TierFloor][Charge] = 80_000
	f.sites[1].demand.Tiers[TierPromise][Charge] = 80_000
	f.runRounds(3)
	require.EqualValues(t, 80_000, f.sites[0].held.Leased[Charge])
	require.EqualValues(t, 20_000, f.sites[1].held.Leased[Charge])
}

func createRandomLimit(random *rand.Rand, path string, now units.UnixMilli) Limit {
	drawPower := func() units.Watts { return units.Watts(random.IntN(5)) * 70_000 }
	limit := createConstantLimit(path, drawPower(), drawPower())
	start := now.Add(time.Duration(random.IntN(60)) * time.Second)
	for range random.IntN(6) {
		end := start.Add(MinStepDuration >> (3 * random.IntN(3)))
		limit.Steps = append(limit.Steps, Step{Start: start, End: end, Power: Powers{drawPower(), drawPower()}})
		start = end.Add(time.Duration(random.IntN(2)) * MinStepDuration)
	}
	return limit
}

// A limit without an excess holds until it, or the set of its sites, changes. Each plan is committed one step late.
func TestEnforcedLimitHoldsUnderRandomFaults(t *testing.T) {
	paths := []string{"north/a", "north/b", "north", "south"}
	checkCount := 0
	for seed := range uint64(100) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(slices.Repeat(paths, 2)...)
		isEnforced, commitRound := map[string]bool{}, f.planRound()
		for step := range 600 {
			index, path := random.IntN(len(f.sites)), paths[random.IntN(len(paths))]
			switch site, action := &f.sites[index], random.IntN(100); {
			case action < 2:
				f.setLimit(createRandomLimit(random, path, f.now))
				delete(isEnforced, path)
			case action < 3:
				site.path = path
				f.rebuildIndex()
				clear(isEnforced)
			case action < 15:
				site.demand.State = SiteState(random.IntN(4) / 3)
			case action < 40:
				site.demand.Tiers[random.IntN(int(tierCount))][random.IntN(2)] = units.Watts(random.IntN(3)) * 50_000
			case action < 70:
				f.now = f.now.Add(time.Duration(random.IntN(20_000)) * time.Millisecond)
			}
			commitRound()
			for index := range f.sites {
				if f.sites[index].demand.State == Movable && random.IntN(2) == 0 {
					f.deliverEnvelope(index)
				}
			}
			commitRound = f.planRound()
			for _, limit := range f.Limits {
				hasExcess := f.getExcess(limit.Name) != Powers{}
				if isEnforced[limit.Name] = isEnforced[limit.Name] || !hasExcess; !isEnforced[limit.Name] {
					continue
				}
				checkCount++
				bound := limit.GetLowest(f.now.Add(-testClockError), f.now.Add(testClockError))
				if held := f.sumHeld(limit.Name); hasExcess || !held.IsWithin(bound) {
					t.Fatalf("seed %d, step %d: the sites of %s hold %v under a limit of %v, with an excess of %v",
						seed, step, limit.Name, held, bound, f.getExcess(limit.Name))
				}
			}
		}
	}
	require.Greater(t, checkCount, 50_000)
}

func BenchmarkDivide(b *testing.B) {
	f := newFixture(slices.Repeat([]string{"north"}, 1000)...)
	f.setLimit(createConstantLimit("north", 30*units.Megawatt, 10*units.Megawatt))
	f.runRounds(3)
	demands := make([]Demand, len(f.Rows))
	for b.Loop() {
		f.divider.Divide(&f.Book, &f.ListGroups()[0], f.now, demands, nil, func(units.SiteIndex, Grant) {})
	}
}
