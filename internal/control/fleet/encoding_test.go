package fleet

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func newFullCommand() *Command {
	command := &Command{
		Kind:               KindDispatch,
		Time:               5,
		EvidenceTerm:       1,
		RebalanceIndex:     2,
		Goals:              []units.WattHours{7, 8},
		IssuesAllEnvelopes: true,
		RegionPower:        []units.Watts{-3},
	}
	command.Requests = []Request{
		{
			Change: Change{
				Key: "add",
				AddSites: []SiteDefinition{
					{ID: "a", Region: "r", Capacity: 900},
					{ID: "b", Region: "r", Capacity: 900},
				},
			},
		},
		{Change: Change{Key: "order", PlaceOrder: &OrderRequest{Power: 40}}},
		{Change: Change{Key: "rebalance", Rebalance: &RebalanceStart{}}, Evidence: &Evidence{Term: 1}},
		{Change: Change{Key: "refused", RetireSite: "missing"}},
	}
	command.Renewals.Add(1, lease.Anchor{BootID: 9, Sequence: 3})
	command.Renewals.Add(0, lease.Anchor{BootID: 8, Sequence: 2})
	command.Expiries.Add(0, lease.Anchor{BootID: 8, Sequence: 2})
	command.Acknowledgements.Add(
		1,
		escrow.Acknowledgement{Version: lease.Version{Epoch: 1, Index: 2}, Sequence: 4, Held: 6},
	)
	command.Shares.Add(1, 8)
	command.Setpoints.Add(1, -40)
	return command
}

func assertRoundTrip(t *testing.T, expected *Command) {
	t.Helper()
	data, err := expected.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := DecodeCommand(data); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
}

func TestCommandRoundTrip(t *testing.T) { assertRoundTrip(t, newFullCommand()) }

func newCompactCommand() *Command {
	command := newFullCommand()
	command.IsCompact = true
	for _, site := range []units.SiteIndex{2, 3, 4, 9, 10, 7} {
		command.Renewals.Add(site, lease.Anchor{BootID: SameBoot, Sequence: uint64(site) << 20})
		command.AnchorTimes.Add(site, UnixMilli(site))
		command.Setpoints.Add(site, units.Watts(site)-5)
		command.Lapses.Add(site, LapseKind(site/4))
		command.SetpointChanges.Add(site, []lease.PowerChange{{Offset: 70, Power: -1}, {Offset: 80, Power: 1}}[site%2:])
		command.Acknowledgements.Add(site, escrow.Acknowledgement{Version: lease.Version{Index: uint64(site % 3)}})
	}
	return command
}

func TestCompactCommandRoundTrip(t *testing.T) { assertRoundTrip(t, newCompactCommand()) }

func TestRenewalInTheSameBootKeepsTheSavedBoot(t *testing.T) {
	state := NewState()
	state.Apply(1, 1, &Command{ClusterVersion: SupportedVersion, Requests: newFullCommand().Requests[:1]})
	for index, anchor := range []lease.Anchor{{BootID: 9, Sequence: 3}, {BootID: SameBoot, Sequence: 4}} {
		effect := state.Apply(
			uint64(index+2),
			1,
			&Command{Renewals: SiteValues[lease.Anchor]{{Site: 1, Value: anchor}}},
		)
		require.Len(t, effect.Renewed, 1)
	}
	envelope, _ := state.GetEnvelope(1, 1)
	require.Equal(t, lease.Anchor{BootID: 9, Sequence: 4}, envelope.Anchor)
}

func TestSnapshotRestoresStateAndIdempotency(t *testing.T) {
	expected := NewState()
	expected.Apply(1, 1, &Command{Requests: newFullCommand().Requests[:1]})
	expected.Apply(2, 1, newFullCommand())
	var buffer bytes.Buffer
	if err := expected.WriteSnapshot(&buffer); err != nil {
		t.Fatal(err)
	}
	actual, err := ReadSnapshot(&buffer)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
	results := actual.Apply(3, 1, &Command{Requests: []Request{
		{Change: Change{Key: "order", PlaceOrder: &OrderRequest{Power: 40}}},
		{Change: Change{Key: "order", PlaceOrder: &OrderRequest{Power: 41}}},
	}}).Results
	if results[0].Version.Index != 2 || results[1].Refusal.Code != RefusedConflict || actual.Orders.LastID != 1 {
		t.Fatalf("a repeated key gave %+v and a reused key %+v", results[0], results[1])
	}
}

func FuzzDecodeCommand(f *testing.F) {
	for _, command := range []*Command{newFullCommand(), newCompactCommand()} {
		seed, _ := command.Encode()
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if command, err := DecodeCommand(data); err == nil {
			command.IsFormat1, command.isTermStart = false, false
			command.Requests = nil // JSON does not distinguish empty from absent lists.
			assertRoundTrip(t, command)
		}
	})
}

// The leader matches a result to its waiting request by the digest.
func TestDigestOfInvalidUTF8SurvivesTheLog(t *testing.T) {
	for _, text := range []string{"caf\xe9", "caf\ufffd", `caf\ufffd`} {
		change := Change{Key: "key", RetireSite: text}
		expected, err := change.ComputeDigest()
		require.NoError(t, err)
		entry, err := (&Command{Requests: []Request{{Change: change}}}).Encode()
		require.NoError(t, err)
		command, err := DecodeCommand(entry)
		require.NoError(t, err)
		require.Equal(t, expected, NewState().Apply(1, 1, command).Results[0].Digest, "text %+q", text)
	}
}
