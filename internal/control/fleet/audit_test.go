package fleet

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditOutboxHoldsEachChangeOnceUntilItIsAudited(t *testing.T) {
	state := NewState()
	for index, key := range []string{"first", "first", "second"} {
		state.Apply(uint64(index+1), 1, &Command{Requests: []Request{{Change: Change{Key: key, RetireSite: "absent"}}}})
	}
	restored, err := ReadSnapshot(bytes.NewReader(state.EncodeSnapshot()))
	require.NoError(t, err)
	require.Len(t, restored.Audit.Changes, 2)
	restored.Apply(4, 1, &Command{AuditedSequence: 1})
	require.Equal(t, state.Audit.Changes[1:], restored.Audit.Changes)
	restored.Apply(5, 1, &Command{AuditedSequence: 2})
	require.Empty(t, restored.Audit.Changes)
	require.Zero(t, restored.Audit.ByteCount)
}
