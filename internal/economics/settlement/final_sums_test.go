package settlement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// expireReadings lets the retention pass for the sites from firstSite on, and starts the service of a new leader.
func (f *fixture) expireReadings(firstSite units.SiteIndex) {
	f.service = NewService(f.fakeStore, f.fakeStore)
	f.inputs.Horizon = f.inputs.Horizon.Add(telemetry.DefaultReadingRetention + time.Hour)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		if site >= firstSite {
			*value = telemetry.MeterValue{IsExpired: true}
		}
	}
}

func TestBacklogAfterTheRetentionIsSettled(t *testing.T) {
	f := newFixture(t)
	f.silentCount = 1
	f.recordIntervals()
	f.expireReadings(1)
	f.silentCount, f.inputs.Regions = 0, []string{"north", "added"}
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 7_200)
}

// The readings of the first late site expire before the second returns.
func TestSuccessiveBacklogsAfterTheRetentionAreSettledOnce(t *testing.T) {
	f := newFixture(t)
	f.inputs.Sites, f.silentCount = append(f.inputs.Sites, Site{ID: "c"}), 2
	f.recordIntervals()
	f.expireReadings(2)
	f.silentCount = 1
	f.recordIntervals()
	f.requireResult(client.SettlementIncomplete, 7_200)
	f.expireReadings(1)
	f.silentCount = 0
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 10_800)
	f.expireReadings(0)
	f.backlogCount++
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 10_800)
}

func TestBacklogAfterTheRetentionKeepsLinesWithoutFinalSums(t *testing.T) {
	f := newFixture(t)
	f.silentCount = 1
	f.recordIntervals()
	require.NoError(t, f.service.saveFinalSums(t.Context(), tradeStart, &finalSums{}))
	f.expireReadings(1)
	f.silentCount = 0
	f.recordIntervals()
	f.requireResult(client.SettlementIncomplete, 7_200-300)
}

func TestFinalSumsOfSeveralRecordsAreLoadedOnlyIfAllAreSaved(t *testing.T) {
	f, large, small := newFixture(t), &finalSums{Layout: "large"}, &finalSums{Layout: "small"}
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		large.Energies = append(large.Energies, units.WattHours(random.Int64()))
	}
	requireLoaded := func(expected *finalSums) {
		actual, err := f.service.loadFinalSums(t.Context(), tradeStart)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, sums := range []*finalSums{large, small} {
		require.NoError(t, f.service.saveFinalSums(t.Context(), tradeStart, sums))
		requireLoaded(sums)
	}
	require.NoError(t, f.service.saveFinalSums(t.Context(), tradeStart, large))
	for kind, items := range f.records {
		items[1].Value, f.records[kind] = items[2].Value, items
	}
	requireLoaded(nil)
}

// The site has taken no reading for 10 days, so its return changes no fingerprint of the old order.
func TestReturnOfASiteCompletesTheIntervalsThatAreNoLongerPolled(t *testing.T) {
	f, laterStart := newFixture(t), tradeStart.Add(polledAge+48*time.Hour)
	later := Span{Period: Period{laterStart, laterStart + intervalLength}, Power: 8_000}
	f.inputs.Trades = append(f.inputs.Trades, Trade{Kind: KindOrder, ID: 2, Scope: fleetScope, Spans: []Span{later}})
	isAbsent := true
	f.inputs.Horizon = laterStart.Add(time.Hour)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		if site == 0 && isAbsent {
			*value = telemetry.MeterValue{}
		}
	}
	f.recordIntervals()
	isAbsent = false
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 7_200)
}
