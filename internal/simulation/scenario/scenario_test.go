package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const minimalFile = "duration: 100s\nfleet: {regions: {north: 120, south: 80}, sites_per_process: 10, capacity_kwh: {mean: 600, sigma: 1.5}}\n"

func parsePlan(t *testing.T, extraFields string) *Setup {
	t.Helper()
	scenario, err := Parse([]byte(minimalFile + extraFields))
	if err != nil {
		t.Fatal(err)
	}
	return NewSetup(scenario)
}

func TestParseNamesInvalidField(t *testing.T) {
	for _, testCase := range []struct{ file, expected string }{
		{"", "file is empty"},
		{"duration: 5s", "fleet.regions is 0"},
		{"duration: 5s\nfleet: {regions: {../a: 1}}", `name "../a"`},
		{minimalFile + "---\nseed: 2", "more than one YAML document"},
		{minimalFile + strings.Repeat("#", maxFileBytes), "exceeds the limit"},
		{minimalFile + "replica_count: 3", `line 3: unknown field "replica_count"`},
		{minimalFile + "settings: {lease: 3}", `unknown field "lease"`},
		{minimalFile + "settings: {contingency: most}", `settings.contingency is "most"`},
		{minimalFile + "replicas: 4", "replicas is 4"},
		{minimalFile + "commitment_mwh: .nan", "commitment_mwh is NaN"},
		{minimalFile + "churn: {outage: [9s, 2s]}", "maximum of churn.outage is 2s"},
		{minimalFile + "churn: {outage: [1s, 2s, 3s]}", "line 3: expected [min, max]"},
		{minimalFile + "events: [{action: reboot}]", `events[0]: action is "reboot"`},
		{minimalFile + "events: [{at: 101s, action: rebalance}]", "at is 1m41s"},
		{minimalFile + "events: [{action: replace_authority}, {action: replace_authority}]", "authority is 2"},
		{minimalFile + "events: [{action: order}]", "requires parameter power_mw"},
		{minimalFile + "events: [{action: rebalance, disk: empty}]", "has no parameter disk"},
		{minimalFile + "events: [{action: step_clock, offset: 1s}]", "exactly one"},
		{minimalFile + "events: [{action: kill_sites, sites: {zone: a}}]", `unknown field "zone"`},
		{minimalFile + "events: [{action: kill_sites, sites: {region: east}}]", `sites.region is "east"`},
		{minimalFile + "events: [{action: kill_sites, sites: {largest: 2, percent: 5}}]", "largest alone"},
		{minimalFile + "events: [{action: kill_replica, replica: 3}]", "replica is 3, expected 0 to 2"},
		{minimalFile + "events: [{action: kill_replica, replica: gateway}]", "gateways is 0"},
	} {
		if _, err := Parse([]byte(testCase.file)); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("expected an error containing %q, actual %v", testCase.expected, err)
		}
	}
}

func TestZeroValuesAreParameters(t *testing.T) {
	plan := parsePlan(t, "events: [{at: 0, action: order, power_mw: 0}, {at: 0s, action: kill_replica, replica: 0}]")
	if index, isIndex := plan.Events[1].Replica.ParseIndex(); *plan.Events[0].PowerMW != 0 || !isIndex || index != 0 {
		t.Errorf("expected power_mw 0 and replica 0, actual %+v", plan.Events)
	}
}

func TestFleetHasExactMeanCapacity(t *testing.T) {
	for seed := range 50 {
		var total units.WattHours
		for _, site := range parsePlan(t, fmt.Sprint("seed: ", seed)).Sites {
			total += site.Capacity
			if site.InitialCharge < site.ScaleCapacity(60) || site.InitialCharge > site.ScaleCapacity(95) {
				t.Fatalf("seed %d: initial charge outside 60%% to 95%%: %+v", seed, site)
			}
		}
		if total != 120*units.MegawattHour {
			t.Fatalf("seed %d: expected 120 MWh, actual %d Wh", seed, total)
		}
	}
}

func TestSeedDeterminesPlan(t *testing.T) {
	const fields = "churn: {offline_percent: 2}\nevents: [{action: isolate_sites, sites: {percent: 10}}]\n"
	first := parsePlan(t, fields+"seed: 1")
	if !reflect.DeepEqual(first, parsePlan(t, fields+"seed: 1")) {
		t.Error("equal seeds gave different plans")
	}
	if reflect.DeepEqual(first.EventSites, parsePlan(t, fields+"seed: 2").EventSites) {
		t.Error("different seeds selected the same sites")
	}
}

func TestSiteSelection(t *testing.T) {
	plan := parsePlan(t, `events:
  - {action: isolate_sites, sites: {region: south, percent: 12.5}}
  - {action: isolate_sites, sites: {largest: 1}}
  - {action: isolate_sites, sites: {region: south}}
  - {action: isolate_sites, sites: {percent: 0.01}}
  - {action: kill_sites, sites: {percent: 12}}
  - {action: pause_sites, sites: {largest: 1}}`)
	for index, expected := range []int{10, 1, 80, 1, 30, 10} {
		if actual := len(plan.EventSites[index]); actual != expected {
			t.Fatalf("events[%d]: expected %d sites, actual %d", index, expected, actual)
		}
	}
	for _, index := range plan.EventSites[0] {
		if plan.Sites[index].Region != "south" {
			t.Errorf("selected %s, expected a site in the south", plan.Sites[index].ID)
		}
	}
	largest := plan.Sites[plan.EventSites[1][0]]
	if slices.ContainsFunc(plan.Sites, func(site Site) bool { return site.Capacity > largest.Capacity }) {
		t.Errorf("%s is not the largest site", largest.ID)
	}
}

func TestChurnKeepsOfflineCountConstant(t *testing.T) {
	plan := parsePlan(t, "churn: {offline_percent: 5, outage: [2s, 9s]}")
	for now := time.Duration(0); now < plan.Duration; now += time.Second {
		offline := map[int]bool{}
		for _, outage := range plan.Outages {
			if outage.Start <= now && now < outage.End {
				offline[outage.SiteIndex] = true
			}
		}
		if len(offline) != 10 {
			t.Fatalf("at %v: expected 10 offline sites, actual %d", now, len(offline))
		}
	}
}

func FuzzParse(f *testing.F) {
	fullSize, _ := filepath.Glob("../../../scenarios/*.yaml")
	small, _ := filepath.Glob("../../../scenarios/small/*.yaml")
	benchmarks, _ := filepath.Glob("../../../benchmarks/*.yaml")
	for _, path := range slices.Concat(fullSize, small, benchmarks) {
		if _, err := ReadFile(path); err != nil {
			f.Fatal(err)
		}
		data, _ := os.ReadFile(path)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		scenario, err := Parse(data)
		if err != nil || scenario.Fleet.CountSites() > 5000 {
			return
		}
		for _, site := range NewSetup(scenario).Sites {
			if site.Capacity <= 0 || site.RatedPower <= 0 || site.InitialCharge > site.Capacity {
				t.Fatalf("invalid site %+v", site)
			}
		}
	})
}

func TestWideDistributionKeepsMinimumCapacityAndMean(t *testing.T) {
	for _, distribution := range []Lognormal{{Mean: 600, Sigma: 1.5}, {Mean: 600, Sigma: 5}, {Mean: 1, Sigma: 1}} {
		var sum units.WattHours
		for index, capacity := range drawCapacities(distribution, 4000, (&Scenario{}).NewRandom("fleet")) {
			sum += capacity
			if capacity < 1000 {
				t.Fatalf("%+v: capacity %d is %d Wh, expected at least 1000", distribution, index, capacity)
			}
		}
		if expected := units.WattHours(distribution.Mean) * 4000 * units.KilowattHour; sum != expected {
			t.Errorf("%+v: the sum is %d Wh, expected %d", distribution, sum, expected)
		}
	}
}
