package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/storage/telemetry"
)

const sunSpecSiteID = "north-0"

// newSunSpecFixture starts a cluster with one site of 600 kWh and 300 kW, whose client reserve is 200 kWh.
func newSunSpecFixture(t *testing.T, settings *siteconfig.SunSpec) (*fixture, *client.Client) {
	f := &fixture{t: t, directory: t.TempDir()}
	f.config.Sites = []siteconfig.Site{{
		ID: sunSpecSiteID, DataDirectory: t.TempDir(), SunSpec: settings,
		CertificateFile: filepath.Join(f.directory, "site.pem"), KeyFile: filepath.Join(f.directory, "site.key"),
	}}
	api := f.startCluster()
	_, err := api.AddSites(t.Context(), []client.SiteSpec{
		{ID: sunSpecSiteID, Region: "north", Capacity: 600_000, RatedPower: 300_000, ClientReserve: 200_000},
	})
	require.NoError(t, err)
	return f, api
}

// buildingFixture is a controller process between a building and a cluster.
type buildingFixture struct {
	*building
	t   *testing.T
	api *client.Client
}

func startBuilding(t *testing.T, b *building, settings siteconfig.SunSpec) *buildingFixture {
	f, api := newSunSpecFixture(t, &settings)
	settings.Address = f.startListener(b.serveConnection)
	f.startProcess()
	return &buildingFixture{b, t, api}
}

// waitForSite waits until check accepts the site and the messages of the active alarms, by name.
func (f *buildingFixture) waitForSite(check func(t *assert.CollectT, site client.Site, alarms map[string]string)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		site, err := f.api.GetSite(f.t.Context(), sunSpecSiteID)
		require.NoError(t, err)
		require.NotNil(t, site.Reading)
		list, err := f.api.ListAlarms(f.t.Context())
		require.NoError(t, err)
		alarms := map[string]string{}
		for _, alarm := range list.Alarms {
			alarms[alarm.Name] = alarm.Message
		}
		check(t, site, alarms)
	}, time.Minute, 100*time.Millisecond)
}

// confirmCommitment commits 100 kWh, and waits until the site holds it.
func (f *buildingFixture) confirmCommitment() {
	_, err := f.api.UpdateSettings(f.t.Context(), client.SettingsUpdate{Commitment: new(client.WattHours(100_000))})
	require.NoError(f.t, err)
	f.waitForSite(func(t *assert.CollectT, site client.Site, _ map[string]string) {
		require.GreaterOrEqual(t, site.ConfirmedShare, client.WattHours(100_000))
	})
}

func TestSiteSavesOnItsTariffUntilItLosesItsMeter(t *testing.T) {
	t.Parallel()
	const peakPricePerKWh = 0.6
	// Savings count only up to an interval's sampled load, so the short discharge must not reach into a new interval.
	const maxDuration = 30 * time.Second
	time.Sleep(time.Until(time.Now().Add(maxDuration).Truncate(telemetry.TotalInterval)))
	b := newBuilding(600, 300)
	b.consumptionW, b.solarW = 120_000, 40_000
	f := startBuilding(t, b, siteconfig.SunSpec{
		Meter: &siteconfig.Meter{Endpoint: siteconfig.Endpoint{UnitID: meterUnit}, PositiveDirection: "export"},
		Solar: &siteconfig.Endpoint{UnitID: solarUnit},
	})
	f.waitForSite(func(t *assert.CollectT, site client.Site, _ map[string]string) {
		require.Empty(t, site.Reading.Faults)
		require.Equal(t, new(client.Watts(40_000)), site.Reading.Solar)
	})
	periods, hour := make([]int, 24), time.Now().UTC().Hour()
	periods[hour], periods[(hour+1)%24] = 1, 1
	schedule := slices.Repeat([][]int{periods}, 12)
	_, err := f.api.SetTariff(t.Context(), "peak", map[string]any{
		"energyratestructure":   [][]map[string]float64{{{"rate": 0.1}}, {{"rate": peakPricePerKWh}}},
		"energyweekdayschedule": schedule, "energyweekendschedule": schedule,
	})
	require.NoError(t, err)
	_, err = f.api.UpdateTerms(
		t.Context(),
		client.TermsUpdate{Region: "north", Tariff: new("peak"), TimeZone: new("UTC")},
	)
	require.NoError(t, err)
	f.waitForSite(func(t *assert.CollectT, site client.Site, _ map[string]string) {
		require.EqualValues(t, 80_000, site.Reading.Load)
		b.accessState(func() {
			require.InDelta(t, 80_000, b.batteryW, 100, "the battery supplies the load that solar leaves")
			require.Greater(t, b.avoidedWh, 100.0)
		})
	})

	b.accessState(func() { b.isMeterLost = true })
	_, err = f.api.UpdateTerms(t.Context(), client.TermsUpdate{Region: "north", ExportLimit: new(client.Watts(0))})
	require.NoError(t, err)
	f.waitForSite(func(t *assert.CollectT, site client.Site, alarms map[string]string) {
		require.Contains(t, alarms["meter_lost"], "building meter")
		require.Equal(t, []string{"load_unknown"}, site.Reading.Flags)
		require.Zero(t, b.getBatteryPower())
		report, err := f.api.GetEarnings(f.t.Context(), client.EarningsQuery{SiteID: sunSpecSiteID})
		require.NoError(t, err)
		b.accessState(func() { require.InEpsilon(t, b.avoidedWh/1000*peakPricePerKWh, report.Savings, 0.02) })
	})
}

func TestSmallerBatteryWithoutAMeterIsNotCountedBeyondWhatItDelivers(t *testing.T) {
	t.Parallel()
	f := startBuilding(t, newBuilding(400, 150), siteconfig.SunSpec{})
	f.confirmCommitment()
	status, err := f.api.GetFleetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 400_000, status.Capacity)
	require.EqualValues(t, 177_904, status.ShareCapacity,
		"((400 kWh - twice the error of 4.41 kWh) x 0.99 - 200 kWh for the client) x 0.95")
	_, err = f.api.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: sunSpecSiteID, Reserve: 450_000}})
	require.ErrorContains(t, err, "installed battery of 400000 Wh")
	_, err = f.api.UpdateSettings(t.Context(), client.SettingsUpdate{Commitment: new(client.WattHours(250_000))})
	require.ErrorContains(t, err, "exceeds the 0.178 MWh")
	_, err = f.api.UpdateTerms(t.Context(), client.TermsUpdate{Region: "north", ImportLimit: new(client.Watts(50_000))})
	require.ErrorContains(t, err, "no building meter")

	f.accessState(func() { f.models[702][26] = 10 }) // WMax, in kW
	f.waitForSite(func(t *assert.CollectT, site client.Site, alarms map[string]string) {
		require.EqualValues(t, 400_000, site.Capacity)
		require.EqualValues(t, 600_000, site.RegisteredCapacity)
		require.Contains(t, alarms["battery_mismatch"], "400 kWh and 150 kW are installed")
		status, err := f.api.GetFleetStatus(f.t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 40_000, status.EnforcedReserve, "10 kW for a call of 4 hours")
	})
	f.accessState(func() { f.models[701][4] = 6 }) // InvSt is FAULT.
	f.waitForSite(func(t *assert.CollectT, site client.Site, alarms map[string]string) {
		require.Contains(t, alarms["device_fault"], "tripped")
		require.Zero(t, site.ConfirmedShare)
	})
}

func TestLargerBatteryServesTheFleetUntilABlackout(t *testing.T) {
	t.Parallel()
	b := newBuilding(1200, 600)
	b.consumptionW = 50_000
	f := startBuilding(t, b, siteconfig.SunSpec{
		Meter: &siteconfig.Meter{Endpoint: siteconfig.Endpoint{UnitID: meterUnit}, PositiveDirection: "export"},
	})
	f.confirmCommitment()
	_, err := f.api.PlaceOrder(t.Context(), client.OrderRequest{Power: 300_000})
	require.NoError(t, err)
	f.waitForSite(func(t *assert.CollectT, _ client.Site, alarms map[string]string) {
		require.Contains(t, alarms["battery_mismatch"], "1200 kWh and 600 kW are installed")
		require.EqualValues(t, 300_000, b.getBatteryPower())
	})
	b.accessState(func() { copy(b.models[701][5:], []uint16{0, 0, 0, 0, 2}) }) // DISCONNECTED and GRID_FORMING
	f.waitForSite(func(t *assert.CollectT, site client.Site, alarms map[string]string) {
		require.Contains(t, alarms, "site_islanded")
		require.NotContains(t, alarms, "device_fault")
		require.Zero(t, site.ConfirmedShare)
		require.Zero(t, b.getBatteryPower(), "the setpoint ends")
		require.NotNil(t, site.Reading.BackupHours)
		const guardBandsWh = 27_000
		require.Positive(t, site.GrantedShare, "the building uses a share that was not lowered")
		require.InDelta(t, 0.95*float64(600_000-guardBandsWh)/50_000, *site.Reading.BackupHours, 0.1)
	})
}
