package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// deliveryFixture has one site of 200 kW in the north, and one in the south.
type deliveryFixture struct {
	t        *testing.T
	cluster  *apitest.Cluster
	operator *client.Client
}

func startDeliveryFixture(t *testing.T) deliveryFixture {
	cluster, operator := startFleet(t, 2)
	f := deliveryFixture{t, cluster, operator}
	f.deliverPowers(0, 0)
	return f
}

// deliverPowers dispatches each site's power, and makes the site report it.
func (f deliveryFixture) deliverPowers(powers ...units.Watts) {
	for index, power := range powers {
		site := units.SiteIndex(index)
		f.cluster.ApplyCommand(fleet.Command{Setpoints: fleet.SiteValues[units.Watts]{{Site: site, Value: power}}})
		f.cluster.ReportSite(site, 500_000, power)
	}
}

func (f deliveryFixture) placeOrder(region string, power units.Watts) client.Change {
	return requireValue(f.operator.PlaceOrder(f.t.Context(), client.OrderRequest{Region: region, Power: power}))(f.t)
}

func (f deliveryFixture) submitSchedule(region string, offset time.Duration, power units.Watts) client.Change {
	start := apitest.StartTime.Add(offset)
	request := client.ScheduleRequest{
		Reference: "sale", Region: region,
		Intervals: []client.ScheduleInterval{{Start: start, End: start.Add(time.Hour), Power: power}},
	}
	return requireValue(f.operator.SubmitSchedule(f.t.Context(), request))(f.t)
}

func (f deliveryFixture) getDelivery(order client.Change) *client.Delivery {
	return requireValue(f.operator.GetOrder(f.t.Context(), order.OrderID))(f.t).Delivery
}

func TestShortfallBesideARegionalOrderIsNotBlamedOnSchedules(t *testing.T) {
	f := startDeliveryFixture(t)
	f.submitSchedule("south", 5*24*time.Hour, 1_000)
	north, whole := f.placeOrder("north", 50_000), f.placeOrder("", 350_000)
	f.deliverPowers(50_000, 200_000)
	require.Contains(t, fmt.Sprint(f.getDelivery(whole).Reasons), "a regional order takes precedence")
	f.deliverPowers(10_000, 100_000)
	require.Equal(t, []string{presenter.SoldEnergyReason}, f.getDelivery(whole).Reasons)
	require.NotContains(t, f.getDelivery(north).Reasons, presenter.SoldEnergyReason, "the sale is in another region")
}

func TestDeliveryOfAnOrderLeavesOutTheSignal(t *testing.T) {
	f := startDeliveryFixture(t)
	order := f.placeOrder("", 40_000)
	requireValue(f.operator.SendSignal(t.Context(), client.SignalValue{Power: 200_000}))(t)
	f.deliverPowers(120_000, 120_000)
	delivery := f.getDelivery(order)
	require.Equal(t, []units.Watts{40_000, 40_000}, []units.Watts{delivery.Dispatched, delivery.Delivered})
	require.Empty(t, delivery.Reasons)
	f.deliverPowers(60_000, 60_000)
	require.EqualValues(t, 20_000, f.getDelivery(order).Delivered)
}

func TestFleetOrderBelowARegionalSaleWarnsThatOtherRegionsCharge(t *testing.T) {
	f := startDeliveryFixture(t)
	f.submitSchedule("north", time.Minute, 100_000)
	require.Contains(t, fmt.Sprint(f.placeOrder("", 40_000).Warnings), "the other regions run at -0.060 MW")
	require.NotContains(t, fmt.Sprint(f.placeOrder("", 140_000).Warnings), "the other regions")
	require.Contains(t, fmt.Sprint(f.placeOrder("north", 150_000).Warnings), "the other regions run at -0.010 MW")
}

func TestLowestPowerIgnoresDemandLimitsThatAnOrderOutranks(t *testing.T) {
	f := startDeliveryFixture(t)
	f.cluster.UpdateView(func(view *round.View) {
		for site := range view.Records {
			view.Records[site].Status.Load, view.Records[site].Status.Available.Min = 80_000, 0
		}
	})
	var command fleet.Command
	demand := lease.MeterLimit{IsSet: true, Power: 80_000}
	command.Plans.Add(0, commercial.SavedPlan{Demand: demand, FallbackDemand: demand})
	f.cluster.ApplyCommand(command)
	require.EqualValues(t, -200_000, requireValue(f.operator.GetFleetStatus(t.Context()))(t).MinPower)
}

func TestWarningOfAPastIntervalStatesTheTimeOfTheSubmission(t *testing.T) {
	f := startDeliveryFixture(t)
	past, later := apitest.StartTime.Add(-2*time.Hour), apitest.StartTime.Add(4*time.Hour)
	change := requireValue(f.operator.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "sale", Intervals: []client.ScheduleInterval{
			{Start: past, End: past.Add(time.Hour), Power: 1000},
			{Start: later, End: later.Add(time.Hour), Power: 1000},
		},
	}))(t)
	require.Contains(t, fmt.Sprint(change.Warnings), "the time before "+apitest.StartTime.Format("2006-01-02T15:04"))
}

func TestScheduleThatHasBegunStatesTheRemainingEnergy(t *testing.T) {
	const expected = "has passed and is left out; the rest has 0.010 MWh of discharge"
	f := startDeliveryFixture(t)
	require.Contains(t, fmt.Sprint(f.submitSchedule("north", -50*time.Minute, 60_000).Warnings), expected)
	for offset, hasBegun := range map[time.Duration]bool{-50 * time.Minute: true, 0: false} {
		start := apitest.StartTime.Add(offset)
		csv := fmt.Sprintf("start,end,power (kW)\n%s,%s,60\n",
			start.Format(time.RFC3339), start.Add(time.Hour).Format(time.RFC3339))
		parsed := requireValue(f.operator.ParseScheduleFile(t.Context(), client.ScheduleFile{CSV: []byte(csv)}))(t)
		require.Equal(t, hasBegun, strings.Contains(fmt.Sprint(parsed.Notes), expected), "notes %q", parsed.Notes)
	}
}

func TestZoneColumnIsTheScopeIfTheRegionColumnNamesNoRegion(t *testing.T) {
	f := startDeliveryFixture(t)
	for _, region := range []string{"NSW1", ""} {
		csv := fmt.Sprintf("zone,start,end,power (kW),region\nnorth,%s,%s,60,%s\n",
			apitest.StartTime.Format(time.RFC3339), apitest.StartTime.Add(time.Hour).Format(time.RFC3339), region)
		parsed := requireValue(f.operator.ParseScheduleFile(t.Context(), client.ScheduleFile{CSV: []byte(csv)}))(t)
		require.Equal(t, "north", parsed.Region, "region %q", region)
	}
}

func TestScheduleFileThatNamesTwoRegionsIsRefused(t *testing.T) {
	f := startDeliveryFixture(t)
	const csv = "region,zone,start,end,kW\nnorth,south,2027-07-15T17:00Z,2027-07-15T18:00Z,1\n"
	_, err := f.operator.ParseScheduleFile(t.Context(), client.ScheduleFile{CSV: []byte(csv)})
	require.ErrorContains(t, err, `the regions "north" and "south"`)
}
