package commercial

import (
	"slices"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/protocol/units"
)

// MonthClosure makes a month record final. The record store must hold the month record before the change is
// submitted. Snapshots store the name of this type, because ClosedMonth embeds it.
type MonthClosure struct {
	// Month is written as 2027-07. Digest is the SHA-256 hash of the stored month record, in hexadecimal.
	Month, Digest string
}

// ClosedMonth is a saved MonthClosure.
type ClosedMonth struct {
	MonthClosure
	Actor    string
	ClosedAt units.UnixMilli
}

// ClosedMonths is in the order of closing. It is only appended to, so a copy stays valid without a lock.
type ClosedMonths []ClosedMonth

// Find returns the closure of month, or nil.
func (c ClosedMonths) Find(month string) *ClosedMonth {
	if index := slices.IndexFunc(c, func(closed ClosedMonth) bool { return closed.Month == month }); index >= 0 {
		return &c[index]
	}
	return nil
}

// Add saves closure, unless its month is already closed.
func (c *ClosedMonths) Add(closure MonthClosure, actor string, now units.UnixMilli) error {
	if closed := c.Find(closure.Month); closed != nil {
		return refusal.Errorf(refusal.Conflict, "month %s was closed at %s by %q",
			closed.Month, closed.ClosedAt.FormatRFC3339(), closed.Actor)
	}
	*c = append(*c, ClosedMonth{closure, actor, now})
	return nil
}
