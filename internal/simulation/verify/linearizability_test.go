package verify

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// generateRegister returns a linearizable history whose operation i takes effect at time i + overlap + 1,
// and starts and ends at most overlap from then.
func generateRegister(random *rand.Rand, operationCount, overlap, valueCount int) *register {
	g := &register{}
	var value units.WattHours
	for index := range operationCount {
		point := index + overlap + 1
		r := request{
			&history.Request{SentAt: units.Instant(point - random.IntN(overlap))},
			units.Instant(point + random.IntN(overlap)),
		}
		next := units.WattHours(random.IntN(valueCount))
		switch kind := random.IntN(40); {
		case kind < 10:
			r.Outcome, r.Version, value = history.Saved, history.Version{1, uint64(index / 2)}, next
			g.addWrite(r, next)
		case kind < 12:
			r.Outcome = history.Unknown
			g.addWrite(r, next)
			if kind == 10 {
				value = next
			}
		default:
			r.Outcome = history.Answered
			g.addRead(r, &value)
		}
	}
	return g
}

// isLinearizableWithoutPruning is the reference: a plain versioned register that sees every operation.
func isLinearizableWithoutPruning(g *register) bool {
	type modelState struct {
		value   units.WattHours
		version history.Version
	}
	var operations []porcupine.Operation
	for _, operation := range slices.Concat(g.writes, g.reads) {
		if operation.Outcome == history.Unknown {
			operation.repliedAt = endOfTime
		}
		operations = append(
			operations,
			porcupine.Operation{Call: int64(operation.SentAt), Return: int64(operation.repliedAt), Input: operation},
		)
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return modelState{value: g.initial} },
		Step: func(state, input, _ any) (bool, any) {
			current, operation := state.(modelState), input.(access)
			switch operation.Outcome {
			case history.Saved:
				return !operation.Version.Before(current.version), modelState{operation.value, operation.Version}
			case history.Unknown:
				return true, modelState{operation.value, current.version}
			default:
				return operation.value == current.value, current
			}
		},
	}, operations)
}

func TestPruningPreservesTheResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	resultCounts := map[bool]int{}
	for iteration := range 5000 {
		g := generateRegister(random, 14, 1+random.IntN(6), 3+random.IntN(20))
		if len(g.reads) > 0 && len(g.writes) > 0 {
			g.reads[random.IntN(len(g.reads))].value = g.writes[random.IntN(len(g.writes))].value
		}
		expected := isLinearizableWithoutPruning(g)
		actual := porcupine.CheckOperations(registerModel, g.listOperations())
		resultCounts[expected]++
		if expected != actual {
			t.Fatalf("iteration %d: linearizable: expected %t, actual %t", iteration, expected, actual)
		}
	}
	if min(resultCounts[true], resultCounts[false]) < 1000 {
		t.Errorf("expected at least 1000 histories with each result, actual %v", resultCounts)
	}
}

func TestHundredsOfConcurrentRequestsAreDecided(t *testing.T) {
	g := generateRegister(rand.New(rand.NewPCG(2, 2)), 800, 200, 1<<30)
	assertEqual(
		t,
		"result",
		porcupine.Ok,
		porcupine.CheckOperationsTimeout(registerModel, g.listOperations(), searchTimeout),
	)
	g.reads[len(g.reads)-1].value = g.initial
	assertEqual(
		t,
		"result with a stale read",
		porcupine.Illegal,
		porcupine.CheckOperationsTimeout(registerModel, g.listOperations(), searchTimeout),
	)
}
