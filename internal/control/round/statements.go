package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// GetStatedPower returns the power, after delay, of a site that takes no new envelope (D3).
func (v *View) GetStatedPower(index units.SiteIndex, delay time.Duration) contact.StatedPower {
	if record := &v.Records[index]; record.IsKnown() {
		return record.GetStatedPower(v.Now.Add(delay))
	}
	// Statements are only in memory. After a restart of all voters, a site is taken to follow its saved envelope.
	envelope, isLeased := v.State.GetEnvelope(0, index)
	timetable := envelope.GetTimetable()
	timetable.SetPowerFrom(lease.RenewalInterval/2+lease.ContactDuration, 0) // This is the mean end of its lease.
	if !isLeased {
		timetable = lease.Timetable{}
	}
	offset := v.Time.Sub(v.State.Sites[index].AnchorTime.Time()) + delay
	power := timetable.GetPower(offset)
	return contact.StatedPower{
		Expected: power, Range: lease.PowerRange{Min: min(power, 0), Max: max(power, 0)},
		ChangesIn: timetable.GetNextChange(offset) - offset,
	}
}
