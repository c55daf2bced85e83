package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readLimitRows(unit, header, first, second string) (Limits, error) {
	text := "start," + header + "\n2027-07-15T12:00Z," + first + "\n2027-07-15T12:05Z," + second
	return ReadLimits(strings.NewReader(text), LimitOptions{Options: Options{Unit: unit}})
}

func TestLimitFilePassesTheChecksOfASchedule(t *testing.T) {
	for _, test := range []struct{ unit, header, first, second, expected string }{
		{"MW", "export limit kW,import limit", "200,0.15", "80,0.1", `"export limit kW" states another unit`},
		{"MW", "export limit", "200 kW", "80 kW", "states another unit"},
		{"", "export kW,status", "50,Active", "240,Cancelled", `line 3: "Cancelled"`},
		{"", "export kW,status", "50,Active", "0,Cancelled", `line 3: "Cancelled"`},
		{"", "export kW,superseded", "50,False", "240,True", `line 3: "True"`},
		{"", "measured export kW", "50", "240", "unknown word"},
		{"", "export reduction kW", "50", "240", "unknown word"},
		{"", "min export kW", "50", "240", "unknown word"},
	} {
		_, err := readLimitRows(test.unit, test.header, test.first, test.second)
		require.ErrorContains(t, err, test.expected, test.header)
	}
}

func TestOrdinaryLimitFileNeedsNoFurtherFlag(t *testing.T) {
	for _, test := range []struct{ unit, header, first, second string }{
		{"kW", "export limit kW,import limit", "200,1", "80,1"},
		{"MW", "export limit", "0.2", "0.08"},
		{"", "Max. Export Capacity (kW),status", "200,Active", "80,Active"},
		{"", "maxExportKW", "200", "80"},
		{"", "Allowed battery discharge power [MW]", "0.2", "0.08"},
		{"", "Einspeisegrenze kW,comment", "200,new", "80,replaces a cancelled row"},
	} {
		limits, err := readLimitRows(test.unit, test.header, test.first, test.second)
		require.NoError(t, err, test.header)
		require.InDelta(t, 200, limits.Rows[0][0].PowerKW, 1e-9, test.header)
	}
}

func TestLimitFileWithAnOrdinaryHeadingLoads(t *testing.T) {
	for _, heading := range []string{
		"Max charge rate kW", "Export constraint kW", "Real power export kW", "P_max_export_kW",
		"Contracted export limit kW", "Discharge rate kW", "Export threshold (kW)",
	} {
		_, err := readLimitRows("", heading, "200", "80")
		require.NoError(t, err, heading)
	}
}

func TestLimitFileNamesItsScopeInAGroupColumn(t *testing.T) {
	for _, heading := range []string{"group", "Scope"} {
		limits, err := readLimitRows("", heading+",export kW", "north/a,200", "north/a,80")
		require.NoError(t, err)
		_, err = readLimitRows("", heading+",export kW", "north/a,200", "north/b,80")
		require.Equal(t, []string{"north/a"}, limits.Scopes, "the scopes")
		require.ErrorContains(t, err, `"north/b" differs`)
	}
}
