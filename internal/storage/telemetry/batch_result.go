package telemetry

import "slices"

// Completion receives the result of a submission, and must not block. A nil err means that the readings are saved.
// If the last one was saved before, savedUntil can be a later sequence number up to which its boot is saved without a
// gap. It is otherwise 0.
type Completion func(savedUntil uint64, err error)

// batchResult describes the submissions of an applied batch, in ascending order.
type batchResult struct {
	// unmatched lists the submissions that were not saved because the voters lack their base.
	unmatched []int64
	savedRuns []savedRun
}

// savedRun holds the argument savedUntil of one submission's Completion.
type savedRun struct{ submissionIndex, savedUntil int64 }

// updateSavedRun takes each reading of a backlog once it is in runs.
func (r *batchResult) updateSavedRun(submissionIndex int, reading *Reading, isNew bool, runs runList) {
	if last := len(r.savedRuns) - 1; last >= 0 && r.savedRuns[last].submissionIndex == int64(submissionIndex) {
		r.savedRuns = r.savedRuns[:last]
	}
	if isNew {
		return
	}
	index := slices.IndexFunc(runs, func(saved run) bool { return saved.contains(reading.BootID, reading.Sequence) })
	if index >= 0 && int64(runs[index].last) > 0 && runs[index].last > reading.Sequence {
		r.savedRuns = append(r.savedRuns, savedRun{int64(submissionIndex), int64(runs[index].last)})
	}
}

// listValues writes each savedRun as two complements. Earlier releases ignore negative values.
func (r *batchResult) listValues() []int64 {
	values := slices.Clone(r.unmatched)
	for _, saved := range r.savedRuns {
		values = append(values, ^saved.submissionIndex, ^saved.savedUntil)
	}
	return values
}

func parseBatchResult(values []int64) (result batchResult) {
	for ; len(values) > 0 && values[0] >= 0; values = values[1:] {
		result.unmatched = append(result.unmatched, values[0])
	}
	for ; len(values) > 1; values = values[2:] {
		result.savedRuns = append(result.savedRuns, savedRun{^values[0], ^values[1]})
	}
	return result
}
