package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// listSiteNumbers follows the page tokens, and returns the N of each site-N.
func listSiteNumbers(t *testing.T, operator *client.Client, query client.SiteQuery) (numbers []int) {
	for query.Limit = 1; ; {
		page := requireValue(operator.ListSites(t.Context(), query))(t)
		for _, site := range page.Sites {
			var number int
			requireValue(fmt.Sscanf(site.ID, "site-%d", &number))(t)
			numbers = append(numbers, number)
		}
		query.PageToken = page.NextPageToken
		if query.PageToken == "" {
			assert.Len(t, numbers, page.MatchCount)
			return numbers
		}
	}
}

func TestSortedPagesCoverEachSiteOnceWithUnknownChargesLast(t *testing.T) {
	const reportingCount = 61
	cluster, operator := startFleet(t, reportingCount+2)
	var expected []int
	for rank := range reportingCount {
		expected = append(expected, rank*23%reportingCount)
		cluster.ReportSite(units.SiteIndex(expected[rank]), units.WattHours(5000*rank), 0)
	}
	for _, sign := range []string{"", "-"} {
		for _, name := range []string{"charge", "margin"} {
			actual := listSiteNumbers(t, operator, client.SiteQuery{Sort: sign + name})
			assert.Equal(t, slices.Concat(expected, []int{reportingCount, reportingCount + 1}), actual, sign+name)
		}
		slices.Reverse(expected)
	}
}

func TestSiteFiltersSelectWhatNeedsAttention(t *testing.T) {
	cluster, operator := startFleet(t, 8)
	cluster.ReportSite(0, 400_000, 0)
	cluster.AdvanceTime(20 * time.Second)
	cluster.ReportSite(1, 400_000, 0)
	cluster.AdvanceTime(20 * time.Second)
	for index, charge := range []units.WattHours{90_000, 300_000, 400_000, 400_000, 150_000} {
		cluster.ReportSite(units.SiteIndex(2+index), charge, 0)
	}
	requireValue(
		operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-3", Reserve: 500_000}}),
	)(t)
	cluster.UpdateView(func(view *round.View) {
		view.Records[4].Status.Flags = wire.FlagDeviceFault | wire.FlagChargeInvalid
		view.Records[5].Status.Flags = wire.FlagIslanded
	})
	for query, expected := range map[client.SiteQuery][]int{
		{Condition: client.ConditionFallback}:                       {0},
		{Condition: client.ConditionOutOfContact}:                   {0, 1},
		{Condition: client.ConditionBelowFloor}:                     {2},
		{Condition: client.ConditionPendingFloor}:                   {3},
		{Condition: client.ConditionDeviceFault}:                    {4},
		{Condition: client.ConditionIslanded}:                       {5},
		{Condition: client.ConditionAny, Sort: "charge"}:            {2, 3, 0, 1, 5, 4},
		{Condition: client.ConditionAny, Sort: "margin"}:            {3, 2, 0, 1, 5, 4},
		{MaxChargePercent: new(25.0)}:                               {2, 6},
		{MaxChargePercent: new(0.0)}:                                nil,
		{MaxMargin: new(client.WattHours(0))}:                       {2, 3},
		{MaxMargin: new(client.WattHours(50_000)), Region: "north"}: {2, 6},
	} {
		assert.Equal(t, expected, listSiteNumbers(t, operator, query), "%+v", query)
	}
}

func TestAuditSearchIgnoresCaseAndFieldNames(t *testing.T) {
	_, operator := startFleet(t, 3)
	_, err := operator.RetireSite(t.Context(), "Absent")
	assertRefused(t, client.CodeNotFound, err)
	for query, expectedCount := range map[client.AuditQuery]int{
		{Search: "NORTH"}: 2, {Search: `site "absent" does`}: 1, {Search: "outcome"}: 0, {Search: "actor"}: 0,
		{Actor: "DISPATCHER", SiteID: "Site-1"}: 1, {SiteID: "site"}: 0,
	} {
		assert.Len(
			t,
			requireValue(operator.ListAuditRecords(t.Context(), query))(t).Records,
			expectedCount,
			"%+v",
			query,
		)
	}
}
