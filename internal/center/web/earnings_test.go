package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

// startEarningsFixture gives the north a price for the one interval in which each site has discharged a net 1 kWh.
func startEarningsFixture(t *testing.T) fixture {
	t.Helper()
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	prices := client.Prices{
		Start:           apitest.StartTime.Add(-time.Hour),
		IntervalMinutes: 60,
		PerMWh:          []*float64{new(2000.0)},
	}
	_, err := f.operator.SetPrices(t.Context(), "north", prices)
	require.NoError(t, err)
	return f
}

func TestEarningsShowRevenueAndAMonthWithoutReadings(t *testing.T) {
	f := startEarningsFixture(t)
	f.signIn(1, "/earnings", f.cluster.ReadOnlyToken)
	f.WaitForText(`Trading revenue 120\.00 60 kWh sold 90 kWh offset by charging .* ` +
		`site-0 north [^A-Z]* 2\.00 1 kWh 1\.5 kWh offset by charging in the same 5 minutes Complete`)
	f.FillField("month", "2027-06")
	f.WaitForText("Savings Open Unknown 0 of 60 sites .* site-0 north [^A-Z]*Unknown Unknown Unknown ")
}

func TestMonthClosesOnceItHasEndedInEveryTimeZone(t *testing.T) {
	f := startEarningsFixture(t)
	for region, zone := range map[string]string{"north": "America/Los_Angeles", "south": "Asia/Tokyo"} {
		_, err := f.operator.UpdateTerms(t.Context(), client.TermsUpdate{Region: region, TimeZone: &zone})
		require.NoError(t, err)
	}
	f.cluster.AdvanceTime(time.Date(2027, 8, 1, 6, 0, 0, 0, time.UTC).Sub(apitest.StartTime))
	f.signIn(1, "/settlement?month=2027-07", f.cluster.Profile.Token)
	f.FillField("gaps", "allow")
	f.confirmChange("Close month", "Refused conflict: month 2027-07 has not ended in UTC and in the time zone")
	f.cluster.AdvanceTime(2 * time.Hour)
	f.suspendSlowPolling()
	f.confirmChange("Close month", "Enforced")
	f.WaitForText(`Revenue Closed 0\.00 Closed 2027-08-01 08:00:00 UTC by dispatcher`)
	f.ClickText("Earnings of this month")
	f.WaitForText(`Savings Closed .* Trading revenue 120\.00`)
}

func TestMistypedMonthIsNotClosed(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/settlement?month=2027-05", f.cluster.Profile.Token)
	f.FillField("month", "2027-6")
	f.ClickText("Close month")
	f.WaitForText(`^(?!.*cannot be undone).* Not sent: "2027-6" is not a month`)
}

func TestEarningsOpenAtTheMonthOfTheSites(t *testing.T) {
	f := startEarningsFixture(t)
	_, err := f.operator.UpdateTerms(
		t.Context(),
		client.TermsUpdate{Region: "north", TimeZone: new("America/Los_Angeles")},
	)
	require.NoError(t, err)
	f.cluster.AdvanceTime(time.Date(2027, 8, 1, 6, 57, 0, 0, time.UTC).Sub(apitest.StartTime))
	f.signIn(1, "/earnings", f.cluster.ReadOnlyToken)
	f.WaitForText(`Trading revenue 120\.00 .* Up to .* uncertain .* Incomplete`)
}
