package consensus

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// protocolVersion covers both messages and streams.
const protocolVersion = 1

// messageHeader starts every message, big-endian. In KindRaft, Raft's protocol buffer follows;
// in the other kinds, a list of encodedMembership as JSON.
type messageHeader struct {
	Version      uint8
	Kind         replica.Kind
	IsRecovering bool
	Nonce, Term  uint64
	Last         replica.Position
}

// encodedMembership is an element of Message.Memberships. The first also holds the fields that messageHeader lacks,
// where a release without them ignores them.
type encodedMembership struct {
	replica.Membership
	HasWitness    bool             `json:"has_witness,omitempty"`
	Fences        []replica.Fence  `json:"fences,omitempty"`
	AwaitedVoters []units.NodeID   `json:"awaited_voters,omitempty"`
	MissingVoters []units.NodeID   `json:"missing_voters,omitempty"`
	VoteFloor     replica.Position `json:"vote_floor,omitzero"`
}

func encodeMessage(message replica.Message) ([]byte, error) {
	payload, err := binary.Append(nil, binary.BigEndian,
		messageHeader{protocolVersion, message.Kind, message.IsRecovering, message.Nonce, message.Term, message.Last})
	if err != nil {
		return nil, err
	}
	if len(message.Memberships) > 0 {
		encoded := make([]encodedMembership, len(message.Memberships))
		for index, membership := range message.Memberships {
			encoded[index].Membership = membership
		}
		encoded[0].HasWitness, encoded[0].Fences = message.HasWitness, message.Fences
		encoded[0].AwaitedVoters, encoded[0].MissingVoters = message.AwaitedVoters, message.MissingVoters
		encoded[0].VoteFloor = message.VoteFloor
		memberships, err := json.Marshal(encoded)
		return append(payload, memberships...), err
	}
	return proto.MarshalOptions{}.MarshalAppend(payload, message.Raft)
}

// decodeMessage decodes a payload from the authenticated node from. It does not retain payload.
func decodeMessage(from units.NodeID, payload []byte) (replica.Message, error) {
	var header messageHeader
	headerSize, err := binary.Decode(payload, binary.BigEndian, &header)
	message := replica.Message{From: from, Kind: header.Kind, IsRecovering: header.IsRecovering,
		Nonce: header.Nonce, Term: header.Term, Last: header.Last}
	if err != nil {
		return message, fmt.Errorf("message of %d bytes: %w", len(payload), err)
	}
	if err := checkProtocolVersion(header.Version); err != nil {
		return message, err
	}
	if header.Kind < replica.KindRaft || header.Kind > replica.KindFenceResponse {
		return message, fmt.Errorf("message kind %d is unknown", header.Kind)
	}
	if header.Kind == replica.KindRaft {
		message.Raft = &raftpb.Message{}
		err = proto.Unmarshal(payload[headerSize:], message.Raft)
		if err == nil && message.Raft.GetFrom() != uint64(from) {
			err = fmt.Errorf("message from node %d names sender %d", from, message.Raft.GetFrom())
		}
	} else if len(payload) > headerSize {
		var encoded []encodedMembership
		err = json.Unmarshal(payload[headerSize:], &encoded)
		for index, element := range encoded {
			message.Memberships = append(message.Memberships, element.Membership)
			if index == 0 {
				message.HasWitness, message.Fences = element.HasWitness, append(message.Fences, element.Fences...)
				message.AwaitedVoters = append(message.AwaitedVoters, element.AwaitedVoters...)
				message.MissingVoters = append(message.MissingVoters, element.MissingVoters...)
				message.VoteFloor = element.VoteFloor
			}
		}
	}
	return message, err
}

func checkProtocolVersion(version uint8) error {
	if version != protocolVersion {
		return fmt.Errorf("replication protocol version is %d, expected %d", version, protocolVersion)
	}
	return nil
}

// streamRequest is the first value of a stream.
type streamRequest struct {
	Version uint8
	// SnapshotMessage is the encoded message that a snapshot follows.
	SnapshotMessage []byte
}

// stream exchanges gob values with an authenticated node. Each value must pass within timeout.
type stream struct {
	connection net.Conn
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	timeout    time.Duration
}

// useStream runs exchange, and closes connection when it returns or ctx ends.
func useStream(ctx context.Context, connection net.Conn, exchange func(*stream) error) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	return exchange(&stream{connection, gob.NewEncoder(connection), gob.NewDecoder(connection), snapshotTimeout})
}

func (s *stream) sendValue(value any) error {
	if err := s.connection.SetWriteDeadline(time.Now().Add(s.timeout)); err != nil {
		return err
	}
	return s.encoder.Encode(value)
}

func (s *stream) receiveValue(value any) error {
	if err := s.connection.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return err
	}
	return s.decoder.Decode(value)
}
