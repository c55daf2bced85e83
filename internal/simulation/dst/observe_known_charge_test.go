package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestLostChargeCoversAShareOnlyUntilItCanBeReported(t *testing.T) {
	observer, lostAt := siteObserver{}, units.Instant(time.Minute)
	observer.updateKnownCharge(lostAt.Add(-trackingInterval), 1000)
	observer.batteryEventAt = lostAt
	observer.updateKnownCharge(lostAt.Add(saveTimeout-1), 400)
	require.InDelta(t, 1000, observer.knownChargeWh, 0)
	observer.updateKnownCharge(lostAt.Add(saveTimeout), 400)
	require.InDelta(t, 400, observer.knownChargeWh, 0)
}
