package api_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// startFleet adds sites of 600 kWh and 200 kW with a client reserve of 100 kWh. Even indexes are in region north.
func startFleet(t testing.TB, siteCount int) (*apitest.Cluster, *client.Client) {
	t.Helper()
	cluster := apitest.StartCluster(t)
	sites := make([]client.SiteSpec, siteCount)
	for index := range sites {
		sites[index] = client.SiteSpec{
			ID: fmt.Sprint("site-", index), Region: []string{"north", "south"}[index%2],
			Capacity: 600_000, RatedPower: 200_000, MakerMinimum: 30_000, ClientReserve: 100_000,
		}
	}
	operator := cluster.NewClient(t, 1)
	requireValue(operator.AddSites(t.Context(), sites))(t)
	return cluster, operator
}

func TestSitePagesCoverEachMatchOnce(t *testing.T) {
	_, operator := startFleet(t, 25)
	var siteIDs []string
	for query := (client.SiteQuery{Search: "SITE-1", Region: "south", Limit: 2}); ; {
		page := requireValue(operator.ListSites(t.Context(), query))(t)
		for _, site := range page.Sites {
			siteIDs = append(siteIDs, site.ID)
			requireValue(operator.RetireSite(t.Context(), site.ID))(t)
		}
		query.PageToken = page.NextPageToken
		if query.PageToken == "" {
			break
		}
	}
	assertEqual(t, "sites", "site-1 site-11 site-13 site-15 site-17 site-19", strings.Join(siteIDs, " "))
	assertEqual(
		t,
		"unretired count",
		19,
		requireValue(operator.ListSites(t.Context(), client.SiteQuery{Limit: 1}))(t).MatchCount,
	)
	assertEqual(
		t,
		"retired count",
		6,
		requireValue(operator.ListSites(t.Context(), client.SiteQuery{Lease: client.LeaseRetired}))(t).MatchCount,
	)
}

func TestReserveIsSavedThenPendingThenEnforced(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	change := requireValue(
		operator.SetClientReserves(
			t.Context(),
			[]client.ClientReserve{{SiteID: "site-0", Reserve: 400_000}, {SiteID: "absent"}},
		),
	)(t)
	assertEqual(t, "refused site", "absent", change.RefusedSites[0].SiteID)
	assertState := func(expected client.ChangeState) {
		t.Helper()
		assertEqual(t, "change state", expected, requireValue(operator.GetChange(t.Context(), change.Key))(t).State)
		assertEqual(t, "reserve state", expected, requireValue(operator.GetSite(t.Context(), "site-0"))(t).ReserveState)
	}
	assertState(client.StateSaved)
	cluster.ReportSite(0, 399_999, 0)
	assertState(client.StatePending)
	cluster.ReportSite(0, 400_000, 0)
	assertState(client.StateEnforced)
	cluster.ApplyCommand(fleet.Command{Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: 1_000}}})
	assertState(client.StateEnforced)
	_, err := operator.GetChange(t.Context(), "unused")
	assertEqual(t, "outcome of an unused key", client.OutcomeUnknown, client.GetOutcome(err))
}

func TestStatusSeparatesEnforcedFromLeasedReserve(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	requireValue(
		operator.UpdateSettings(t.Context(), client.SettingsUpdate{Commitment: new(client.WattHours(100_000))}),
	)(t)
	assertEqual(
		t,
		"commitment state",
		client.StatePending,
		requireValue(operator.GetFleetStatus(t.Context()))(t).CommitmentState,
	)
	for site := range units.SiteIndex(2) {
		cluster.ReportSite(site, 500_000, 0)
		cluster.ApplyCommand(fleet.Command{Shares: fleet.SiteValues[units.WattHours]{{Site: site, Value: 110_000}}})
		cluster.ReportSite(site, 500_000, 0)
	}
	cluster.AdvanceTime(30 * time.Second)
	cluster.ReportSite(0, 450_000, 0)
	cluster.AdvanceTime(1500 * time.Microsecond)

	status := requireValue(operator.GetFleetStatus(t.Context()))(t)
	assertEqual(t, "commitment state", client.StateEnforced, status.CommitmentState)
	assertEqual(t, "enforced reserve", 220_000*0.95, status.EnforcedReserve)
	assertEqual(t, "leased reserve", 110_000*0.95, status.LeasedReserve)
	assertEqual(t, "leased reserve of south", 0, status.Regions[1].LeasedReserve)
	assertEqual(t, "charge", 450_000, status.Charge)
	assertEqual(
		t,
		"contingency",
		client.ContingencyStatus{Required: 107_500, Held: 109_000, Met: true},
		status.Contingency,
	)
	assertEqual(
		t,
		"coverage",
		client.Coverage{
			OldestTimestamp: apitest.StartTime.Add(30 * time.Second),
			StalenessMS:     2,
			ReportingCount:  1,
			SiteCount:       2,
		},
		status.Coverage,
	)
	assertEqual(t, "split", true, status.Split)
	site := requireValue(operator.GetSite(t.Context(), "site-1"))(t)
	assertEqual(t, "lease", client.LeaseSilent, site.Lease)
	assertEqual(
		t,
		"freshness",
		client.Freshness{Timestamp: apitest.StartTime, SiteTimestamp: apitest.StartTime, StalenessMS: 30_002},
		site.Reading.Freshness,
	)
	_, err := operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-0", Reserve: 0}})
	assertRefused(t, client.CodeSplit, err)
}

func TestOrderExplainsDifference(t *testing.T) {
	cluster, operator := startFleet(t, 3)
	cluster.ReportSite(0, 500_000, 0)
	cluster.ReportSite(1, 500_000, 77_000)
	orderID := requireValue(
		operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 300_000, Region: "north"}),
	)(t).OrderID
	cluster.ApplyCommand(fleet.Command{Setpoints: fleet.SiteValues[units.Watts]{{Site: 0, Value: 200_000}}})
	assertDelivery := func(expectedPower units.Watts, expectedReasons ...string) {
		t.Helper()
		delivery := requireValue(operator.GetOrder(t.Context(), orderID))(t).Delivery
		if delivery.Delivered != expectedPower ||
			!slices.EqualFunc(delivery.Reasons, expectedReasons, strings.Contains) {
			t.Errorf("delivery: expected %d W and reasons %q, actual %+v", expectedPower, expectedReasons, *delivery)
		}
	}
	assertDelivery(0, "1 of 2 sites are unreachable", "to 0.200 MW", "not acknowledged")
	cluster.ReportSite(0, 500_000, 200_000)
	assertDelivery(200_000, "unreachable", "to 0.200 MW")
	cluster.ReportSite(2, 500_000, 93_999)
	assertDelivery(293_999, "0.200 MW is dispatched")
	cluster.ReportSite(2, 500_000, 94_000)
	assertDelivery(294_000)
}

func TestStoredDataCarriesTimestampAndStaleness(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	sampleTime := apitest.StartTime.Add(-time.Minute)
	query := client.ReadingQuery{From: sampleTime.In(time.FixedZone("", 3600))}
	reading := requireValue(operator.ListReadings(t.Context(), "site-0", query))(t).Readings[0]
	assertEqual(t, "boot ID", math.MaxUint64, reading.BootID)
	assertEqual(t, "timestamp", sampleTime, reading.Timestamp)
	assertEqual(t, "site timestamp", sampleTime.Add(5*time.Second), reading.SiteTimestamp)
	assertEqual(t, "staleness exceeds a minute plus 1% drift", true, reading.StalenessMS > 60_600)
	assertEqual(
		t,
		"count before the reading",
		0,
		len(
			requireValue(operator.ListReadings(t.Context(), "site-0", client.ReadingQuery{To: sampleTime}))(t).Readings,
		),
	)
	energy := requireValue(operator.GetSiteEnergy(t.Context(), "site-0", time.Time{}, time.Time{}))(t)
	assertEqual(t, "interval energy", client.Energy(apitest.StoredEnergy), energy.Intervals[0].Energy)
	assertEqual(t, "oldest input", sampleTime, energy.Coverage.OldestTimestamp)

	cluster.ReportSite(0, 500_000, 0) // The live status is a minute newer than the stored reading.
	coverage := requireValue(operator.GetFleetEnergy(t.Context(), time.Time{}, time.Time{}))(t).Coverage
	assertEqual(t, "staleness of the fleet's energy exceeds a minute", true, coverage.StalenessMS > 60_000)
	assertEqual(t, "oldest input of the fleet's energy", sampleTime, coverage.OldestTimestamp)
}

func TestSiteClockBeyondYear9999DoesNotFailListing(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 500_000, 0)
	cluster.UpdateView(func(view *round.View) { view.Records[0].Status.SiteUnixMilli = math.MaxInt64 })
	assertEqual(
		t,
		"year",
		9999,
		requireValue(operator.ListSites(t.Context(), client.SiteQuery{}))(t).Sites[0].Reading.SiteTimestamp.Year(),
	)
}

const benchmarkSiteCount = 100_000

func BenchmarkAddSites(b *testing.B) {
	for b.Loop() {
		startFleet(b, benchmarkSiteCount)
	}
}

func BenchmarkRequests(b *testing.B) {
	cluster, operator := startFleet(b, benchmarkSiteCount)
	for site := range units.SiteIndex(benchmarkSiteCount) {
		cluster.ReportSite(site, 500_000, 0)
	}
	ctx, follower := b.Context(), cluster.NewClient(b, 2)
	measureRequest := func(name string, send func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				send(b)
			}
		})
	}
	measureRequest("site", func(b *testing.B) { requireValue(operator.GetSite(ctx, "site-99999"))(b) })
	measureRequest("status", func(b *testing.B) { requireValue(operator.GetFleetStatus(ctx))(b) })
	measureRequest(
		"page",
		func(b *testing.B) { requireValue(operator.ListSites(ctx, client.SiteQuery{PageToken: "90000"}))(b) },
	)
	measureRequest(
		"search",
		func(b *testing.B) { requireValue(operator.ListSites(ctx, client.SiteQuery{Search: "999"}))(b) },
	)
	measureRequest("order", func(b *testing.B) { requireValue(operator.PlaceOrder(ctx, client.OrderRequest{}))(b) })
	measureRequest(
		"forwarded_order",
		func(b *testing.B) { requireValue(follower.PlaceOrder(ctx, client.OrderRequest{}))(b) },
	)
}
