package verify

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// searchTimeout bounds the search for one register. An inconclusive search is a violation.
const searchTimeout = time.Minute

// registerState is a state of the sequential model, and the input of the write that produces it.
// rank and unreadCount exclude only orders that cannot succeed. Without them, the hundreds of concurrent
// requests of a failover make the search exponential (journal/history-checker.md).
type registerState struct {
	value units.WattHours
	// rank numbers the distinct versions of the saved writes from 1. It is 0 for an unknown write.
	rank int
	// unreadCount is the number of reads that must precede the next write, because no other write has value.
	unreadCount int
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, output any) (bool, any) {
		current, _ := state.(registerState)
		next, isWrite := input.(registerState)
		if !isWrite {
			current.unreadCount = max(0, current.unreadCount-1)
			return output == current.value, current
		}
		next.rank = cmp.Or(next.rank, current.rank)
		return current.unreadCount == 0 && (next.rank == current.rank || next.rank == current.rank+1), next
	},
}

// checkLinearizability checks that one order of the register's requests agrees with real time, with
// the saved versions and with every value read (R3).
func (a *analysis) checkLinearizability(name string, g *register) {
	if len(g.writes)+len(g.reads) == 0 {
		return
	}
	a.report.Checked[SavedAndOrdered] += len(g.writes) + len(g.reads)
	result := porcupine.CheckOperationsTimeout(registerModel, g.listOperations(), searchTimeout)
	if result != porcupine.Ok {
		a.addViolation(
			SavedAndOrdered,
			a.run.SettledAt,
			"the %d writes and %d reads of %s are not linearizable (search result: %s)",
			len(g.writes),
			len(g.reads),
			name,
			result,
		)
	}
}

func (g *register) listOperations() []porcupine.Operation {
	writeCounts := map[units.WattHours]int{g.initial: 1}
	for _, write := range g.writes {
		writeCounts[write.value]++
	}
	readsByValue := map[units.WattHours][]access{}
	for _, read := range g.reads {
		readsByValue[read.value] = append(readsByValue[read.value], read)
	}

	var operations []porcupine.Operation
	unreadCounts := map[units.WattHours]int{}
	for _, value := range slices.Sorted(maps.Keys(readsByValue)) {
		reads := readsByValue[value]
		if writeCounts[value] <= 1 {
			// The value holds during one interval. If that meets these two reads, it meets all of them.
			reads = []access{
				slices.MinFunc(reads, func(x, y access) int { return cmp.Compare(x.repliedAt, y.repliedAt) }),
				slices.MaxFunc(reads, func(x, y access) int { return cmp.Compare(x.SentAt, y.SentAt) }),
			}
			unreadCounts[value] = len(reads)
		}
		for _, read := range reads {
			operations = append(
				operations,
				porcupine.Operation{Call: int64(read.SentAt), Return: int64(read.repliedAt), Output: value},
			)
		}
	}

	addWrite := func(span interval, value units.WattHours, rank int) {
		input := registerState{value, rank, unreadCounts[value]}
		operations = append(
			operations,
			porcupine.Operation{Call: int64(span.start), Return: int64(span.end), Input: input},
		)
	}
	addWrite(interval{}, g.initial, 0)
	saved, rank := g.listSavedWrites(), 0
	for index, write := range saved {
		if index == 0 || write.Version != saved[index-1].Version {
			rank++
		}
		addWrite(write.getInterval(), write.value, rank)
	}
	for _, write := range g.writes {
		// An unknown write that no read returned can always be ordered last.
		if write.Outcome != history.Saved && len(readsByValue[write.value]) > 0 {
			addWrite(interval{write.SentAt, endOfTime}, write.value, 0)
		}
	}
	return operations
}
