package round

import (
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/protocol/units"
)

// uncallableReserve is the memoized result of SumUncallableReserve.
type uncallableReserve units.WattHours

// SumUncallableReserve returns the part of the sites' GetCallableReserve that their limits keep from a call of constant
// power that starts now and lasts the call duration (G3).
func (v *View) SumUncallableReserve() units.WattHours {
	return units.WattHours(Memoize(v, computeUncallableReserve))
}

// computeUncallableReserve is stricter than the ledger, which permits a share as far as its energy can pass at any power.
// A call cannot make up for a lower step in a higher one, and no allowance of a silent site can be moved for it.
func computeUncallableReserve(v *View) (sum uncallableReserve) {
	book, now, duration := v.State.Limits, v.getCalendarTime(), v.State.Standby.GetCallDuration()
	book.Limits = slices.Clone(book.Limits) // UpdateSharing writes to them.
	describeSharer := func(site units.SiteIndex) allowance.Sharer {
		sharer := v.State.DescribeSharer(site)
		sharer.HasLease = sharer.HasLease && v.Records[site].IsReachable(v.Now)
		sharer.ReservePower = v.State.Ledger.Rows[site].GetReserve().Over(duration)
		return sharer
	}
	lowest := make([]allowance.Powers, len(book.Limits))
	for index := range book.Limits {
		book.UpdateSharing(index, now, describeSharer)
		lowest[index] = book.Limits[index].GetLowestUsable(now, now.Add(duration))
	}
	getLowest := func(limit int) allowance.Powers { return lowest[limit] }
	for position := range book.Rows {
		site := book.Rows[position].Site
		if reserve := v.GetCallableReserve(site); reserve > 0 {
			power := book.GetPart(position, describeSharer(site), now, getLowest)[allowance.Discharge]
			callable := min(v.State.Ledger.Rows[site].LimitReserve(reserve), power.For(duration))
			sum += uncallableReserve(reserve - callable)
		}
	}
	return sum
}
