package table

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func hasSiteColumn(row Row) bool { return row.FindColumn("site_id") >= 0 }

func TestReadAcceptsSavedForms(t *testing.T) {
	for name, text := range map[string]string{
		"plain":           "Site ID,kWh\na,1234.5\n",
		"byte order mark": "\ufeffSite ID,kWh\r\na,1234.5",
		"decimal comma":   "Site ID;kWh\ra;1.234,5\r",
		"tabs":            "site_id\tkWh\t\n a \t1 234.5\t\n",
		"title":           "sep=,\nSites, March\n,,\n\nSITE-ID, kWh\na, \"$1,234.50\"\nSITE-ID,kWh\n,\n",
	} {
		data, err := Read(strings.NewReader(text), hasSiteColumn)
		require.NoError(t, err, name)
		require.Len(t, data.Rows, 1, name)
		require.Equal(t, "a", data.Rows[0].GetCell(0), name)
		value, err := data.DetectNumberFormat(1).Parse(data.Rows[0].GetCell(data.Header.FindColumn("kwh")))
		require.NoError(t, err, name)
		require.Equal(t, 1234.5, value, name)
	}
}

func TestParseRefusesAmbiguousAndInvalidNumbers(t *testing.T) {
	for _, cell := range []string{"1,234", "", "NaN", "Inf", "1e999", "0x10", "1_0", "12 34", "1.2.3", "(-1)"} {
		_, err := UnknownSeparator.Parse(cell)
		require.Error(t, err, cell)
	}
	_, err := DecimalComma.Parse("1.5")
	require.ErrorContains(t, err, "different decimal separator")
}

func FuzzRead(f *testing.F) {
	f.Add("title\nsite_id;x\n\"a\";(1,5)\n")
	f.Fuzz(func(t *testing.T, text string) {
		data, _ := Read(strings.NewReader(text), hasSiteColumn)
		format := data.DetectNumberFormat(1)
		for _, row := range data.Rows {
			require.NotEmpty(t, strings.Join(row.Cells, ""))
			value, _ := format.Parse(row.GetCell(1))
			require.False(t, math.IsNaN(value) || math.IsInf(value, 0))
		}
	})
}

func TestReadLimitsColumnsThatHaveContent(t *testing.T) {
	padding := strings.Repeat(",", 2*MaxColumnCount)
	data, err := Read(strings.NewReader("site_id,region"+padding+"\nclinic,north"+padding), hasSiteColumn)
	require.NoError(t, err)
	require.Equal(t, "north", data.Rows[0].GetCell(1))
	_, err = Read(strings.NewReader("site_id,region\nclinic"+padding+"north"), hasSiteColumn)
	require.ErrorContains(t, err, "line 2 has 4001 columns")
}
