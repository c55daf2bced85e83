package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestWithdrawnScheduleShowsWhatHadBeenSold(t *testing.T) {
	start := time.Date(2027, time.July, 14, 20, 0, 0, 0, time.UTC)
	sale := client.WithdrawnSale{Start: start, End: start.Add(time.Hour), Discharge: 100_000, Charge: 20_000}
	var output strings.Builder
	writeSchedule(&output, client.Schedule{ID: 7, Withdrawn: &sale})
	require.Regexp(t, `Schedule 7 had sold 100\S* kWh of discharge and 20\S* kWh of charge, from .*20:00.* to .*21:00`,
		output.String())
}
