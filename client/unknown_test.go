package client

import (
	"encoding/json"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumOverNoReadingIsNull(t *testing.T) {
	for _, test := range []struct {
		value         any
		expectedNulls []string
	}{
		{Region{}, []string{"charge_wh", "tradable_wh", "free_capacity_wh", "power_w"}},
		{Region{Totals: Totals{ReachableCount: 1}}, []string{"power_w"}},
		{Region{Totals: Totals{ReachableCount: 1, Coverage: Coverage{ReportingCount: 1}}}, nil},
		{FleetStatus{Regions: []Region{}, Orders: []Order{}, Claims: []Claim{},
			Totals: Totals{ReachableCount: 1, UnknownChargeCount: 1, Coverage: Coverage{ReportingCount: 1}}},
			[]string{"charge_wh", "tradable_wh", "free_capacity_wh"}},
		{Delivery{}, []string{"delivered_w"}},
		{Delivery{Coverage: Coverage{ReportingCount: 1}}, nil},
		{EarningsReport{}, []string{"bill_without_battery", "bill_with_battery", "savings", "revenue"}},
		{SiteEarnings{}, []string{"bill_without_battery", "bill_with_battery", "savings", "revenue"}},
		{SiteEarnings{MeteredMS: 2000}, nil},
		{FleetSample{}, []string{"delivered_w"}},
	} {
		encoded, err := json.Marshal(test.value)
		require.NoError(t, err)
		var actual []string
		for _, match := range regexp.MustCompile(`"(\w+)":null`).FindAllSubmatch(encoded, -1) {
			actual = append(actual, string(match[1]))
		}
		require.Equal(t, test.expectedNulls, actual, "%s", encoded)
	}
}

func TestEarningsRowWithoutReadingsIsUnknown(t *testing.T) {
	rows := EarningsReport{Sites: []SiteEarnings{{}, {MeteredMS: 2000}}}.ListRows()
	require.Equal(t, slices.Repeat([]string{"unknown"}, 7), rows[1][4:11])
	require.NotContains(t, rows[2], "unknown")
}
