package allowance

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// SavedLimit is a limit and the change that set it.
type SavedLimit struct {
	Limit
	Actor   string
	SavedAt units.UnixMilli
	Version lease.Version
	Sharing Sharing
	// LoweredAt is zero, or the result of GetLoweredAt of the limit that this one has replaced without lowering it.
	LoweredAt units.UnixMilli
}

// GetLoweredAt returns the time of the newest change that has set or lowered the limit.
func (l *SavedLimit) GetLoweredAt() units.UnixMilli { return cmp.Or(l.LoweredAt, l.SavedAt) }

// Book holds the limits and the allowances. It is zero until the first limit.
type Book struct {
	// Limits ascend by name, and Rows by site.
	Limits []SavedLimit
	Rows   []Row
	// Revision counts the changes of the limits and of their sites.
	Revision uint64
	// ReviewAt is the time at which the deliverable reserve under the limits is computed again.
	ReviewAt units.UnixMilli

	// index is derived by Rebuild. Its slices are replaced, and never modified.
	index index
}

// index relates the limits to the rows. A position is an index of Book.Rows.
type index struct {
	// positions holds one more than the position of each site, or 0. It may lack the last sites.
	positions []int32
	rows      []rowIndex
	// limits is indexed like Book.Limits.
	limits []limitIndex
	groups []Group
	// nextLimits holds the limits of each site with a pending move, after that move.
	nextLimits map[units.SiteIndex][]int
}

type rowIndex struct {
	// limits lists those that contain the site, innermost first.
	limits []int
	// boundingLimits adds those into whose scope the site has a pending move. They bound a raise of its grant too.
	boundingLimits []int
	group          int
	ratedPower     units.Watts
	isRetired      bool
}

type limitIndex struct {
	// positions lists the sites in the limit's scope, and departed those that may have a Departure from it.
	positions, departed []int
	arrivals            arrivals
	// ratedPower is that of the sites that are not retired.
	ratedPower units.Watts
}

// Group holds the limits and the sites inside one outermost limit. No other site shares a limit with them.
type Group struct {
	// limits are innermost first.
	limits    []int
	Positions []int
}

// Member describes a site for Rebuild.
type Member struct {
	ID, Path   string
	RatedPower units.Watts
	// A site that has never had an envelope starts without power.
	IsRetired, MayHoldEnvelope bool
	// IsDisconnected marks a retired site that cannot have any power. It gets no new row.
	IsDisconnected bool
	// NextPath is empty unless the site has a pending move.
	NextPath string
	// FormerPaths lists those whose departure the site has not confirmed. A new row has a Departure from each (G1).
	FormerPaths []string
}

// FindLimit returns the index in Limits of the limit with the given name.
func (b *Book) FindLimit(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(b.Limits, name, func(limit SavedLimit, name string) int {
		return strings.Compare(limit.Name, name)
	})
}

// FindPosition returns the index in Rows of a site's row.
func (b *Book) FindPosition(site units.SiteIndex) (position int, exists bool) {
	if int(site) >= len(b.index.positions) {
		return 0, false
	}
	position = int(b.index.positions[site]) - 1
	return position, position >= 0
}

// FindRow returns nil for a site without an allowance.
func (b *Book) FindRow(site units.SiteIndex) *Row {
	if position, exists := b.FindPosition(site); exists {
		return &b.Rows[position]
	}
	return nil
}

// ListLimits returns the indexes in Limits of those that contain the site at position. Sites with equal results may
// share the slice.
func (b *Book) ListLimits(position int) []int { return b.index.rows[position].limits }

// ListCountingLimits is ListLimits with the limits that the site at position has left, and that still count it.
func (b *Book) ListCountingLimits(position int) []int {
	if len(b.Rows[position].Departures) == 0 {
		return b.ListLimits(position)
	}
	limits := slices.Clone(b.ListLimits(position))
	for limit := range b.index.limits {
		if slices.Contains(b.index.limits[limit].departed, position) {
			limits = append(limits, limit)
		}
	}
	return limits
}

// ListPositions returns the rows of the sites in the scope of the limit at index.
func (b *Book) ListPositions(index int) []int { return b.index.limits[index].positions }

// GetRatedPower returns that of the sites in the scope of the limit at index.
func (b *Book) GetRatedPower(index int) units.Watts { return b.index.limits[index].ratedPower }

// ListGroups returns the sets of sites that can be divided independently.
func (b *Book) ListGroups() []Group { return b.index.groups }

// GetGroupIndex returns the index in ListGroups of the site at position.
func (b *Book) GetGroupIndex(position int) int { return b.index.rows[position].group }

// Rebuild derives the index, gives a row to each site that a limit contains, and removes the rows that nothing counts.
// It must follow each change of a limit's scope, and of the result of describeSite. It returns the sites that have
// gained or lost a row or changed their path, and need an envelope of version.
func (b *Book) Rebuild(
	siteCount int, describeSite func(units.SiteIndex) Member, version lease.Version, now units.UnixMilli,
) (changed []units.SiteIndex) {
	previous := b.Rows
	b.Rows, b.index = nil, index{}
	if len(b.Limits) == 0 && len(previous) == 0 {
		return nil
	}
	finder := newLimitFinder(b.Limits)
	b.index.limits = make([]limitIndex, len(b.Limits))
	for limit, positions := range allocateLists(len(b.Limits)) {
		b.index.limits[limit].positions = positions
	}
	rowCount := min(len(previous)+len(previous)/16+1, siteCount)
	if finder.hasLimit("") {
		rowCount = siteCount
	}
	b.Rows, b.index.rows = make([]Row, 0, rowCount), make([]rowIndex, 0, rowCount)
	b.index.positions = make([]int32, siteCount)
	for site := range units.SiteIndex(siteCount) {
		member := describeSite(site)
		limits, hasRow := finder.listSiteLimits(member.ID, member.Path), len(previous) > 0 && previous[0].Site == site
		if hasRow && previous[0].Path != member.Path {
			previous[0].movePath(member.Path, version, now)
			changed = append(changed, site)
		}
		switch {
		case hasRow && (len(limits) > 0 || finder.countsDeparture(&previous[0])):
			b.addRow(&previous[0], &member, limits, finder)
		case hasRow:
			changed = append(changed, site)
		case !member.IsDisconnected && (len(limits) > 0 || slices.ContainsFunc(member.FormerPaths, finder.hasLimit)):
			row := Row{Site: site, Path: member.Path, Version: version}
			if member.MayHoldEnvelope {
				row.Current = UnlimitedGrant
			}
			for _, path := range member.FormerPaths {
				row.RequireConfirmation(version, now)
				row.Departures = append(row.Departures, Departure{Path: path, Grant: UnlimitedGrant})
			}
			b.addRow(&row, &member, limits, finder)
			changed = append(changed, site)
		}
		if hasRow {
			previous = previous[1:]
		}
		if member.NextPath != "" {
			b.addArrival(site, member, limits, finder)
		}
	}
	if len(b.Rows) == 0 {
		b.Rows = nil
	}
	b.buildGroups()
	return changed
}

// allocateLists yields count empty lists with room for one element each, from one allocation. The limit of a single
// site needs no more.
func allocateLists(count int) iter.Seq2[int, []int] {
	return func(visit func(int, []int) bool) {
		memory := make([]int, count)
		for index := 0; index < count && visit(index, memory[index:index:index+1]); index++ {
		}
	}
}

func (b *Book) addRow(row *Row, member *Member, limits []int, finder *limitFinder) {
	position := len(b.Rows)
	b.Rows = append(b.Rows, *row)
	b.index.rows = append(b.index.rows, rowIndex{
		limits: limits, boundingLimits: limits, ratedPower: member.RatedPower, isRetired: member.IsRetired,
	})
	b.index.positions[row.Site] = int32(position + 1)
	for _, limit := range limits {
		entry := &b.index.limits[limit]
		if entry.positions = append(entry.positions, position); !member.IsRetired {
			entry.ratedPower += member.RatedPower
		}
	}
	for _, departure := range row.Departures {
		for _, limit := range finder.listPathLimits(departure.Path) {
			if entry := &b.index.limits[limit]; !slices.Contains(limits, limit) &&
				!slices.Contains(entry.departed, position) {
				entry.departed = append(entry.departed, position)
			}
		}
	}
}

func (b *Book) buildGroups() {
	// groupByOutermost holds one more than the index of each group. The sites that have left all limits form one group.
	groupByOutermost, depths := make([]int, len(b.Limits)+1), make([]int, len(b.Limits))
	groups, groupCount := make([]Group, len(b.Limits)+1), 0
	for index, list := range allocateLists(len(groups)) {
		groups[index].Positions = list
	}
	for index, list := range allocateLists(len(groups)) {
		groups[index].limits = list
	}
	for position := range b.index.rows {
		row, outermost := &b.index.rows[position], len(b.Limits)
		if len(row.limits) > 0 {
			outermost = row.limits[len(row.limits)-1]
		}
		if groupByOutermost[outermost] == 0 {
			groupCount++
			groupByOutermost[outermost] = groupCount
		}
		row.group = groupByOutermost[outermost] - 1
		group := &groups[row.group]
		group.Positions = append(group.Positions, position)
		for order, limit := range row.limits {
			if depths[limit] == 0 {
				depths[limit], group.limits = len(row.limits)-order, append(group.limits, limit)
			}
		}
	}
	b.index.groups = groups[:groupCount]
	for _, group := range b.index.groups {
		slices.SortStableFunc(group.limits, func(x, y int) int { return cmp.Compare(depths[y], depths[x]) })
	}
}

// ShiftTimes follows a step of the calendar. The limits keep their calendar times.
func (b *Book) ShiftTimes(step time.Duration) {
	for position := range b.Rows {
		b.Rows[position].shiftTimes(step)
	}
	if len(b.Limits) > 0 {
		b.Revision, b.ReviewAt = b.Revision+1, 1
	}
}

// StartEpoch counts every site as unlimited, because a lost entry may have raised or removed its allowance.
// No entry changes that of a retired site. version is the first of the new recovery epoch.
func (b *Book) StartEpoch(version lease.Version) {
	for position := range b.Rows {
		if row := &b.Rows[position]; !b.index.rows[position].isRetired {
			row.Current, row.Previous, row.Version = row.Current.EndLease(), []Grant{UnlimitedGrant}, version
		}
	}
}

// GetMeanPower returns the mean of the limit at index from start up to end, as far as its sites can use it.
func (b *Book) GetMeanPower(index int, start, end units.UnixMilli) (mean Powers) {
	rated, sharing := b.index.limits[index].ratedPower, &b.Limits[index].Sharing
	usable := Powers{rated, rated}
	if sharing.IsSet {
		usable = sharing.Held.Add(sharing.OtherPower).Add(Powers{sharing.RatedPower, sharing.RatedPower})
	}
	lowest := b.Limits[index].GetLowest(start, end).Min(usable)
	for step := range b.Limits[index].ListSteps(start, end) {
		for direction, power := range step.Power {
			above := min(power, usable[direction]) - lowest[direction]
			mean[direction] += scalePower(above, units.Watts(step.End-step.Start), units.Watts(end-start))
		}
	}
	return mean.Add(lowest)
}

// scalePower returns power times available/sum, rounded down, and at most power. It uses only integers.
func scalePower(power, available, sum units.Watts) units.Watts {
	if available >= sum {
		return power
	}
	high, low := bits.Mul64(uint64(power), uint64(available))
	quotient, _ := bits.Div64(high, low, uint64(sum))
	return units.Watts(quotient)
}
