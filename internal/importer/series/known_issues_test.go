package series

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The title is Polish for "positive values mean charging".
func TestKnownIssueConventionInAnotherLanguageIsIgnored(t *testing.T) {
	schedule, err := readChicagoSchedule("Wartości dodatnie oznaczają ładowanie|time,kW|@ 17:00,1|@ 18:00,2", "")
	expectedfailure.Run(t, "sold as a discharge", func(t require.TestingT) {
		require.False(t, err == nil && schedule.Sales[0].PowerKW > 0, "sold as a discharge")
	})
}

func TestKnownIssueUncommonZoneInATitleIsIgnored(t *testing.T) {
	_, err := readChicagoSchedule("Schedule in HST|time,kW|@ 17:00,1|@ 18:00,2", "")
	expectedfailure.Run(t, "sold in Chicago's time", func(t require.TestingT) {
		require.Error(t, err, "sold in Chicago's time")
	})
}
