package verify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// cohortScript writes a run of 60 s with two cohorts of 100 sites. Each starts leased, and holds 6 MWh of a commitment of
// 10 MWh.
type cohortScript struct{ Checker }

func newCohortScript() *cohortScript {
	s, described := &cohortScript{}, history.Cohort{SiteCount: 100, RatedPower: 10 * megawatt}
	s.Append(history.Record{Run: &history.Run{
		Start: getInstant(0), End: getInstant(60), DrainedAt: getInstant(60), SettledAt: getInstant(60),
		ReplicaCount: 3, Commitment: 10_000 * kWh, Cohorts: []history.Cohort{described, described},
	}})
	for cohort := range 2 {
		s.changeTotals(-1, cohort, history.CohortTotals{
			MinPower: -10 * megawatt, MaxPower: 10 * megawatt, Held: 6000 * kWh, LeasedCount: 100,
		})
	}
	return s
}

func (s *cohortScript) changeTotals(seconds float64, cohort int, change history.CohortTotals) {
	s.Append(history.Record{
		Time: getInstant(seconds), CohortChange: &history.CohortChange{Cohort: cohort, CohortTotals: change},
	})
}

func (s *cohortScript) renewAfterGap(seconds float64, cohort int, gap time.Duration) {
	s.Append(history.Record{Time: getInstant(seconds), CohortChange: &history.CohortChange{
		Cohort: cohort, RenewalCount: 7, Gaps: []history.RenewalGap{{Duration: gap, Count: 7}},
	}})
}

func (s *cohortScript) addRequest(seconds float64, r history.Request) {
	r.ScheduledAt, r.SentAt, r.Version = getInstant(seconds), getInstant(seconds), history.Version{1, uint64(seconds)}
	s.Append(history.Record{Time: getInstant(seconds + 0.01), Request: &r})
}

// deliverOrder orders power at seconds, and changes the first cohort's power by step after delay.
func (s *cohortScript) deliverOrder(seconds, delay float64, power, step units.Watts) {
	s.addRequest(seconds, history.Request{Outcome: history.Saved, Order: &history.Order{Power: power}})
	s.changeTotals(seconds+delay, 0, history.CohortTotals{Power: step})
}

func (s *cohortScript) enforceLimit(seconds, delay float64) {
	limit := &history.Limit{Name: "fleet", Sites: []string{"north-1"}, EnforcedAt: getInstant(seconds + delay)}
	s.addRequest(seconds, history.Request{Outcome: history.Saved, Limit: limit})
}

func (s *cohortScript) refuseInSplit(seconds float64) {
	s.addRequest(seconds, history.Request{
		Outcome: history.Refused, Reason: "the fleet is split", Reserve: &history.ReserveChange{Site: "north-1"},
	})
}

// cutSecondCohort cuts it off from 10 s to 30 s.
func (s *cohortScript) cutSecondCohort() {
	s.Append(history.Record{Fault: &history.Fault{
		Action: history.IsolateSites, Cohorts: []int{1},
		Start: getInstant(10), AppliedAt: getInstant(10), UndoAt: getInstant(30), End: getInstant(30),
	}})
}

func TestSumsOfSyntheticSitesShowEachViolation(t *testing.T) {
	for name, test := range map[string]struct {
		script   func(*cohortScript)
		expected map[Promise]int
	}{
		"floor": {
			func(s *cohortScript) { s.changeTotals(5, 0, history.CohortTotals{BelowFloorCount: 1}) },
			map[Promise]int{SiteFloor: 1},
		},
		"lowering before its raise": {func(s *cohortScript) {
			s.changeTotals(5, 0, history.CohortTotals{Held: -3000 * kWh})
			s.changeTotals(5.001, 1, history.CohortTotals{Held: 3000 * kWh})
		}, map[Promise]int{FleetReserve: 1}},
		"lowering after its raise": {func(s *cohortScript) {
			s.changeTotals(5.001, 0, history.CohortTotals{Held: -3000 * kWh})
			s.changeTotals(5, 1, history.CohortTotals{Held: 3000 * kWh})
		}, map[Promise]int{}},
		"late renewals beside a cut": {
			func(s *cohortScript) { s.renewAfterGap(25, 0, 10*time.Second) }, map[Promise]int{Renewal: 7},
		},
		"lease that never returns": {
			func(s *cohortScript) { s.changeTotals(25, 1, history.CohortTotals{LeasedCount: -1}) },
			map[Promise]int{Convergence: 1},
		},
		"split in a cut":      {func(s *cohortScript) { s.refuseInSplit(20) }, map[Promise]int{}},
		"split before a cut":  {func(s *cohortScript) { s.refuseInSplit(9) }, map[Promise]int{Refusal: 1}},
		"split after a cut":   {func(s *cohortScript) { s.refuseInSplit(41) }, map[Promise]int{Refusal: 1}},
		"prompt limit":        {func(s *cohortScript) { s.enforceLimit(42, 9) }, map[Promise]int{}},
		"late limit":          {func(s *cohortScript) { s.enforceLimit(42, 11) }, map[Promise]int{Limit: 1}},
		"late limit in a cut": {func(s *cohortScript) { s.enforceLimit(15, 20) }, map[Promise]int{}},
		"late order": {
			func(s *cohortScript) { s.deliverOrder(45, 3.5, megawatt, megawatt) }, map[Promise]int{Tracking: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCohortScript()
			s.cutSecondCohort()
			test.script(s)
			report, err := s.Check()
			require.NoError(t, err)
			require.Equal(t, test.expected, report.ViolationCounts)
			require.Equal(t, test.expected[Refusal], report.Requests.FalseSplits)
		})
	}
}

func TestReportOfSyntheticSitesIsLabelledAndSeparatesFaults(t *testing.T) {
	s := newCohortScript()
	s.cutSecondCohort()
	s.deliverOrder(2, 0.2, megawatt, megawatt)
	s.deliverOrder(15, 1.5, 3*megawatt, 2*megawatt)
	s.renewAfterGap(34, 1, 26*time.Second)
	report, err := s.Check()
	require.NoError(t, err)
	require.Equal(t, Latency{Count: 1, P50: 200, P99: 200, Max: 200}, report.Tracking.FaultFreeSettling)
	var summary strings.Builder
	require.NoError(t, report.WriteSummary(&summary))
	for _, expected := range []string{
		"200 SYNTHETIC sites",
		"isolate_sites at 10 s: worst of 1 orders 1500 ms; off target for at most 1.50 s",
		"leases within 4000 ms\n",
		"PASS: no violation in the sums of synthetic sites",
	} {
		require.Contains(t, summary.String(), expected)
	}
}

func TestSiteMonitorCountsEachFallBelowTheActiveFloor(t *testing.T) {
	monitor := SiteMonitor{Capacity: 1000 * kWh, RatedPower: ratedPower}
	monitor.ApplyEnvelope(&history.Apply{ClientReserve: 200 * kWh, Share: 100 * kWh})
	require.Equal(t, 100*kWh, monitor.ObserveBattery(400_000, 0).LeasedHeld)

	// The new base is pending, so the share stays held and the active floor follows the charge.
	monitor.ApplyEnvelope(&history.Apply{ClientReserve: 500 * kWh, Share: 100 * kWh})
	pending := monitor.ObserveBattery(400_000, -ratedPower)
	require.Equal(t, history.CohortTotals{
		Power: -ratedPower, MinPower: -ratedPower, MaxPower: -ratedPower,
		Held: 100 * kWh, LeasedHeld: 100 * kWh, LeasedCount: 1,
	}, pending)
	require.Zero(t, monitor.ObserveBattery(450_000, ratedPower).BelowFloorCount)

	monitor.EndLease()
	require.Equal(t, 1, monitor.ObserveBattery(449_000, ratedPower).BelowFloorCount)
	fallen := monitor.ObserveBattery(440_000, 0)
	require.Equal(t, history.CohortTotals{Held: 90_050, BelowFloorCount: 1}, fallen)
}
