package round

import (
	"slices"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/largeslice"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
)

// ViewCopier builds views that need no lock of the replica. Each one is valid until the next.
type ViewCopier struct {
	// ReadRecords, if set, passes the live statuses under a lock for which no round waits. It is called concurrently.
	ReadRecords func(read func(*contact.Table))
	// revisions holds the Table.Revisions of records.
	records   []contact.StatusRecord
	revisions []uint32
}

// copyPage updates the copies of the sites from first up to end. A site reports once in several views, so most are current.
func (c *ViewCopier) copyPage(read func(func(*View)), first, end int) {
	if c.ReadRecords == nil {
		page := c.records[first:end]
		read(func(live *View) { clear(page[copy(page, live.Records[min(first, len(live.Records)):]):]) })
		return
	}
	c.ReadRecords(func(live *contact.Table) {
		for site := first; site < min(end, len(live.Records)); site++ {
			if c.revisions[site] != live.Revisions[site] {
				c.records[site], c.revisions[site] = live.Records[site], live.Revisions[site]
			}
		}
	})
}

// CopyView returns a view of state, which is the caller's own copy, and of the present statuses.
// read is that of VisitSites.
func (c *ViewCopier) CopyView(read func(func(*View)), state *fleet.State) *View {
	var copied View
	var startedAt units.Instant
	var watermarks contact.Watermarks
	read(func(live *View) { startedAt, watermarks = live.Now, live.Watermarks })
	siteCount := len(state.Sites)
	if addedCount := siteCount - len(c.records); addedCount > 0 {
		c.records = largeslice.Extend(c.records, addedCount)
		c.revisions = append(c.revisions, make([]uint32, addedCount)...)
	}
	copyPart := func(first, end int) {
		for ; first < end; first += supplyPageSize {
			c.copyPage(read, first, min(first+supplyPageSize, end))
		}
	}
	if c.ReadRecords == nil {
		copyPart(0, siteCount)
	} else {
		runViewParts(siteCount, copyPart)
	}
	read(func(live *View) { // The clocks are read last, so that no age is understated (T4).
		copied = *live
		copied.Divergences, copied.leader = slices.Clone(live.Divergences), live.leader.copyFor(state)
	})
	copied.State, copied.Records, copied.memos = state, c.records[:siteCount], new(parallel.Memos)
	copied.Watermarks, copied.copyTime = watermarks, copied.Now.Sub(startedAt)
	return &copied
}

// copyFor returns a leader of state with what allocation and reads need of l, which may be nil. It shares only memory
// that l replaces and never changes.
func (l *leader) copyFor(state *fleet.State) *leader {
	if l == nil {
		return nil
	}
	copied := &leader{
		Engine: &Engine{
			State: state, outages: l.outages, MinProbeInterval: l.MinProbeInterval, evidenceVersion: l.evidenceVersion,
			evidenceEntryTerm: l.evidenceEntryTerm,
		},
		term:             l.term,
		checks:           l.checks,
		allocation:       l.allocation,
		raises:           l.raises,
		waitingIncreases: l.waitingIncreases,
		sales:            salesState{reservation: l.sales.reservation},
		sitePlans:        sitePlanState{bySite: l.sitePlans.bySite},
		callMeters:       callMeters{doubt: l.callMeters.doubt},
	}
	copied.checks.lowerings, copied.checks.isProbeRequested = nil, false
	return copied
}
