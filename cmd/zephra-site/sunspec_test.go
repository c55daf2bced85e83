package main

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/site/siteruntime"
)

// startCluster runs three voters instead of the mock center, and issues the certificate of the first site.
func (f *fixture) startCluster() *client.Client {
	var spec config.ClusterSpec
	for range 3 {
		addresses := config.Addresses{
			API:  loopbacktest.ReserveAddress(f.t),
			Site: loopbacktest.ReserveAddress(f.t),
			Peer: loopbacktest.ReserveAddress(f.t),
		}
		spec.Voters, f.config.Nodes = append(spec.Voters, addresses), append(f.config.Nodes, addresses.Site)
	}
	directory := f.t.TempDir()
	require.NoError(f.t, config.InitCluster(directory, spec))
	for index := range spec.Voters {
		nodeConfig, err := config.LoadNode(config.GetNodeFile(directory, units.NodeID(index+1)))
		require.NoError(f.t, err)
		options := node.Options{Node: nodeConfig, WallClock: new(clock.Clock), Logger: slog.New(slog.DiscardHandler)}
		result := make(chan error, 1)
		go func() { result <- node.Run(f.t.Context(), options) }()
		f.t.Cleanup(func() { require.NoError(f.t, <-result) })
	}
	f.config.CAFile = config.GetCAFile(directory)
	issuer, err := config.OpenSiteIssuer(directory)
	require.NoError(f.t, err)
	require.NoError(
		f.t,
		issuer.Issue(f.config.Sites[0].ID, f.config.Sites[0].CertificateFile, f.config.Sites[0].KeyFile),
	)
	profile, err := config.LoadProfile(config.GetProfileFile(directory))
	require.NoError(f.t, err)
	profile.Timeout = time.Minute
	api, err := client.New(profile)
	require.NoError(f.t, err)
	f.t.Cleanup(api.Close)
	return api
}

func TestSunSpecInverterStopsWhenItsControllerIsKilled(t *testing.T) {
	const siteID, reserve = sunSpecSiteID, 200 * units.KilowattHour
	inverter := sunspectest.StartServer(t, clock.Now, reserve+4_000, sunspec.ScaleFactors{Setpoint: 1, Percent: -2})
	f, api := newSunSpecFixture(t, &siteconfig.SunSpec{
		Address: inverter.Address, SoCErrorPercent: new(0.0), RuntimeDirectory: sunspectest.CreateRuntimeDirectory(t),
	})
	waitForPower := func(expected units.Watts) {
		f.waitUntil(
			"the inverter has the expected power",
			func() bool { return inverter.ComputeState().Power == expected },
		)
	}

	controllerProcess := f.startProcess()
	f.waitUntil("the center has stored a reading", func() bool {
		page, err := api.ListReadings(t.Context(), siteID, client.ReadingQuery{})
		return err == nil && len(page.Readings) > 0
	})
	_, err := siteruntime.Start(f.config, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "locked by another process")
	_, err = api.PlaceOrder(t.Context(), client.OrderRequest{Power: 300_000})
	require.NoError(t, err)
	f.waitUntil("the discharge has outlasted one reversion timer", func() bool {
		state := inverter.ComputeState()
		return state.DischargedWh > 300 && state.Power == sunspectest.RatedPower
	})

	require.NoError(t, controllerProcess.Process.Kill())
	require.ErrorContains(t, controllerProcess.Wait(), "killed")
	atKill := inverter.ComputeState()
	require.LessOrEqual(t, atKill.Until.Sub(atKill.Time), controller.CommandTimeout)
	waitForPower(0)
	t.Logf(
		"power ended %v after the kill, after %.0f Wh",
		atKill.Until.Sub(atKill.Time),
		inverter.ComputeState().DischargedWh-atKill.DischargedWh,
	)

	require.NoError(t, os.RemoveAll(f.config.Sites[0].DataDirectory))
	f.startProcess()
	waitForPower(sunspectest.RatedPower)
	f.waitUntil("the site rests at its floor", func() bool {
		status, err := api.GetSite(t.Context(), siteID)
		return err == nil && status.Reading != nil && status.Reading.Power == 0 && status.Reading.Charge < 203_000 &&
			len(status.Reading.Flags) == 0
	})
	f.waitUntil("the center's total equals the meter", func() bool {
		energy, err := api.GetSiteEnergy(t.Context(), siteID, time.Time{}, time.Time{})
		return err == nil && int64(energy.Lifetime.Discharged) == int64(inverter.ComputeState().DischargedWh)
	})
	final := inverter.ComputeState()
	require.Zero(t, final.Power)
	require.Less(t, final.ChargedWh, 7.0, "only the two timer tests charge")
	require.Greater(t, final.ChargeWh-final.ChargedWh, float64(reserve))
	t.Logf("discharged %.0f Wh, and ended %.0f Wh above the floor", final.DischargedWh, final.ChargeWh-float64(reserve))
}
