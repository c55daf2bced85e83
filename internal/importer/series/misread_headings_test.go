package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

func TestKnownIssueOffsetOfAnExportDateShiftsTheRows(t *testing.T) {
	start := readLoadStart("Export time: 2026-08-01 UTC+01:00|Time", "America/New_York")
	expectedfailure.Run(t, "start of the rows", func(t require.TestingT) {
		require.Equal(t, readLoadStart("Time", "America/New_York"), start, "start of the rows")
	})
}

func TestKnownIssuePriceIsReadInAnotherUnit(t *testing.T) {
	for _, text := range []string{
		"utc,Price (c €/kWh)|@0,12.5|@1,25",
		"utc,Price per kWh (mils)|@0,125|@1,250",
		"utc,Tariff (C) incl VAT (kr/kWh)|@0,0.125|@1,0.25",
	} {
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{})
		expectedfailure.Run(t, text, func(t require.TestingT) {
			if err == nil {
				require.Equal(t, []float64{125, 250}, file.Values, text)
			}
		})
	}
}
