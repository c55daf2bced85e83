package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestQuantitiesAreTruncatedTowardZero(t *testing.T) {
	for value, expected := range map[int64]string{
		0: "0 W", -999: "-999 W", 1000: "1.0 kW", -1099: "-1.0 kW", 999_999: "999.9 kW", 1_000_000: "1.000 MW", -6_000_050_999: "-6000.050 MW",
	} {
		require.Equal(t, expected, formatQuantity(value, "W"))
	}
}

func TestRowsAreAlignedLikeATable(t *testing.T) {
	rows := [][]string{{"SITE", "AGE", "LAST"}, {"north-1000", "1µs", ""}, {"", "1m2.003s", "-"}}
	var expected, actual strings.Builder
	table := newTable(&expected)
	for _, row := range rows {
		table.addRow(row[0], row[1], row[2])
	}
	require.NoError(t, table.Flush())
	writeRows(&actual, rows)
	require.Equal(t, expected.String(), actual.String())
}

func TestJSONOutputEqualsThatOfTheStandardLibrary(t *testing.T) {
	reading := &client.LiveReading{
		BootID:    1 << 63,
		Limit:     "<\u2028>",
		Flags:     []string{"a", "b"},
		Freshness: client.Freshness{Timestamp: time.UnixMilli(1)},
	}
	for _, value := range []any{
		client.SitePage{}, client.SitePage{Sites: []client.Site{}}, client.SitePage{Sites: []client.Site{{Weight: 1e-7}, {Reading: reading}}},
		client.Change{}, client.FleetStatus{}, client.EarningsReport{}, client.Order{}, &client.Error{},
	} {
		expected, err := json.MarshalIndent(value, "", "  ")
		require.NoError(t, err)
		var actual strings.Builder
		require.NoError(t, writeJSON(&actual, value))
		require.Equal(t, string(expected)+"\n", actual.String())
	}
}
