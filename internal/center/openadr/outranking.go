package openadr

import (
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/openadrstate"
)

// findOutrankedEvents returns the events that request power only at times at which other events prevail, or did so when
// they ended.
func findOutrankedEvents(events []*savedEvent) map[*savedEvent]bool {
	isOutranked := map[*savedEvent]bool{}
	var claims []claim
	for _, current := range events {
		for _, part := range current.segments[client.OpenADRStandbyCall] {
			if !current.IsDeleted {
				claims = append(claims, claim{segment: part, source: current})
				isOutranked[current] = isOutranked[current] || part.requestsPower()
			}
		}
	}
	for _, current := range resolveOverlaps(claims, compareCallClaims) {
		if source := current.selected.source; current.selected.requestsPower() && source.end > source.OutrankedUntil {
			delete(isOutranked, source)
		}
	}
	return isOutranked
}

// markOutrankedEvents returns a copy of the saved events with OutrankedUntil. Call it before a poll changes them,
// because nothing else shows that a deleted event has prevailed.
func (s *snapshot) markOutrankedEvents() []openadrstate.Event {
	marked := slices.Clone(s.Progress.Events)
	if !s.savesEventHistory {
		return marked
	}
	events := s.parseEvents()
	isOutranked := findOutrankedEvents(events)
	for index, current := range events {
		if isOutranked[current] && current.end <= s.now {
			marked[index].OutrankedUntil = current.end
		}
	}
	return marked
}
