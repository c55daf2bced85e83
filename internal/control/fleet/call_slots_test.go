package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillAnnouncedCalls returns a function that places a call, after it has placed the most announced ones.
func fillAnnouncedCalls(t *testing.T, version ClusterVersion) func(delay time.Duration) *Refusal {
	state, now := NewState(), UnixMilli(1_800_000_000_000)
	placeCall := func(delay time.Duration) *Refusal {
		call := &CallRequest{Power: 1000, Duration: time.Minute}
		if delay > 0 {
			call.Start = now.Add(delay)
		}
		request := Request{Change: Change{Key: fmt.Sprint(state.Version.Index), PlaceCall: call}}
		command := &Command{Time: now, ClusterVersion: version, Requests: []Request{request}}
		return state.Apply(state.Version.Index+1, 1, command).Results[0].Refusal
	}
	for range maxOpenCallCount {
		require.Nil(t, placeCall(time.Hour))
	}
	require.NotNil(t, placeCall(time.Hour))
	return placeCall
}

func TestImmediateCallsFitBesideTheMostAnnouncedOnes(t *testing.T) {
	require.NotNil(t, fillAnnouncedCalls(t, 6)(0))
	placeCall := fillAnnouncedCalls(t, 7)
	for range 16 {
		require.Nil(t, placeCall(0))
	}
	require.Contains(t, placeCall(0).Reason, "216 standby calls are open")
}

func TestReleaseForEveryOpenCallCanBeDecoded(t *testing.T) {
	round := CallRound{ID: 1, Spends: true}
	for id := CallID(2); id <= maxOpenCallCount+immediateCallSlotCount; id++ {
		round.JoinedIDs = append(round.JoinedIDs, id)
	}
	encoded, err := (&Command{Kind: KindAllocation, Call: round}).Encode()
	require.NoError(t, err)
	command, err := DecodeCommand(encoded)
	require.NoError(t, err)
	require.Equal(t, round.JoinedIDs, command.Call.JoinedIDs)
}
