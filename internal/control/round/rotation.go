package round

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// A pool goes to the largest sites first, because that moves the fewest. So that those neither wear nor empty before
// the others, sites take turns, separately in each direction. See journal/pooled-dispatch.md.
const (
	// minPooledSiteCount is the size from which a fleet has pools. Moving every site of a smaller one costs under 1 ms.
	minPooledSiteCount = 256
	// turnDuration is the length of a turn at rated power.
	turnDuration     = 10 * time.Minute
	rotationInterval = time.Minute
	// maxYieldStepCount bounds the power whose turns end in one rotationInterval, in units of Tolerance.GetStep.
	// The slices of one split can move it in such steps, and have some left for other changes.
	maxYieldStepCount = units.Watts(splitDuration/sliceInterval) * 3 / 4
	// The smallest sites, with up to 1/tailDivisor of the fleet's rated power, take a part only if the others do not
	// suffice, or for their urgency. In an unequal fleet they are most of the sites, so their turn would move
	// nearly all.
	tailDivisor = 10
	// A site's sort key consists of a bit for that tail, its count of turns, its size class, and a hash that mixes the
	// regions. An urgency replaces the first two, and precedes them all.
	turnCountBits, sizeClassBits, hashBits = 4, 7, 4
	tailKey                                = 1 << (turnCountBits + sizeClassBits + hashBits)
	maxTurnCount                           = 1<<turnCountBits - 1
	// sizeClassesPerDoubling gives classes to ratings of up to 4 GW.
	sizeClassesPerDoubling = 4
	rankCount              = math.MaxUint8 + 1
)

// rotation holds the order in which sites take the power of a pool. Its slices are indexed by site.
type rotation struct {
	pooling []dispatch.Pooling
	turns   [][2]turns
	nextAt  units.Instant
}

// turns is the work of one site in one direction.
type turns struct {
	// progress is the completed fraction of the present turn.
	progress float32
	// count is the number of completed turns, less an offset that the sites of a scope share.
	count uint8
	// urgency is maxUrgency less the site's slack, or zero.
	urgency uint8
}

// hashSite spreads consecutive indexes evenly over all values.
func hashSite(index int) uint32 {
	const goldenRatio = 0x9e3779b9
	return uint32(index) * goldenRatio
}

// rotateSites ranks the sites when that is due. It reports whether a turn has ended, which needs a new split.
func (l *leader) rotateSites(view *View) (hasEndedTurn bool) {
	s := &l.dispatch
	state, now := &s.rotation, view.Now
	isDue, newCount := now >= state.nextAt, len(s.inputs)-len(state.turns)
	state.turns = append(state.turns, make([][2]turns, newCount)...)
	state.pooling = append(state.pooling, make([]dispatch.Pooling, newCount)...)
	if isDue && state.nextAt != 0 && len(s.inputs) >= minPooledSiteCount {
		scopes := s.listScopeTurns()
		hasEndedTurn = s.advanceTurns(scopes)
		s.updateUrgencies(view, scopes, l.Contacts.CountAvoidedNodes() > 0)
	}
	if isDue {
		state.nextAt = now.Add(rotationInterval)
	}
	if (isDue || newCount > 0) && len(s.inputs) >= minPooledSiteCount {
		l.rankSites()
	}
	return hasEndedTurn
}

// scopeTurns holds the sums of one scope's sites in a rotation.
type scopeTurns struct {
	// yieldLimit is the power that may still yield.
	yieldLimit, blockSize, ratedPower units.Watts
	// weightedCounts sums turns.count times rated power, by direction.
	weightedCounts [2]units.Watts
	scopeEnergy
}

// listScopeTurns returns empty sums by zone. The zones of a scope share one, as do those without a target.
func (s *dispatchState) listScopeTurns() []*scopeTurns {
	byZone, byTarget := make([]*scopeTurns, len(s.zones)), map[*dispatch.Target]*scopeTurns{nil: {}}
	for zone, target := range s.listSteeringTargets(s.intervals[0].Targets) {
		if byTarget[target] == nil {
			byTarget[target] = &scopeTurns{
				yieldLimit: maxYieldStepCount * s.getTolerance(target.Region).GetStep(),
				blockSize:  dispatch.ComputeBlockSize(s.sumRatedPower(target.Region)),
			}
		}
		byZone[zone] = byTarget[target]
	}
	return byZone
}

// advanceTurns counts each site's present departure from its plan as its work in the last rotationInterval.
func (s *dispatchState) advanceTurns(scopes []*scopeTurns) (hasEndedTurn bool) {
	for index := range s.rotation.turns {
		input, siteTurns, pooling := &s.inputs[index], &s.rotation.turns[index], &s.rotation.pooling[index]
		pooling.Yields = [2]bool{}
		if !input.Pooling.IsEnabled {
			continue
		}
		scope, power := scopes[input.zone.index], input.timetable.GetPower(
			s.getNow(),
		)-input.Sustained.Clamp(
			input.Preferred,
		)
		if direction := dispatch.GetDirection(power); power != 0 && scope.blockSize > 0 {
			pooling.Yields[direction] = siteTurns[direction].addWork(power.Abs(), input.ratedPower, scope)
			hasEndedTurn = hasEndedTurn || pooling.Yields[direction]
		}
		scope.ratedPower += input.ratedPower
		for direction := range siteTurns {
			scope.weightedCounts[direction] += input.ratedPower * units.Watts(siteTurns[direction].count)
		}
	}
	// Each mean count stays below 2, so a site that was absent for long catches up for at most two turns.
	for index := range s.rotation.turns {
		scope := scopes[s.inputs[index].zone.index]
		for direction, sum := range scope.weightedCounts {
			count, offset := &s.rotation.turns[index][direction].count, max(sum/max(scope.ratedPower, 1), 1)-1
			*count -= min(*count, uint8(offset))
		}
	}
	return hasEndedTurn
}

// addWork adds one rotationInterval at power, and reports whether that ends the turn. A turn that exceeds the yieldLimit
// of scope continues, and shortens the next one.
func (t *turns) addWork(power, ratedPower units.Watts, scope *scopeTurns) (hasEnded bool) {
	t.progress += float32(power) / float32(max(ratedPower, 1)) / float32(turnDuration/rotationInterval)
	block := min(power, scope.blockSize)
	if t.progress < 1 || block > scope.yieldLimit {
		return false
	}
	scope.yieldLimit -= block
	t.progress, t.count = min(t.progress-1, 1), min(t.count+1, maxTurnCount)
	return true
}

// listSizeKeys returns the sort key of each site without its count of turns. Large sites come first.
func (l *leader) listSizeKeys() []int32 {
	s := &l.dispatch
	const maxClass = 1<<sizeClassBits - 1
	var powerByClass [maxClass + 1]units.Watts
	keys := make([]int32, len(s.inputs))
	powers := make([]units.Watts, len(s.inputs))
	l.runParts(len(s.inputs), func(first, end int) {
		for index := first; index < end; index++ {
			powers[index] = s.inputs[index].ratedPower
			keys[index] = min(int32(sizeClassesPerDoubling*math.Log2(float64(powers[index]+1))), maxClass)
		}
	})
	for index, class := range keys {
		powerByClass[class] += powers[index]
	}
	var tailEnd int32
	for rest := s.sumRatedPower(dispatch.FleetRegion) / tailDivisor; powerByClass[tailEnd] < rest; tailEnd++ {
		rest -= powerByClass[tailEnd]
	}
	for index, class := range keys {
		keys[index] = (maxClass-class)<<hashBits | int32(hashSite(index)>>(32-hashBits))
		if class < tailEnd {
			keys[index] |= tailKey
		}
	}
	return keys
}

// rankSites divides the sites into rankCount groups of equal number, by ascending sort key.
func (l *leader) rankSites() {
	state, sizeKeys, positions := &l.dispatch.rotation, l.listSizeKeys(), make([]int32, 3*tailKey+1)
	for direction := range 2 {
		getKey := func(index int) int32 {
			siteTurns := &state.turns[index][direction]
			if siteTurns.urgency > 0 {
				return int32(maxUrgency-siteTurns.urgency)<<(sizeClassBits+hashBits) | sizeKeys[index]&^tailKey
			}
			return tailKey + (int32(siteTurns.count)<<(sizeClassBits+hashBits) | sizeKeys[index])
		}
		clear(positions)
		for index := range sizeKeys {
			positions[getKey(index)+1]++
		}
		for key := 1; key < len(positions); key++ {
			positions[key] += positions[key-1]
		}
		for index := range sizeKeys {
			state.pooling[index].Ranks[direction] = uint8(int(positions[getKey(index)]) * rankCount / len(sizeKeys))
		}
	}
}

// describePooling adds the ranks of a site to its description.
func (r *rotation) describePooling(index units.SiteIndex, pooling *dispatch.Pooling) {
	pooling.Ranks, pooling.Yields = r.pooling[index].Ranks, r.pooling[index].Yields
}
