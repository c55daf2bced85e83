package verify

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func assertEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func TestRegionalCutFigures(t *testing.T) {
	report := checkScript(t, scriptRegionalCut(46, true))
	assertEqual(t, "min_enforced_reserve_mwh", 9.27, report.MinEnforcedReserveMWh)
	assertEqual(t, "min_leased_reserve_mwh", 6.18, report.MinLeasedReserveMWh)
	assertEqual(t, "max_fallback_delay_s", 27.7, report.MaxFallbackDelayS)
	assertEqual(t, "min_floor_margin_wh", 290_999, math.Round(report.MinFloorMarginWh))
	assertEqual(t, "reconnect", Reconnect{LeaseMS: 100, BacklogMS: 100}, report.Reconnect)
	assertEqual(t, "readings", ReadingCounts{Produced: 60*38 + 20, Stored: 60*38 + 20}, report.Readings)
	assertEqual(t, "final excess", 0, report.ExcessReserveMWh.Final)
	// 6,180 kWh is surplus from 46.1 s to 70.2 s, in a run of 73.2 s.
	assertEqual(t, "mean excess in kWh", math.Round(6180*24.1/73.2), math.Round(report.ExcessReserveMWh.Mean*1000))
}

func TestLatencies(t *testing.T) {
	report := checkScript(t, func(f *scriptedFleet, s *scriptedSite) {
		// Sent at 1.1 s, 3% short at 1.2 s, and 1% short at 1.5 s.
		f.placeOrder(history.Order{Power: 6 * units.Megawatt})
		deliverPower(f.sites, 5820*units.Kilowatt)
		f.advanceTo(1.5)
		deliverPower(f.sites, 5940*units.Kilowatt)

		// Sent at 2.1 s, replaced by the order sent at 2.3 s, which is delivered at 3 s.
		f.advanceTo(2)
		undoCut := f.cutSites(f.sites[0])
		f.placeOrder(history.Order{Power: units.Megawatt})
		f.placeOrder(history.Order{Power: -3 * units.Megawatt})
		f.advanceTo(2.9)
		undoCut()
		deliverPower(f.sites, -3*units.Megawatt)

		// The fleet is rated at 15 MW, and at 9 MW while north is ordered to -1 MW.
		f.holdPower(20, -units.Megawatt, -2*units.Megawatt)
		f.placeOrder(history.Order{Power: 16 * units.Megawatt})
		f.placeOrder(history.Order{Region: "north", Power: -units.Megawatt})
		deliverPower(f.getNorth(), -units.Megawatt)
		f.placeOrder(history.Order{Power: 10 * units.Megawatt})
		deliverPower(f.getOtherRegions(), 10*units.Megawatt)

		s.requestReserve(history.Saved, 300*kWh).ScheduledAt -= units.Instant(time.Second)
		s.readSite(history.Read{Shown: []history.ShownReading{{UnixMilli: 1}}})
	})
	assertEqual(t, "violation count", 0, len(report.Violations))
	assertEqual(t, "delivery", Latency{Count: 4, P50: 400, P99: 900, Max: 900}, report.Delivery)
	assertEqual(t, "infeasible_order_count", 2, report.InfeasibleOrderCount)
	assertEqual(t, "apply", Latency{Count: 5*60 + 20 - 2, P50: 100, P99: 100, Max: 100}, report.Apply)
	assertEqual(t, "reserve change", Latency{Count: 1, P50: 1100, P99: 1100, Max: 1100}, report.ReserveChange)
	assertEqual(t, "read", Latency{Count: 1, P50: 100, P99: 100, Max: 100}, report.Read)
	assertEqual(t, "window delivery", Latency{Count: 2, P50: 700, P99: 900, Max: 900}, report.Windows[0].Delivery)
}

func TestRebalancedSiteCount(t *testing.T) {
	report := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
		f.setShares(f.sites[:5], initialShare+1)
		f.sendRequest(history.Saved, history.Request{Rebalance: true})
		f.setShares(f.sites[:2], initialShare)
	})
	assertEqual(t, "rebalanced_site_count", 2, report.RebalancedSiteCount)
}

func TestExpiredOrderCountsUntilItsEnd(t *testing.T) {
	report := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
		f.placeOrder(history.Order{Power: units.Megawatt, Duration: time.Second})
	})
	assertEqual(t, "undelivered_order_count", 1, report.UndeliveredOrderCount)
	assertEqual(t, "delivery maximum", 1100, report.Delivery.Max)
}

func TestIncompleteHistoryIsAnError(t *testing.T) {
	for expected, isRemoved := range map[string]func(history.Record) bool{
		"no run record":     func(r history.Record) bool { return r.Run != nil },
		"no member record":  func(r history.Record) bool { return r.Member != nil },
		"no battery record": func(r history.Record) bool { return r.Battery != nil },
		"has no record":     func(r history.Record) bool { return r.Reading != nil },
		"predecessor leads": func(r history.Record) bool { return r.Battery != nil && r.Battery.Power != 0 },
	} {
		f := newScriptedFleet(1)
		deliverPower(f.sites, ratedPower)
		f.advanceTo(3)
		deliverPower(f.sites, 0)
		f.finishRun()
		f.records = slices.DeleteFunc(f.records, isRemoved)
		if _, err := f.checkHistory(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error: expected %q, actual %v", expected, err)
		}
	}
}

func TestDifferentClocksAreAnError(t *testing.T) {
	f := newScriptedFleet(1)
	f.addRecord(history.Record{Header: &history.Header{Clock: "first"}})
	f.addRecord(history.Record{Header: &history.Header{Clock: "second"}})
	if _, err := f.checkHistory(); err == nil || !strings.Contains(err.Error(), "one host clock") {
		t.Errorf("error: expected one about clocks, actual %v", err)
	}
}

func TestFilesAndMemoryGiveTheSameReport(t *testing.T) {
	f := newScriptedFleet(4)
	scriptRegionalCut(44, true)(f, nil)
	expected, err := f.checkHistory()
	assertEqual(t, "checkHistory", nil, err)

	directory := t.TempDir()
	assertEqual(t, "Mkdir", nil, os.Mkdir(filepath.Join(directory, HistoryDirectory), 0o700))
	writers := map[string]*history.Writer{}
	for _, record := range f.records {
		if writers[record.Site] == nil {
			writer, err := history.OpenWriter(
				filepath.Join(directory, HistoryDirectory, "process-"+record.Site+history.Extension),
			)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { assertEqual(t, "Close", nil, writer.Close()) })
			writers[record.Site] = writer
		}
		writers[record.Site].Append(record)
	}
	if _, err := CheckDirectory(directory); err != nil {
		t.Fatal(err)
	}
	encoded, err := os.ReadFile(filepath.Join(directory, ReportFile))
	assertEqual(t, "ReadFile", nil, err)
	var actual Report
	assertEqual(t, "Unmarshal", nil, json.Unmarshal(encoded, &actual))
	if !reflect.DeepEqual(expected, &actual) {
		t.Errorf("report: expected %+v, actual %+v", expected, actual)
	}
	var summary strings.Builder
	assertEqual(t, "WriteSummary", nil, actual.WriteSummary(&summary))
	if !strings.Contains(summary.String(), "FAIL: violations: P2=1\n") {
		t.Errorf("summary: expected one P2 violation, actual:\n%s", &summary)
	}
}

// BenchmarkCheck checks 60 s with one fleet order a second, from records in memory.
func BenchmarkCheck(b *testing.B) {
	for _, regionSize := range []int{1_334, 33_334} {
		b.Run(fmt.Sprintf("sites=%d", 3*regionSize), func(b *testing.B) {
			f := newScriptedFleet(regionSize)
			for second := range 60 {
				f.advanceTo(float64(second + 1))
				power := units.Watts((second+1)*len(f.sites)) * units.Kilowatt
				f.placeOrder(history.Order{Power: power})
				deliverPower(f.sites, power)
			}
			f.finishRun()
			for b.Loop() {
				if report, err := f.checkHistory(); err != nil || len(report.Violations) > 0 {
					b.Fatalf("report %+v, error %v", report, err)
				}
			}
			b.ReportMetric(float64(len(f.records)), "records")
		})
	}
}
