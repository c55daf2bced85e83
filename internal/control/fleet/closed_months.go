package fleet

import "slices"

// OperationCloseMonth is the Operation of a MonthClosure.
const OperationCloseMonth Operation = "close_month"

// MonthClosure makes a month record final. The record store must hold the month record before the change is submitted.
type MonthClosure struct {
	// Month is written as 2027-07. Digest is the SHA-256 hash of the stored month record, in hexadecimal.
	Month, Digest string
}

// ClosedMonth is a saved MonthClosure.
type ClosedMonth struct {
	MonthClosure
	Actor    string
	ClosedAt UnixMilli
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

func (t *transaction) closeMonth(change *Change) *Refusal {
	if closed := t.ClosedMonths.Find(change.CloseMonth.Month); closed != nil {
		return newRefusal(RefusedConflict, "month %s was closed at %s by %q",
			closed.Month, closed.ClosedAt.FormatRFC3339(), closed.Actor)
	}
	t.ClosedMonths = append(t.ClosedMonths, ClosedMonth{*change.CloseMonth, change.Actor, t.command.Time})
	return nil
}
