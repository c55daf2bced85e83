package round

import (
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// limitDivision holds the inputs of the division of one group. It reuses its memory.
type limitDivision struct {
	divider allowance.Divider
	group   *allowance.Group
	now     fleet.UnixMilli
	// demands is indexed like allowance.Book.Rows.
	demands   []allowance.Demand
	intervals []allowance.Interval
}

func (d *limitDivision) run(book *allowance.Book, addGrant func(units.SiteIndex, allowance.Grant)) {
	d.divider.Divide(book, d.group, d.now, d.demands, d.intervals, addGrant)
}

// backgroundDivision divides a large group on a copy of the book, so that no order waits for it. Its grants may be
// outdated, as those of any entry may. They are saved only as far as the limits then permit (G2).
type backgroundDivision struct {
	// The goroutine of start owns division, book and grants until it closes done.
	division limitDivision
	book     allowance.Book
	grants   fleet.SiteValues[allowance.Grant]
	// done is nil once the grants are collected. From deadline on, a round waits for it.
	done     chan struct{}
	deadline units.Instant
}

func (b *backgroundDivision) isRunning() bool { return b.done != nil }

// start runs b.division.
func (b *backgroundDivision) start(book *allowance.Book, deadline units.Instant) {
	rows, done := append(b.book.Rows[:0], book.Rows...), make(chan struct{})
	b.book, b.grants, b.done, b.deadline = *book, nil, done, deadline
	b.book.Rows, b.book.Limits = rows, slices.Clone(book.Limits)
	go func() {
		defer close(done)
		b.division.run(&b.book, b.grants.Add)
	}()
}

// collectGrants adds the grants of a division that has ended to round.
func (b *backgroundDivision) collectGrants(now units.Instant, round *fleet.AllowanceRound) {
	if b.isRunning() && now >= b.deadline {
		<-b.done
	}
	select {
	case <-b.done:
		round.Grants, b.grants, b.done = append(round.Grants, b.grants...), nil, nil
	default:
	}
}
