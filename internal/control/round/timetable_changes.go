package round

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// defaultMaxTimetableBytes keeps a dispatch round below the 16 MiB of an entry. Only about a million sites exceed it.
const defaultMaxTimetableBytes = 12 << 20

// timetableChanges is the result of one part of saveTimetables.
type timetableChanges struct {
	// command may have only Setpoints, SetpointChanges, Plans and Doubts.
	command fleet.Command
	// steps holds the sum of the changes of present setpoints, by zone.
	steps []units.Watts
	// restated and doubted join the sets of those names in dispatchState, and returned leaves both.
	restated, doubted, returned []units.SiteIndex
}

// estimateByteCount returns about the largest encoded size of the changes.
func (c *timetableChanges) estimateByteCount() int {
	const setpointSize, changeSize, doubtSize, planSize = 6, 12, 12, 24
	byteCount := setpointSize*len(c.command.Setpoints) + doubtSize*len(c.command.Doubts) + planSize*len(c.command.Plans)
	for _, changes := range c.command.SetpointChanges {
		byteCount += changeSize * len(changes.Value)
	}
	return byteCount
}

// countFittingParts returns the number of the first parts that one entry can hold, and at least one.
func (l *leader) countFittingParts(parts []*timetableChanges) int {
	freeBytes := cmp.Or(l.MaxTimetableBytes, defaultMaxTimetableBytes)
	for position, part := range parts {
		if freeBytes -= part.estimateByteCount(); freeBytes < 0 {
			return max(position, 1)
		}
	}
	return len(parts)
}

// saveTimetables adds the plans and timetables of sites to command, if they differ from the saved ones. It returns the
// first sites, whose changes fit. The next round describes the others from their saved timetables, and corrects the rest.
func (l *leader) saveTimetables(
	view *View, sites []units.SiteIndex, hasNewRequest bool, command *fleet.Command,
) (fitting []units.SiteIndex) {
	state := &l.dispatch
	parts := mapParts(l, sites, func(sites []units.SiteIndex) *timetableChanges {
		changes := &timetableChanges{steps: make([]units.Watts, len(state.zones))}
		changes.command.Time = command.Time
		if hasNewRequest {
			changes.command.Setpoints = make(fleet.SiteValues[units.Watts], 0, len(sites))
		}
		for _, index := range sites {
			if state.inputs[index].isResponsive {
				l.saveSetpoints(view, index, changes)
			} else {
				l.saveStatedTimetable(view, index, changes)
			}
		}
		return changes
	})
	parts = parts[:l.countFittingParts(parts)]
	fitting = sites[:min(len(parts)*l.getPartSize(), len(sites))]
	state.changed.addAll(sites[len(fitting):])
	for _, zone := range state.zones {
		zone.step = 0
	}
	setpointCount := 0
	for _, part := range parts {
		setpointCount += len(part.command.Setpoints)
	}
	command.Setpoints = slices.Grow(command.Setpoints, setpointCount)
	for _, part := range parts {
		state.mergeChanges(part, command)
	}
	l.recordReplacedPlans(command)
	if hasNewRequest && len(command.Setpoints) == 0 {
		l.repeatTimetables(command)
	}
	return fitting
}

// saveSetpoints is the part of saveTimetables for one responsive site. It runs concurrently for different sites.
func (l *leader) saveSetpoints(view *View, index units.SiteIndex, changes *timetableChanges) {
	state, command := &l.dispatch, &changes.command
	input, saved := &state.inputs[index], &l.State.Sites[index]
	if state.restated.contains(index) || state.doubted.contains(index) {
		changes.returned = append(changes.returned, index)
	}
	timetable := state.getSetpoints(input)
	if isSuspendedForTarget := l.savePlan(index, command); isSuspendedForTarget {
		timetable = l.limitLaterSteps(index, &timetable)
	}
	timetable.LimitChanges(view.getMaxChangeCount())
	if input.hasLapsed || state.correction.sites.contains(index) || !state.isSaved(&timetable, saved) {
		changes.steps[input.zone.index] += timetable.Initial - saved.GetSetpoint(command.Time)
		addTimetable(index, timetable, command)
		input.hasLapsed = false
	}
}

// saveStatedTimetable is saveSetpoints for an unresponsive site.
func (l *leader) saveStatedTimetable(view *View, index units.SiteIndex, changes *timetableChanges) {
	state, command := &l.dispatch, &changes.command
	if !state.doubted.contains(index) && l.State.SavesDoubts() {
		changes.doubted = append(changes.doubted, index)
		l.saveDoubt(view, index, command)
	}
	l.restatePlan(index, command)
	if state.restated.contains(index) && view.isEnvelopeInFlight(index) {
		return // Restating each late status would make the site alternate between two old setpoints.
	}
	if timetable, isSaved := l.restateTimetable(view, index, command.Time); !isSaved {
		addTimetable(index, timetable, command)
		changes.restated = append(changes.restated, index)
	}
}

// moveValues appends from to values, and empties it.
func moveValues[T any](values, from *fleet.SiteValues[T]) {
	*values, *from = append(*values, *from...), nil
}

func (s *dispatchState) mergeChanges(part *timetableChanges, command *fleet.Command) {
	moveValues(&command.Setpoints, &part.command.Setpoints)
	moveValues(&command.SetpointChanges, &part.command.SetpointChanges)
	moveValues(&command.Plans, &part.command.Plans)
	moveValues(&command.Doubts, &part.command.Doubts)
	if !part.command.IsEmpty() {
		panic("round: a part of saveTimetables has set a field of its command that mergeChanges omits")
	}
	for index, step := range part.steps {
		s.zones[index].step += step
	}
	s.restated.addAll(part.restated)
	s.doubted.addAll(part.doubted)
	for _, index := range part.returned {
		s.restated.remove(index)
		s.doubted.remove(index)
	}
}
