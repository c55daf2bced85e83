package auditlog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutboxCountsOverflow(t *testing.T) {
	var outbox Outbox[string, int]
	for index := range 5 {
		outbox.AddChange(new(strings.Repeat("x", maxOutboxBytes/4)), &index, nil)
	}
	require.EqualValues(t, 2, outbox.DroppedCount)
	require.EqualValues(t, 3, outbox.Changes[0].Sequence)
}
