package round

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// spareDivisor is the ratio of a target to the power that a split finds at idle sites beyond its step. It replaces
	// the sites whose turn has ended.
	spareDivisor = 6
	// busyHeadroom is the element of idleSites for a site that every split must consider.
	busyHeadroom = math.MaxInt32
)

// idleSites holds, by site and direction, the sustained power in watts of each site that rests throughout its timetable
// and can take a part of a pool. It is zero for an unresponsive or avoided site. A split scans these few bytes for
// each site, and reads the inputs of only those that it may move.
type idleSites [][2]int32

func (s *idleSites) update(index units.SiteIndex, input *siteInput) {
	if missingCount := int(index) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make(idleSites, missingCount)...)
	}
	headroom, limits := &(*s)[index], input.Available.ClampRange(input.Sustained)
	switch {
	case !input.isResponsive:
		*headroom = [2]int32{}
	case !input.Pooling.IsEnabled || input.isSlow || input.projection != nil || input.fixedFrom != lease.Never ||
		input.timetable.Initial != 0 || len(input.timetable.Changes) > 0 || limits.Clamp(input.Preferred) != 0:
		*headroom = [2]int32{busyHeadroom, busyHeadroom}
	case input.IsAvoided:
		*headroom = [2]int32{}
	default:
		*headroom = [2]int32{int32(min(limits.Max, busyHeadroom)), int32(min(-limits.Min, busyHeadroom))}
	}
}

// idleDemand is the power that one target needs from idle sites.
type idleDemand struct {
	direction dispatch.Direction
	// A site with more headroom than blockSize may be outside the pool. The step gives a site at most stepBlockSize.
	power, blockSize, stepBlockSize units.Watts
	// powerByRank is what those sites can give, and maxRank the last rank that the target needs.
	powerByRank [rankCount]units.Watts
	maxRank     uint8
}

// selectBusySites is selectSites for the marked zones, without the idle sites that the targets are unlikely to need.
// It returns false, and no valid selection, if plans, sales or calls make every site matter, or if most sites do anyway.
func (l *leader) selectBusySites(position int, at time.Duration, isSelected []bool) bool {
	state, targets := &l.dispatch, l.dispatch.intervals[position].Targets
	// Such a target depends on what each zone can reach, which the sum of its idle sites does not show.
	needsZones := slices.ContainsFunc(targets, func(target dispatch.Target) bool {
		return target.ExcusesInnerShortfall() || target.OnTop != 0 && len(targets) > 1
	})
	if len(state.inputs) < minPooledSiteCount || state.policy.hasPlans || state.policy.hasCall ||
		state.allowances.reservation != nil || needsZones {
		return false
	}
	var members siteSet
	var idleCount, siteCount int
	idleHeadrooms := make([][2]units.Watts, len(state.zones))
	parts := l.listIdleParts(state.listIdleDemands(targets, at, isSelected))
	l.findMaxRanks(parts)
	parallel.RunParts(len(parts), 1, maxWorkerCount, func(index, _ int) { state.selectIdleSites(&parts[index]) })
	for _, part := range parts {
		members.addAll(part.members)
		siteCount, idleCount = siteCount+len(part.sites), idleCount+len(part.sites)-len(part.members)
		idleHeadrooms[part.zone][dispatch.Discharge] += part.idleHeadroom[dispatch.Discharge]
		idleHeadrooms[part.zone][dispatch.Charge] += part.idleHeadroom[dispatch.Charge]
	}
	if idleCount <= siteCount/4 {
		return false
	}
	state.members = slices.AppendSeq(state.members[:0], members.listBelow(len(state.inputs)))
	l.describeMembers(position, at)
	state.appendOtherSites(at)
	for zone, headroom := range idleHeadrooms {
		others := &state.sites[len(state.members)+zone]
		others.IdleHeadroom, others.HidesAvoided = headroom, isSelected[zone] && state.zones[zone].avoidedCount > 0
	}
	state.resizeSetpoints()
	return true
}

// listIdleDemands returns the demand of each marked zone, without its ranks, and nil for the others. The zones of a
// scope share one.
func (s *dispatchState) listIdleDemands(targets []dispatch.Target, at time.Duration, isSelected []bool) []*idleDemand {
	byZone, byTarget := make([]*idleDemand, len(s.zones)), map[*dispatch.Target]*idleDemand{}
	steering := s.listSteeringTargets(targets)
	for zone, target := range steering {
		if !isSelected[zone] {
			continue
		}
		if byTarget[target] == nil {
			byTarget[target] = s.newIdleDemand(targets, steering, target, at)
		}
		byZone[zone] = byTarget[target]
	}
	return byZone
}

// idlePartFactor is the ratio of the size of an idlePart to that of other parts, whose sites cost far more.
const idlePartFactor = 8

// idlePart holds the results of the scans of some sites of one zone.
type idlePart struct {
	zone   int
	demand *idleDemand
	// members are those of sites that the split must consider, and idleHeadroom is the sum of the others.
	sites, members []units.SiteIndex
	idleHeadroom   [2]units.Watts
	powerByRank    [rankCount]units.Watts
}

// listIdleParts takes the result of listIdleDemands.
func (l *leader) listIdleParts(demands []*idleDemand) (parts []idlePart) {
	for zone, demand := range demands {
		if demand != nil {
			for sites := range slices.Chunk(l.dispatch.zones[zone].sites, idlePartFactor*l.getPartSize()) {
				parts = append(parts, idlePart{zone: zone, demand: demand, sites: sites})
			}
		}
	}
	return parts
}

// findMaxRanks completes the demands of parts.
func (l *leader) findMaxRanks(parts []idlePart) {
	idle, pooling := l.dispatch.idle, l.dispatch.rotation.pooling
	parallel.RunParts(len(parts), 1, maxWorkerCount, func(position, _ int) {
		part := &parts[position]
		direction, blockSize, stepBlockSize := part.demand.direction, part.demand.blockSize, part.demand.stepBlockSize
		for _, index := range part.sites {
			headroom := units.Watts(idle[index][direction])
			power := min(headroom, stepBlockSize)
			if headroom > blockSize {
				power = 0
			}
			part.powerByRank[pooling[index].Ranks[direction]] += power
		}
	})
	for position := range parts {
		for rank, power := range &parts[position].powerByRank {
			parts[position].demand.powerByRank[rank] += power
		}
	}
	for position := range parts {
		demand := parts[position].demand
		demand.maxRank = 0
		for sum := demand.powerByRank[0]; sum < demand.power && demand.maxRank < rankCount-1; {
			demand.maxRank++
			sum += demand.powerByRank[demand.maxRank]
		}
	}
}

// selectIdleSites sets members and idleHeadroom of part.
func (s *dispatchState) selectIdleSites(part *idlePart) {
	direction, blockSize, rankEnd := part.demand.direction, part.demand.blockSize, 0
	if part.demand.power > 0 {
		rankEnd = int(part.demand.maxRank) + 1
	}
	var discharge, charge units.Watts
	for _, index := range part.sites {
		headroom := &s.idle[index]
		if needed := units.Watts(headroom[direction]); needed > blockSize ||
			int(s.rotation.pooling[index].Ranks[direction]) < rankEnd && needed > 0 {
			part.members = append(part.members, index)
			continue
		}
		discharge += units.Watts(headroom[dispatch.Discharge])
		charge += units.Watts(headroom[dispatch.Charge])
	}
	part.idleHeadroom = [2]units.Watts{dispatch.Discharge: discharge, dispatch.Charge: charge}
}

// newIdleDemand returns the demand of target, which is nil or an element of targets, without its ranks. steering is
// the result of listSteeringTargets.
func (s *dispatchState) newIdleDemand(
	targets []dispatch.Target,
	steering []*dispatch.Target,
	target *dispatch.Target,
	at time.Duration,
) *idleDemand {
	if target == nil {
		return &idleDemand{blockSize: busyHeadroom - 1}
	}
	power, ratedPower := target.Power, s.sumRatedPower(target.Region)
	power -= dispatch.SumPower(dispatch.ListChildren(targets, target.Region))
	var current units.Watts
	for zone, own := range steering {
		if own == target {
			current += s.zones[zone].timetable.getPower(at)
		}
	}
	needed := power + power/spareDivisor
	step := (needed - units.LimitAmount(current, needed)).Abs()
	return &idleDemand{
		direction: dispatch.GetDirection(power), power: step, stepBlockSize: dispatch.LimitBlockSize(ratedPower, step),
		blockSize: min(dispatch.ComputeBlockSize(ratedPower), busyHeadroom-1),
	}
}
