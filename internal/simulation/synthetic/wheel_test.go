package synthetic

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestWheelRunsEachEventAtTheEndOfItsSlot(t *testing.T) {
	w := &wheel{nextSlot: 10}
	const beyondLastSlot = (2*slotCount + 20) * slotDuration
	for _, dueAt := range []units.Instant{beyondLastSlot, 12*slotDuration + 1, 0, 12 * slotDuration} {
		w.addEvent(event{dueAt: dueAt})
	}
	var actual [][2]units.Instant
	for range 3 * slotCount {
		end := w.getNextTime()
		w.runSlot(func(due *event) { actual = append(actual, [2]units.Instant{due.dueAt, end}) })
	}
	require.Equal(t, [][2]units.Instant{
		{0, 11 * slotDuration},
		{12*slotDuration + 1, 13 * slotDuration},
		{12 * slotDuration, 13 * slotDuration},
		{beyondLastSlot, beyondLastSlot + slotDuration},
	}, actual)
}
