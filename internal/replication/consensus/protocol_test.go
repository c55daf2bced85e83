package consensus

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/replication/replica"
)

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range []replica.Message{
		{Kind: replica.KindRaft, Raft: &raftpb.Message{From: new(uint64(1)), Entries: []*raftpb.Entry{{Data: []byte("value")}}}},
		{Kind: replica.KindFenceResponse, Nonce: 1, Term: 2, Last: replica.Position{Term: 3, Index: 4}, IsRecovering: true},
		{Kind: replica.KindTermResponse, Memberships: []replica.Membership{{Index: 5, Term: 2}, {Index: 6, Promoted: 4}},
			HasWitness: true, Fences: []replica.Fence{{Node: 2, Term: 7}}, VoteFloor: replica.Position{Term: 2, Index: 9}},
	} {
		payload, err := encodeMessage(message)
		require.NoError(f, err)
		message.From = 1
		requireRoundTrip(f, message)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := decodeMessage(1, payload); err == nil {
			requireRoundTrip(t, message)
		}
	})
}

func requireRoundTrip(t testing.TB, expected replica.Message) {
	payload, err := encodeMessage(expected)
	require.NoError(t, err)
	actual, err := decodeMessage(expected.From, payload)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected.Raft, actual.Raft))
	actual.Raft = expected.Raft
	require.Equal(t, expected, actual)
}

func TestDecodeMessageRefusesInvalidPayloads(t *testing.T) {
	payload, err := encodeMessage(replica.Message{Kind: replica.KindRaft, Raft: &raftpb.Message{From: new(uint64(2))}})
	require.NoError(t, err)
	for expected, invalid := range map[string][]byte{
		"message of 3 bytes":         payload[:3],
		"version is 9":               append([]byte{9}, payload[1:]...),
		"kind 9 is unknown":          append([]byte{protocolVersion, 9}, payload[2:]...),
		"from node 1 names sender 2": payload,
	} {
		_, err := decodeMessage(1, invalid)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(uint64(7), []byte("state"), uint(3))
	f.Fuzz(func(t *testing.T, expectedIndex uint64, expectedData []byte, offset uint) {
		contents := encodeCheckpoint(expectedIndex, expectedData)
		index, data, err := decodeCheckpoint(contents)
		require.NoError(t, err)
		require.True(t, index == expectedIndex && bytes.Equal(data, expectedData))
		_, _, err = decodeCheckpoint(contents[:offset%checkpointHeaderSize])
		require.ErrorIs(t, err, errCorruptCheckpoint)
		contents[offset%uint(len(contents))] ^= 1
		_, _, err = decodeCheckpoint(contents)
		require.ErrorIs(t, err, errCorruptCheckpoint)
	})
}

func TestSnapshotWithoutTerminatorIsAnError(t *testing.T) {
	sender, receiver := net.Pipe()
	sendResult := make(chan error)
	go func() {
		sendResult <- useStream(t.Context(), sender, func(s *stream) error { return s.sendValue([]byte("chunk")) })
	}()
	require.Error(t, useStream(t.Context(), receiver, func(s *stream) error {
		data, err := io.ReadAll(&chunkReader{stream: s})
		require.Equal(t, "chunk", string(data))
		return err
	}))
	require.NoError(t, <-sendResult)
}
