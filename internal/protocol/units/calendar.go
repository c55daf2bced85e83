package units

import "time"

// UnixMilli is calendar time in milliseconds. It schedules orders and labels records; no safety rule uses it.
type UnixMilli int64

// Time converts the value to UTC.
func (t UnixMilli) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// GetOffset returns the time since the Unix epoch, which is the origin of saved timetables.
func (t UnixMilli) GetOffset() time.Duration { return time.Duration(t) * time.Millisecond }

// Add returns the time that is duration after t, rounded toward t.
func (t UnixMilli) Add(duration time.Duration) UnixMilli {
	return t + UnixMilli(duration.Milliseconds())
}

// FormatRFC3339 returns the time in UTC, in whole seconds.
func (t UnixMilli) FormatRFC3339() string { return t.Time().Format(time.RFC3339) }
