package round

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// A round describes up to describedPartCount parts of a large group, and proposes up to grantedPartCount parts of its
	// grants. Each takes the lock for 10 to 30 ms. See journal/large-limits.md.
	describedPartCount = 32
	grantedPartCount   = 8
	// A late leader's rounds are up to a second apart. Its slices then grow by these factors, so that a limit is not late too.
	maxDescribedFactor = 2
	maxGrantedFactor   = 4
	// movePauseDivisor shortens the pause between the lowerings and the raises of a move, in which no site has that power.
	movePauseDivisor = 4
	// A paced move waits for the slices and the pause of the previous division, and then for its own slices.
	pausesPerMove = 3
	// The grants of a division are sorted if they take minSortedTime to go out.
	minSortedTime = 250 * time.Millisecond
)

// limitDivision holds the inputs of the division of one group. It reuses its memory.
type limitDivision struct {
	divider allowance.Divider
	group   *allowance.Group
	now     fleet.UnixMilli
	// demands is indexed like allowance.Book.Rows.
	demands   []allowance.Demand
	intervals []allowance.Interval
	// renewalAt is the next time at which a described grant must be replaced. isRenewing is set if one must be now.
	renewalAt  fleet.UnixMilli
	isRenewing bool
	// pausePerSite, if not zero, replaces limitPausePerSite. It gives a small group the times of a large one.
	pausePerSite time.Duration
}

func (d *limitDivision) reset(book *allowance.Book, group *allowance.Group) {
	d.group, d.renewalAt, d.isRenewing = group, allowance.Never, false
	d.demands = slices.Grow(d.demands[:0], len(book.Rows))[:len(book.Rows)]
}

func (d *limitDivision) run(book *allowance.Book, addGrant func(units.SiteIndex, allowance.Grant)) {
	d.divider.Divide(book, d.group, d.now, d.demands, d.intervals, addGrant)
}

// getPacedTime returns the time in which the grants of siteCount sites go out.
func (d *limitDivision) getPacedTime(siteCount int) time.Duration {
	return cmp.Or(d.pausePerSite, limitPausePerSite) * time.Duration(siteCount)
}

// getPause returns the least time between two divisions of the group.
func (d *limitDivision) getPause() time.Duration { return d.getPacedTime(len(d.group.Positions)) }

// getPacedMoveTime returns what the pacing adds to the time in which an allowance moves. It is 0 up to 16,000 sites.
func (d *limitDivision) getPacedMoveTime() time.Duration {
	return (pausesPerMove * d.getPause()).Round(time.Second)
}

// backgroundDivision divides a large group on a copy of the book, so that no order waits for it. Rounds describe its
// sites in slices, a goroutine divides them, and rounds propose the grants in slices. Those may be outdated, as the grants
// of any entry may. They are saved only as far as the limits then permit (G2).
type backgroundDivision struct {
	// groupIndex is valid for book.Revision. undescribed holds the rest of that group's positions.
	groupIndex   int
	undescribed  []int
	isDescribing bool
	// wasInterrupted is set if a change of the limits has ended the newest description. The next one takes one round.
	wasInterrupted bool

	// The goroutine of start owns division, book and grants until it closes done.
	division limitDivision
	book     allowance.Book
	grants   fleet.SiteValues[allowance.Grant]
	// done is nil once the division has ended. From deadline on, a round waits for it.
	done     chan struct{}
	deadline units.Instant
	// nextSliceAt paces the rest of grants.
	nextSliceAt units.Instant
	// isPauseShort is set if the newest division with grants has shortened its pause. The next one then does not.
	isPauseShort bool
	// roundAt is the time of the newest round, and roundInterval the time since the one before.
	roundAt       units.Instant
	roundInterval time.Duration
}

// scaleSlice returns the size of a slice of partCount parts, for the present interval of the rounds.
func (l *leader) scaleSlice(partCount, maxFactor int) int {
	pacedTime := limitPausePerSite * time.Duration(grantedPartCount*defaultScanLimits.SiteCount)
	return partCount * l.getPartSize() * min(1+int(l.limits.background.roundInterval/pacedTime), maxFactor)
}

func (b *backgroundDivision) isRunning() bool {
	return b.isDescribing || b.done != nil || len(b.grants) > 0
}

// startDescription copies book for the group at groupIndex.
func (b *backgroundDivision) startDescription(book *allowance.Book, groupIndex int) {
	rows := append(b.book.Rows[:0], book.Rows...)
	b.book = *book
	b.book.Rows, b.book.Limits = rows, slices.Clone(book.Limits)
	b.division.reset(book, &book.ListGroups()[groupIndex])
	b.groupIndex, b.undescribed, b.isDescribing = groupIndex, b.division.group.Positions, true
}

// continueDescription describes the next slice of the background division, and starts that after the last one.
func (l *leader) continueDescription(view *View, command *fleet.Command) {
	state, b := &l.limits, &l.limits.background
	sliceSize := l.scaleSlice(describedPartCount, maxDescribedFactor)
	count := min(len(b.undescribed), sliceSize)
	if b.wasInterrupted {
		count = len(b.undescribed)
	}
	l.describeLimitedSites(view, &b.division, b.undescribed[:count], command)
	for _, position := range b.undescribed[:count] {
		b.book.Rows[position] = l.State.Limits.Rows[position]
	}
	// The trades take a pass too, so they follow a full slice in the next round.
	if b.undescribed = b.undescribed[count:]; count == sliceSize && !b.wasInterrupted {
		return
	}
	state.groups[b.groupIndex] = l.finishDescription(view, &b.division, command.Time)
	done := make(chan struct{})
	b.isDescribing, b.wasInterrupted = false, false
	b.done, b.deadline, b.nextSliceAt = done, view.Now.Add(b.division.getPause()), 0
	go func() {
		defer close(done)
		b.division.run(&b.book, b.grants.Add)
		b.sortGrants()
	}()
}

// sortGrants puts the largest changes first, so that the first slices move most of the power. Changes within a factor
// of two keep their order.
func (b *backgroundDivision) sortGrants() {
	if b.division.getPacedTime(len(b.grants)) < minSortedTime {
		return
	}
	var byBitCount [65]fleet.SiteValues[allowance.Grant]
	for _, grant := range b.grants {
		previous, next := b.book.FindRow(grant.Site).Current.GetUsable(b.division.now), grant.Value.Leased
		change := previous.Subtract(next).Max(next.Subtract(previous))
		bitCount := bits.Len64(uint64(max(change[allowance.Discharge], change[allowance.Charge])))
		byBitCount[bitCount] = append(byBitCount[bitCount], grant)
	}
	slices.Reverse(byBitCount[:])
	b.grants = slices.Concat(byBitCount[:]...)
}

// confirmAllowance saves the confirmation of a site between two divisions of its group, if those are seconds apart.
// A description confirms its own sites, and a departure waits for one, because its end indexes all sites.
func (l *leader) confirmAllowance(view *View, site units.SiteIndex, command *fleet.Command) {
	book, b := &l.State.Limits, &l.limits.background
	if len(book.Rows) <= describedPartCount*l.getPartSize() || b.isDescribing || b.wasInterrupted {
		return
	}
	if row := book.FindRow(site); row != nil && len(row.Departures) == 0 && view.confirmsAllowance(row) {
		command.Allowances.Confirmations.Add(site, int64(row.Version.Index))
	}
}

// hasEnded reports whether the goroutine is not running.
func (b *backgroundDivision) hasEnded(now units.Instant) bool {
	if b.done == nil {
		return true
	}
	if now >= b.deadline {
		<-b.done
	}
	select {
	case <-b.done:
		b.done = nil
	default:
	}
	return b.done == nil
}

// proposeGrants adds the next slice of the grants of the background division to command. A burst of envelopes for a whole
// fleet makes sites silent, and the next division would then move every allowance again. So the slices are paced, except
// for a standby call and before a step of a limit.
func (l *leader) proposeGrants(view *View, command *fleet.Command) {
	state, b := &l.limits, &l.limits.background
	b.roundAt, b.roundInterval = view.Now, view.Now.Sub(b.roundAt)
	if !b.hasEnded(view.Now) || len(b.grants) == 0 {
		return
	}
	isPaced := !b.division.isRenewing && l.getActiveCallID() == 0
	isCurrent := b.book.Revision == l.State.Limits.Revision
	if isPaced && isCurrent && view.Now < b.nextSliceAt {
		return
	}
	count, isFirst := min(len(b.grants), l.scaleSlice(grantedPartCount, maxGrantedFactor)), b.nextSliceAt == 0
	command.Allowances.Grants, b.grants = append(command.Allowances.Grants, b.grants[:count]...), b.grants[count:]
	b.nextSliceAt = view.Now.Add(b.division.getPacedTime(count))
	switch {
	case !isCurrent:
		b.grants = nil
	case isPaced && !isFirst: // The sites confirm the last slice before the next division.
		state.groups[b.groupIndex] = b.division.getNextTimes(view)
	}
	if isCurrent && len(b.grants) == 0 {
		if b.isPauseShort = !b.isPauseShort && b.division.divider.IsMoving(); b.isPauseShort {
			timing := &state.groups[b.groupIndex] // The confirmations make it due.
			timing.earliestAt = min(timing.earliestAt, view.Now.Add(b.division.getPause()/movePauseDivisor))
		}
	}
}
