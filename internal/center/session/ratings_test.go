package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestLimitingAStatusLeavesItsCopiesUnchanged(t *testing.T) {
	var original wire.Status
	original.Statement.Power.Changes = lease.PowerChanges{{Offset: time.Second, Power: 500}}
	limited := original
	LimitRelayedPowers(&limited, 100)
	require.EqualValues(t, 110, limited.Statement.Power.Changes[0].Power)
	require.EqualValues(t, 500, original.Statement.Power.Changes[0].Power)
}

// registrationHandler admits every key as site.
type registrationHandler struct {
	Handler
	site Site
}

func (h *registrationHandler) AdmitSite(string, auth.SiteKey) (Site, error) { return h.site, nil }

func TestSessionLimitsAStatusToTheEditedRatingsButKeepsItsFloors(t *testing.T) {
	handler := &registrationHandler{site: Site{Capacity: 600, RatedPower: 250}}
	session, now := &Session{table: NewTable(Config{Handler: handler}), site: handler.site}, units.Instant(time.Hour)
	status := wire.Status{
		Sequence: 1, Anchor: lease.Anchor{BootID: 1, Sequence: 1}, Capacity: 1500, RatedPower: 500,
		Charge: 1400, Power: 500, InheritedFloors: lease.Floors{ClientReserve: 900},
	}
	assertLimits := func(expectedCharge units.WattHours, expectedPower units.Watts) {
		require.NoError(t, session.handleStatus(now, &status, false))
		require.Equal(t, expectedCharge, session.record.Status.Charge)
		require.Equal(t, expectedPower, session.record.Status.Power)
		require.Equal(t, status.InheritedFloors, session.record.Status.InheritedFloors)
	}
	assertLimits(600, 250)
	handler.site = Site{Capacity: 1500, RatedPower: 500}
	assertLimits(1400, 500)
	handler.site, now = Site{Capacity: 1000, RatedPower: 300}, now.Add(maxRatingsAge)
	assertLimits(1000, 300)
}
