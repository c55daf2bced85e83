package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func newSignalChange(key string, power units.Watts, source string, sequence uint64) Change {
	value := &SignalValue{Power: power, Timeout: 30 * time.Second, Source: source, Sequence: sequence}
	return Change{Key: key, Actor: "desk", SetSignal: value}
}

func TestRepeatedSignalKeyReturnsTheFirstResultFromVersion4(t *testing.T) {
	runAcrossVersion4(t, func(s tradingState) {
		first := s.applyChange(1, newSignalChange("first", 600, "", 0))
		s.applyChange(2, newSignalChange("second", -300, "", 0))
		reused := s.applyChange(3, newSignalChange("second", 1, "", 0))
		require.Equal(s.t, s.DeduplicatesSignals(), reused.Refusal != nil)
		s.State = s.Clone()
		repeated := s.applyChange(4, newSignalChange("first", 600, "", 0))
		require.Equal(s.t, s.DeduplicatesSignals(), repeated.Version == first.Version)
		require.Equal(s.t, s.DeduplicatesSignals(), s.Signals[0].Power == -300)
	})
}

func TestSignalResultsEvictOnlyEachOther(t *testing.T) {
	var log ResultLog
	log.add(&Result{Key: "0", Actor: "alice"})
	for index := range maxSignalResultCount + 1 {
		log.addSignalResult(&Result{Key: fmt.Sprint(index), Actor: "desk"})
	}
	require.NotNil(t, log.FindForActor("alice", "0"))
	require.Nil(t, log.FindForActor("desk", "0"))
	require.NotNil(t, log.FindForActor("desk", "1"))
}

func TestDelayedValueOfAReplacedSourceIsDroppedFromVersion4(t *testing.T) {
	runAcrossVersion4(t, func(s tradingState) {
		s.applyChange(1, newSignalChange("", 1, "primary", 5))
		s.applyChange(2, newSignalChange("", 2, "operator", 1))
		s.applyChange(3, newSignalChange("", 3, "primary", 4))
		require.Equal(s.t, s.DeduplicatesSignals(), s.Signals[0].Power == 2)
		s.applyChange(62, newSignalChange("", 4, "primary", 4)) // The source has restarted its sequence.
		require.EqualValues(s.t, 4, s.Signals[0].Power)
	})
}

func TestFingerprintIdentifiesARepetitionWithOtherValues(t *testing.T) {
	s := tradingState{NewState(), t}
	newOrder := func(fingerprint uint64, start UnixMilli) Change {
		return Change{Key: "trade", Fingerprint: fingerprint, PlaceOrder: &OrderRequest{Power: 1, Start: start}}
	}
	first, repetition := s.applyChange(1, newOrder(7, 60_000)), newOrder(7, 61_000)
	repeated := s.applyChange(2, repetition)
	require.Equal(t, first.Version, repeated.Version)
	digest, err := repetition.ComputeDigest()
	require.NoError(t, err)
	require.Equal(t, digest, repeated.Digest)
	require.Equal(t, first, s.applyChange(3, newOrder(0, 60_000)))
	require.NotNil(t, s.applyChange(3, newOrder(8, 61_000)).Refusal)
	require.NotNil(t, s.applyChange(3, newOrder(0, 61_000)).Refusal)
	require.Len(t, s.Orders.Open, 1)
}

func TestDelayedOrderWithAStartHasItsUndelayedEffectFromVersion4(t *testing.T) {
	for _, test := range []struct {
		olderStart, newerStart UnixMilli
		expectedPower          units.Watts
	}{{1000, 0, 2}, {9000, 9000, 2}, {2500, 0, 1}, {9000, 0, 1}} {
		runAcrossVersion4(t, func(s tradingState) {
			s.applyChange(
				2,
				Change{PlaceOrder: &OrderRequest{Power: 2, Start: test.newerStart, Source: "a", Sequence: 2}},
			)
			s.applyChange(
				3,
				Change{PlaceOrder: &OrderRequest{Power: 1, Start: test.olderStart, Source: "a", Sequence: 1}},
			)
			s.applyRequests(10)
			expected := test.expectedPower
			if !s.SupersedesDelayedOrders() {
				expected = 1
			}
			require.Equal(s.t, expected, s.Orders.Open[0].Power, "%+v", test)
		})
	}
}
