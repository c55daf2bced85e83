package datagram

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"zephra.example/zephra/internal/protocol/codec"
)

// maxVarintCount bounds the size of a body that a delta can describe.
const maxVarintCount = 2048

// bodySet holds one body for each of the few message types that a channel has carried.
type bodySet []typedBody

type typedBody struct {
	messageType byte
	body        []byte
}

// getBody returns the body of messageType, which is empty at first. The pointer is valid until the next call.
func (s *bodySet) getBody(messageType byte) *[]byte {
	index := slices.IndexFunc(*s, func(entry typedBody) bool { return entry.messageType == messageType })
	if index < 0 {
		index, *s = len(*s), append(*s, typedBody{messageType: messageType})
	}
	return &(*s)[index].body
}

// wordSize is the number of bytes that findVarintEnds examines at once.
const wordSize = 8

// findVarintEnds returns the number of varints that end in the first byteCount bytes of word, which is little-endian,
// and the position after the last of them.
func findVarintEnds(word uint64, byteCount int) (count uint64, end int) {
	ends := ^word & 0x8080808080808080 & (1<<(8*byteCount) - 1)
	return uint64(bits.OnesCount64(ends)), bits.Len64(ends) / 8
}

// appendDelta appends the difference of body from base. Both are sequences of varints, as are the messages without
// strings. The delta alternates a count of equal varints with the difference of one, and ends with a count.
func appendDelta(delta, base, body []byte) []byte {
	var equalCount uint64
	for len(body) > 0 {
		if len(base) >= wordSize && len(body) >= wordSize { // Most varints are unchanged.
			word := binary.LittleEndian.Uint64(body)
			equalSize := bits.TrailingZeros64(word^binary.LittleEndian.Uint64(base)) / 8
			if count, end := findVarintEnds(word, equalSize); count > 0 {
				base, body, equalCount = base[end:], body[end:], equalCount+count
				continue
			}
		}
		var previous, next uint64
		previous, base = cutVarint(base)
		next, body = cutVarint(body)
		if next == previous {
			equalCount++
			continue
		}
		delta = binary.AppendUvarint(delta, equalCount)
		delta = binary.AppendUvarint(delta, protowire.EncodeZigZag(int64(next-previous)))
		equalCount = 0
	}
	return binary.AppendUvarint(delta, equalCount)
}

// applyDelta reverses appendDelta, and appends the result to body.
func applyDelta(body, base, delta []byte) (_ []byte, isValid bool) {
	changes := codec.Reader{Data: delta}
	for remainingCount := uint64(maxVarintCount); ; remainingCount-- {
		equalCount := changes.ReadUint()
		if changes.HasFailed || equalCount >= remainingCount {
			return nil, false
		}
		remainingCount -= equalCount
		body, base = copyVarints(body, base, equalCount)
		if len(changes.Data) == 0 {
			return body, true
		}
		var previous uint64
		previous, base = cutVarint(base)
		body = binary.AppendUvarint(body, previous+uint64(changes.ReadInt()))
	}
}

// copyVarints appends the first count varints of source to body, and zeros for those that source lacks.
func copyVarints(body, source []byte, count uint64) (_, rest []byte) {
	end := 0
	for len(source)-end >= wordSize {
		wordCount, size := findVarintEnds(binary.LittleEndian.Uint64(source[end:]), wordSize)
		if wordCount == 0 || wordCount > count {
			break
		}
		end, count = end+size, count-wordCount
	}
	for index := end; count > 0 && index < len(source); index++ {
		if source[index] < 0x80 {
			end, count = index+1, count-1
		}
	}
	body = append(body, source[:end]...)
	if count > 0 {
		return append(body, make([]byte, count)...), nil
	}
	return body, source[end:]
}

// cutVarint returns the first varint of data and the rest, or zero values. Unlike a reader, it stores no pointer,
// which is slow during a garbage collection.
func cutVarint(data []byte) (value uint64, rest []byte) {
	for index, part := range data {
		value |= uint64(part&0x7f) << (7 * uint(index))
		if part < 0x80 {
			return value, data[index+1:]
		}
	}
	return 0, nil
}
