package series

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The heading is Polish for "charging".
func TestKnownIssueDirectionNamedInAnotherLanguageIsIgnored(t *testing.T) {
	schedule, err := readChicagoSchedule("time,Ładowanie (kW)|@ 17:00,1|@ 18:00,2", "")
	expectedfailure.Run(t, "sold as a discharge", func(t require.TestingT) {
		require.False(t, err == nil && schedule.Sales[0].PowerKW > 0, "sold as a discharge")
	})
}

func TestKnownIssueZoneNamedOnlyByItsCityIsIgnored(t *testing.T) {
	_, err := readChicagoSchedule("Schedule Moscow|time,kW|@ 17:00,1|@ 18:00,2", "")
	expectedfailure.Run(t, "sold in Chicago's time", func(t require.TestingT) {
		require.Error(t, err, "sold in Chicago's time")
	})
}

func TestKnownIssueUnrelatedStartInUTCReplacesALocalStart(t *testing.T) {
	schedule, err := readChicagoSchedule(
		"Delivery start,Auction start (UTC),kW|@ 17:00,@ 10:00,1|@ 18:00,@ 11:00,2",
		"",
	)
	expectedfailure.Run(t, "sold at the auction's time", func(t require.TestingT) {
		require.True(t, err != nil || schedule.Sales[0].Start.Hour() == 17, "sold at the auction's time")
	})
}
