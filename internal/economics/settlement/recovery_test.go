package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// The first site has no reading until after the order: it has booted since, or is retired.
func TestTradeWithDiscardedReadingsIsIncomplete(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		for discardedUntil, expected := range map[fleet.UnixMilli]client.SettlementStatus{
			tradeStart: client.SettlementComplete, tradeStart.Add(90 * time.Minute): client.SettlementIncomplete,
		} {
			f := newFixture(t)
			f.inputs.Sites[0].IsInactive = isRetired
			f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
				if site == 0 {
					*value = telemetry.MeterValue{
						IsKnown: !isRetired, IsFinal: !isRetired, IsBeforeReadings: true,
					}
				}
			}
			f.inputs.Sites[0].DiscardedUntil = discardedUntil
			require.Zero(t, f.recordIntervals().Awaited)
			f.requireResult(expected, 3_600)
			require.Equal(t, expected, f.buildReport(client.BySite).Sites[0].Status)
		}
	}
}

func TestReadingsOfALostSiteThatAreSavedAgainCountOnce(t *testing.T) {
	f, state := newFixture(t), fleet.NewState()
	state.ReserveIdentifiers(fleet.UsedIdentifiers{SiteCount: 1})
	f.inputs.lostSites = CopyInputs(state, f.inputs.Horizon).lostSites
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 3_600)
}
