package telemetry

import (
	"fmt"
	"slices"
)

// messageKind is the first byte of a message on the ingest channel.
type messageKind byte

const (
	// messageProposal carries a log entry to the leader.
	messageProposal messageKind = iota + 1
	// messageConfirmation carries the ID of a saved batch to its origin.
	messageConfirmation
	// messageLeaderQuery asks a voter for a messageLeaderReply, which only the leader sends.
	messageLeaderQuery
	// messageLeaderReply carries the leader's term.
	messageLeaderReply
)

// message is a message on the ingest channel.
type message struct {
	kind messageKind
	// entry is the body of a messageProposal, and value that of the other kinds.
	entry []byte
	value uint64
	// allowsCompact and batchResult belong to a messageConfirmation. They follow value, where earlier releases ignore
	// them. allowsCompact says that every voter applies compactVersion.
	allowsCompact bool
	batchResult
}

func (m message) encode() []byte {
	if m.kind == messageProposal {
		return slices.Concat([]byte{byte(m.kind)}, m.entry)
	}
	entryVersion := int64(formatVersion)
	if m.allowsCompact {
		entryVersion = compactVersion
	}
	data := appendVarints([]byte{byte(m.kind)}, formatVersion, int64(m.value), entryVersion)
	return appendVarints(data, m.listValues()...)
}

// parseMessage also validates the entry of a proposal, because an invalid entry in the log would stop every voter.
func parseMessage(data []byte) (message, error) {
	if len(data) == 0 || messageKind(data[0]) < messageProposal || messageKind(data[0]) > messageLeaderReply {
		return message{}, fmt.Errorf("%w: unknown message kind 0x%.1x", errMalformed, data)
	}
	kind, body := messageKind(data[0]), data[1:]
	if kind == messageProposal {
		_, err := parseBatch(body)
		return message{kind: kind, entry: body}, err
	}
	values, err := parseVersioned(body, 1)
	if err != nil {
		return message{}, err
	}
	parsed := message{kind: kind, value: uint64(values[0])}
	if len(values) > 1 {
		parsed.allowsCompact, parsed.batchResult = values[1] >= compactVersion, parseBatchResult(values[2:])
	}
	return parsed, nil
}
