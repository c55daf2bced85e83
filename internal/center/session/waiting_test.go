package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// revokingHandler refuses every key, and counts the records that it receives.
type revokingHandler struct {
	Handler
	recordCount int
}

func (*revokingHandler) AdmitSite(string, auth.SiteKey) (Site, error) { return Site{}, ErrRevoked }

func (h *revokingHandler) HandleRecord(*contact.StatusRecord, bool) { h.recordCount++ }

func TestOnlyAServingNodeRevokesAKey(t *testing.T) {
	handler, now := &revokingHandler{}, units.Instant(time.Hour)
	table := NewTable(Config{Handler: handler, FlushOutput: func() {}})
	assertRefusals := func(expected error) {
		t.Helper()
		hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, SiteID: "site"}
		for _, message := range []wire.Message{hello, &wire.Spare{Primary: 2}} {
			session := table.OpenSession(now, "site", auth.SiteKey{}, nil, idleOutput{})
			require.ErrorIs(t, session.HandleMessage(now, message), expected, "%T", message)
		}
	}
	table.SetDraining(true)
	assertRefusals(errNotServing)
	require.Zero(t, handler.recordCount)
	table.SetDraining(false)
	table.SetServing(true)
	assertRefusals(ErrRevoked)
	require.Equal(t, 1, handler.recordCount)
}
