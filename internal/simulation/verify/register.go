package verify

import (
	"slices"
	"sort"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// access is a request that wrote or read value.
type access struct {
	request
	value units.WattHours
}

// register is the operator history of one saved value: a client reserve or the commitment.
type register struct {
	initial units.WattHours
	// writes are saved or unknown. An unknown write may take effect at any time after it was sent, or never.
	writes, reads []access
}

func (g *register) addWrite(r request, value units.WattHours) {
	if r.Outcome != history.Refused {
		g.writes = append(g.writes, access{r, value})
	}
}

func (g *register) addRead(r request, value *units.WattHours) {
	if r.Outcome == history.Answered && value != nil {
		g.reads = append(g.reads, access{r, *value})
	}
}

// getRange bounds the values that the register may have during window, without the write of excluded.
func (g *register) getRange(window interval, excluded *history.Request) (lowest, highest units.WattHours) {
	newest := access{request{Request: &history.Request{}}, g.initial}
	for _, write := range g.writes {
		if write.Outcome == history.Saved && write.repliedAt < window.start && write.SentAt >= newest.SentAt {
			newest = write
		}
	}
	lowest, highest = newest.value, newest.value
	for _, write := range g.writes {
		isOverwritten := write.Outcome == history.Saved && write.repliedAt < newest.SentAt
		if write.Request != excluded && write.SentAt <= window.end && !isOverwritten {
			lowest, highest = min(lowest, write.value), max(highest, write.value)
		}
	}
	return lowest, highest
}

// listSavedWrites returns the saved writes by version.
func (g *register) listSavedWrites() []access {
	saved := slices.DeleteFunc(
		slices.Clone(g.writes),
		func(write access) bool { return write.Outcome != history.Saved },
	)
	slices.SortStableFunc(saved, func(x, y access) int { return slices.Compare(x.Version[:], y.Version[:]) })
	return saved
}

// allowsValue reports whether the state at version, observed at t, may hold value. saved is the result
// of listSavedWrites. Writes of one version share a log entry, and any of them may be the last.
func (g *register) allowsValue(saved []access, version history.Version, t units.Instant, value units.WattHours) bool {
	count := sort.Search(len(saved), func(index int) bool { return version.Before(saved[index].Version) })
	if count == 0 && value == g.initial {
		return true
	}
	for index := count - 1; index >= 0 && saved[index].Version == saved[count-1].Version; index-- {
		if saved[index].value == value {
			return true
		}
	}
	return slices.ContainsFunc(g.writes, func(write access) bool {
		return write.Outcome != history.Saved && write.SentAt <= t && write.value == value
	})
}
