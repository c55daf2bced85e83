package controlplane

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an exhaustive model of one lowering, one node and its site. Time passes in ticks while the node lacks a
// majority or has nothing to apply. See journal/lowering-in-flight.md.

// modelQuorumTimeout is the number of ticks without a majority after which the node is no longer caught up.
const modelQuorumTimeout = 2

// loweringRule decides when the site's floor falls.
type loweringRule int

const (
	lowerAtFirstEntry loweringRule = iota
	// lowerAtSecondEntry needs another entry with evidence, which is proposed after the first was applied.
	lowerAtSecondEntry
	// lowerWhileCaughtUp needs an entry with evidence that the node applies while it is caught up.
	lowerWhileCaughtUp
)

type loweringModel struct {
	// splitAge is 0 without a split, and otherwise 1 plus its ticks. Both ages stop just above their bounds.
	splitAge, outageAge                     int
	hasMajority, isCaughtUp, isEntryPending bool
	isSaved, isLowered                      bool
}

// hasLateFall reports whether next lowers the floor later in a split than a lost majority can go unnoticed.
func (m loweringModel) hasLateFall(next loweringModel) bool {
	return !m.isLowered && next.isLowered && m.splitAge > modelQuorumTimeout
}

func (m loweringModel) listSuccessors(rule loweringRule) (successors []loweringModel) {
	addStep := func(isEnabled bool, change func(*loweringModel)) {
		if next := m; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	addStep(m.splitAge == 0, func(next *loweringModel) { next.splitAge = 1 })
	addStep(m.splitAge > 0, func(next *loweringModel) { next.splitAge = 0 })
	addStep(true, func(next *loweringModel) { next.hasMajority = !m.hasMajority })
	addStep(!m.hasMajority || !m.isEntryPending, func(next *loweringModel) {
		if m.splitAge > 0 {
			next.splitAge = min(m.splitAge+1, modelQuorumTimeout+1)
		}
		if !m.hasMajority {
			next.outageAge = min(m.outageAge+1, modelQuorumTimeout)
			next.isCaughtUp = m.isCaughtUp && next.outageAge < modelQuorumTimeout
		}
	})
	addStep(m.hasMajority && !m.isEntryPending, func(next *loweringModel) { next.isCaughtUp, next.outageAge = true, 0 })
	canGatherEvidence := m.hasMajority && m.isCaughtUp && m.splitAge == 0
	addStep(canGatherEvidence && !m.isEntryPending, func(next *loweringModel) { next.isEntryPending = true })
	// A later term discards the entry, or commits it.
	addStep(m.isEntryPending && m.outageAge > 0, func(next *loweringModel) { next.isEntryPending = false })
	addStep(m.isEntryPending && m.hasMajority, func(next *loweringModel) {
		next.isEntryPending, next.isSaved = false, true
		next.isLowered = m.isLowered || rule == lowerAtFirstEntry || rule == lowerAtSecondEntry && m.isSaved ||
			rule == lowerWhileCaughtUp && m.isCaughtUp
	})
	return successors
}

func listReachableModels(initial loweringModel, rule loweringRule) []loweringModel {
	reached, isReached := []loweringModel{initial}, map[loweringModel]bool{initial: true}
	for position := 0; position < len(reached); position++ {
		for _, next := range reached[position].listSuccessors(rule) {
			if !isReached[next] {
				reached, isReached[next] = append(reached, next), true
			}
		}
	}
	return reached
}

func TestOnlyEvidenceAtACaughtUpNodeKeepsFloorsInASplit(t *testing.T) {
	for rule, expectsLateFall := range []bool{lowerAtFirstEntry: true, lowerAtSecondEntry: true, lowerWhileCaughtUp: false} {
		rule, hasLateFall := loweringRule(rule), false
		reached := listReachableModels(loweringModel{hasMajority: true, isCaughtUp: true}, rule)
		for _, model := range reached {
			for _, next := range model.listSuccessors(rule) {
				hasLateFall = hasLateFall || model.hasLateFall(next)
			}
			canFall := false
			for _, later := range listReachableModels(model, rule) {
				canFall = canFall || later.isLowered
			}
			require.True(t, canFall, "rule %d never lowers the floor after %+v", rule, model)
		}
		t.Logf("rule %d has %d states", rule, len(reached))
		require.Equal(t, expectsLateFall, hasLateFall, "rule %d", rule)
	}
}
