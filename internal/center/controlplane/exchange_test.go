package controlplane

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

// removalHost has removed node 2, and implements only what HandleBatches calls.
type removalHost struct{ Host }

func (removalHost) IsNodeRemoved(node units.NodeID) bool { return node == 2 }
func (removalHost) ReadClocks() contact.Time             { return contact.Time{Now: 1} }
func (removalHost) RequestFlush()                        {}
func (removalHost) RequestPlan()                         {}

func TestStatusBatchOfRemovedNodeIsIgnored(t *testing.T) {
	node := New(1, contact.NewExchange(1, 1), removalHost{}, slog.New(slog.DiscardHandler))
	node.Sessions = session.NewTable(session.Config{})
	for from, isAccepted := range map[units.NodeID]bool{2: false, 3: true} {
		node.HandleBatches(Incoming{From: from, Batch: &contact.Batch{Incarnation: 1}})
		require.Equal(t, isAccepted, node.Contacts.IsNodeAlive(from, 1), "node %d", from)
	}
}

func TestAdmissionDoesNotWaitForTheReplicaLock(t *testing.T) {
	node := New(1, contact.NewExchange(1, 1), removalHost{}, slog.New(slog.DiscardHandler))
	node.Lock()
	defer node.Unlock()
	require.Eventually(t, func() bool {
		_, err := node.AdmitSite("unregistered", auth.SiteKey{})
		return err != nil
	}, time.Minute, time.Millisecond)
}
