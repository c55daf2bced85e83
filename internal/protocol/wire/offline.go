package wire

import (
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
)

// FollowsOfflineTimetables reports whether lease.Envelope.Offline reaches the site and takes effect. It came with the
// release that toggles demand limits, so a status needs no second field for it.
func (s *Status) FollowsOfflineTimetables() bool { return s.TogglesDemandLimit }

// CodeOfflineTimetable is the layout of an offline timetable.
func CodeOfflineTimetable(c *codec.Codec, timetable *lease.OfflineTimetable) {
	codeMilliseconds(c, 1, &timetable.Duration)
	codec.Int(c, 2, &timetable.Setpoints.Initial)
	if c.IsDecoding() {
		timetable.Setpoints.Changes = nil // Copies of the previous value share its elements.
	}
	codec.PackedList(c, 3, &timetable.Setpoints.Changes, lease.MaxChangeCount, CodePowerChange)
}
