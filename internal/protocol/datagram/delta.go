package datagram

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxVarintCount bounds the size of a body that a delta can describe.
const maxVarintCount = 2048

// appendDelta appends the difference of body from base. Both are sequences of varints, as are the messages without
// strings. The delta alternates a count of equal varints with the difference of one, and ends with a count.
func appendDelta(delta, base, body []byte) []byte {
	previous, next := reader{data: base}, reader{data: body}
	var equalCount uint64
	for len(next.data) > 0 {
		difference := next.readUint() - previous.readUint()
		if difference == 0 {
			equalCount++
			continue
		}
		delta = binary.AppendUvarint(binary.AppendUvarint(delta, equalCount), protowire.EncodeZigZag(int64(difference)))
		equalCount = 0
	}
	return binary.AppendUvarint(delta, equalCount)
}

// applyDelta reverses appendDelta.
func applyDelta(base, delta []byte) (body []byte, isValid bool) {
	previous, changes := reader{data: base}, reader{data: delta}
	body = make([]byte, 0, len(base)+len(delta))
	for remainingCount := uint64(maxVarintCount); ; remainingCount-- {
		equalCount := changes.readUint()
		if changes.hasFailed || equalCount >= remainingCount {
			return nil, false
		}
		remainingCount -= equalCount
		for range equalCount {
			body = binary.AppendUvarint(body, previous.readUint())
		}
		if len(changes.data) == 0 {
			return body, true
		}
		body = binary.AppendUvarint(body, previous.readUint()+uint64(protowire.DecodeZigZag(changes.readUint())))
	}
}
