package earnings

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer/peertest"
	"zephra.example/zephra/internal/storage/telemetry"
)

// storeReadings returns the usage that a single telemetry voter derives from readings of June and July.
func storeReadings(t *testing.T, readings []telemetry.Reading) []telemetry.IntervalUsage {
	network, directory := peertest.NewNetwork(t, 1), t.TempDir()
	members := []consensus.Member{{ID: 1, Address: network.GetAddress(1)}}
	require.NoError(t, consensus.Format(directory, members))
	service, err := telemetry.New(telemetry.Config{
		ID: 1, Directory: directory, Members: members, Transport: network.StartTransport(1),
		ReplicationChannel: 1, IngestChannel: 2, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, service.Start())
	defer func() { require.NoError(t, service.Close()) }()
	results := make(chan error, 1)
	for _, part := range [][]telemetry.Reading{readings[:1], readings[1:]} { // The first part awaits the election.
		service.Submit(0, telemetry.Backlog, part, func(_ uint64, err error) { results <- err })
		require.NoError(t, <-results)
		service.StartAdjustments()
	}
	readUsage, err := service.OpenUsageReader(t.Context())
	require.NoError(t, err)
	usage, err := readUsage(
		0,
		telemetry.TimeRange{FromUnixMilli: july.AddDate(0, -1, 0).UnixMilli(), ToUnixMilli: august.UnixMilli()},
		nil,
	)
	require.NoError(t, err)
	return usage
}

// The site discharges 60 kW for 10 minutes, of which only the first 5 have a price above 0. One update shows all of it.
func TestUpdateOfASlowRegisterEarnsThePriceOfEachInterval(t *testing.T) {
	f := newSiteFixture(t)
	f.inputs.Saved.Prices[0][1].PerMWh[1] = 0
	readings := make([]telemetry.Reading, 301)
	for index := range readings {
		readings[index].CorrectedUnixMilli = july.Add(time.Duration(index-1) * lease.ReportInterval).UnixMilli()
		readings[index].Sequence, readings[index].Power = uint64(index+1), 60_000
	}
	readings[300].Discharged = 10_000
	f.usage = storeReadings(t, readings)
	require.InDelta(t, 0.5, f.updateReport().Revenue, 1e-9, "revenue of the first interval")
}
