package fleet

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stepRule says what an accepted clock step does to a saved time (R6).
type stepRule int

const (
	// stepShifts is for a time that marks elapsed time, or that a site measures by its own clock.
	stepShifts stepRule = iota
	// stepKeeps is for a date that a user has stated, or that records the past.
	stepKeeps
	// stepDepends is for a time whose rule depends on the state of its trade or on the step's sign, and has its own test.
	stepDepends
)

// stepRules lists the paths of the saved times. One with a final dot stands for all times in that part of the state.
var stepRules = map[stepRule]string{
	stepShifts: `Sites.AnchorTime Sites.RestAnchorTime Sites.Lapse.StepTime Sites.Doubt.Until Sites.ReleasedOfflineEnd
		Sites.InverterSince RecoveredAt Refill. PendingCommitment.OverridesAt Calls.RefillDeadline Limits.Rows.
		Calendar.Time`,
	stepKeeps: `Sites.FormerRegions.Until Sites.RetiredAt Sites.EnvelopeRaise.Until Sites.RecoveredRaise.Until
		Raises.Open.ReadyBy Raises.Open.Until Stops.Open.SavedAt Limits.Limits.Steps. Limits.Limits.SavedAt
		Limits.Limits.LoweredAt
		Rebalance.StartedAt Rebalance.FinishedAt Results. Audit. Alarms. Economics.PastLoads. TelemetryDiscardedUntil
		StoredReachBounds.
		Credentials.TokenExpiresAt Tokens.ExpiresAt Orders.Closed. Schedules.Closed. Awards.Closed. Settlement.
		ClosedMonths.ClosedAt Calendar.RepeatedUntil Calendar.RecentSteps.Time LostPeriods. ReachBounds.Closed.
		CallCheckpoint.ReadAt`,
	stepDepends: `Orders.Open. Calls.Start Calls.End Calls.SuspensionChanges Calls.Run. Calls.EarlierRuns. Calls.Metering.
		Schedules.Open. Schedules.AdvancedTo Schedules.Risks. Awards.Open. Awards.AdvancedTo Signals. SignalHistory.
		SignalsRecordedUntil OpenADR.Progress.Events. Limits.ReviewAt Calendar.NewestStepBack.At ReachBounds.Open.`,
}

func findStepRule(path string) (_ stepRule, exists bool) {
	for rule, patterns := range stepRules {
		for pattern := range strings.FieldsSeq(patterns) {
			if path == pattern || strings.HasSuffix(pattern, ".") && strings.HasPrefix(path, pattern) {
				return rule, true
			}
		}
	}
	return 0, false
}

// hasSavedTime reports whether a value of valueType can hold a UnixMilli.
func hasSavedTime(valueType reflect.Type) bool {
	switch valueType.Kind() {
	case reflect.Struct:
		for field := range valueType.Fields() {
			if field.IsExported() && hasSavedTime(field.Type) {
				return true
			}
		}
	case reflect.Slice, reflect.Array, reflect.Pointer, reflect.Map:
		return hasSavedTime(valueType.Elem())
	default:
	}
	return valueType == reflect.TypeFor[UnixMilli]()
}

// visitSavedTimes calls visit for each saved time in value. It gives each empty list and pointer on the way one element.
func visitSavedTimes(value reflect.Value, path string, visit func(path string, at *UnixMilli)) {
	if !hasSavedTime(value.Type()) {
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.Anonymous {
				visitSavedTimes(fieldValue, path, visit)
			} else if field.IsExported() {
				visitSavedTimes(fieldValue, strings.TrimPrefix(path+"."+field.Name, "."), visit)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Len() == 0 {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		}
		visitSavedTimes(value.Index(0), path, visit)
	case reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		visitSavedTimes(value.Elem(), path, visit)
	case reflect.Map: // The element is a copy, so only stepDepends can hold for it.
		visitSavedTimes(reflect.New(value.Type().Elem()).Elem(), path, visit)
	default:
		visit(path, value.Addr().Interface().(*UnixMilli))
	}
}

func TestEverySavedTimeHasARuleForAClockStep(t *testing.T) {
	const savedTime, step = UnixMilli(1_800_000_000_000), time.Hour
	state := &State{ClusterVersion: SupportedVersion}
	visitSavedTimes(reflect.ValueOf(state), "", func(_ string, at *UnixMilli) { *at = savedTime })
	command := &Command{Time: savedTime.Add(step), ClockSteps: ClockSteps{Accepted: step}}
	(&transaction{State: state, command: command}).advanceCalendar()
	countByRule := map[stepRule]int{}
	visitSavedTimes(reflect.ValueOf(state), "", func(path string, at *UnixMilli) {
		rule, exists := findStepRule(path)
		if !assert.True(t, exists, "stepRules lacks %s; see advanceCalendar", path) {
			return
		}
		countByRule[rule]++
		if expected, isFixed := map[stepRule]UnixMilli{stepShifts: command.Time, stepKeeps: savedTime}[rule]; isFixed {
			assert.Equal(t, expected, *at, path)
		}
	})
	require.Len(t, countByRule, len(stepRules))
}
