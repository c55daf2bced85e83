package presenter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestAwardIsPaidForItsAvailableAndObservedCapacity(t *testing.T) {
	const period, power = fleet.AwardPeriod, 12 * units.Megawatt
	newRecord := func(start, observed fleet.UnixMilli, down, errorPower units.Watts) fleet.AwardRecord {
		return fleet.AwardRecord{
			Start: start, Observed: observed, AvailableUp: fleet.IntegratePower(power, observed),
			AvailableDown: fleet.IntegratePower(down, observed), Signal: fleet.IntegratePower(power/2, observed),
			Error: fleet.IntegratePower(errorPower, observed),
		}
	}
	award := &fleet.Award{Intervals: []fleet.AwardInterval{{
		Start: period, End: 5 * period, Up: power, Down: power, Price: fleet.TradePrice{IsSet: true, PerMWh: 100},
	}}}
	award.Records = []fleet.AwardRecord{
		newRecord(period, period, power, 0),
		newRecord(2*period, period/2, 0, power*3/20),
	}
	report := ConvertAward(award, (4 * period).Add(time.Minute), period)
	var statuses []string
	var payments []float64
	for _, row := range report.Rows {
		statuses, payments = append(statuses, row.Status), append(payments, *row.Payment)
	}
	require.Equal(t, []string{"complete", "partly_observed", "unobserved", "in_progress"}, statuses)
	require.Equal(t, []float64{90, 22.5, 0, 0}, payments, "payments at the interval's precision of 0.9")
	require.InDelta(t, 0.7, *report.Rows[1].Precision, 1e-9)
	require.InDelta(t, 112.5, *ConvertAward(award, 6*period, 0).Total.Payment, 1e-9)
}
