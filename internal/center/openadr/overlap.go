package openadr

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
)

// claim is a segment of an event.
type claim struct {
	segment
	source *savedEvent
}

// span is a time range in which one claim prevails.
type span struct {
	start, end fleet.UnixMilli
	selected   *claim
	// shift is the time by which clock steps have moved start and end off the claim.
	shift time.Duration
}

// resolveOverlaps returns disjoint spans in ascending order. The lowest priority number prevails, then the claim that
// compareTies ranks higher, and then the later one in claims. It reorders claims.
func resolveOverlaps(claims []claim, compareTies func(a, b claim) int) (spans []span) {
	slices.SortStableFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(b.source.Priority, a.source.Priority), compareTies(a, b))
	})
	var bounds []fleet.UnixMilli
	for _, current := range claims {
		bounds = append(bounds, current.start, current.end)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	selectedClaims := make([]*claim, len(bounds))
	for index, current := range claims {
		for position, _ := slices.BinarySearch(bounds, current.start); bounds[position] < current.end; position++ {
			selectedClaims[position] = &claims[index]
		}
	}
	for position, selected := range selectedClaims {
		switch {
		case selected == nil:
		case position > 0 && selectedClaims[position-1] == selected:
			spans[len(spans)-1].end = bounds[position+1]
		default:
			spans = append(spans, span{start: bounds[position], end: bounds[position+1], selected: selected})
		}
	}
	return spans
}
