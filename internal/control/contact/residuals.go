package contact

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"
)

const (
	// maskBitCount is the number of residuals that one mask byte covers. Its top bit says that another follows.
	maskBitCount = 7
	maskHasMore  = 1 << maskBitCount
	// maxResidualCount exceeds the values of a record with two full timetables.
	maxResidualCount = 512
)

var errMalformedChunk = errors.New("the chunk is truncated or has an invalid value")

// residuals holds the differences between the values of one record and their predictions. It is encoded as a bit mask
// of those that are not zero, followed by those, so a correct prediction costs one bit at most.
type residuals struct {
	values     []int64
	isDecoding bool
	// next is the index of the next value to decode.
	next int
}

// codeResidual appends residual, or returns the next decoded one.
func (r *residuals) codeResidual(residual int64) int64 {
	if !r.isDecoding {
		r.values = append(r.values, residual)
		return residual
	}
	if r.next >= len(r.values) {
		return 0
	}
	r.next++
	return r.values[r.next-1]
}

// codeValue codes field exactly. Differences wrap around, so no value overflows.
func codeValue[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](r *residuals, field *T, prediction T) {
	*field = prediction + T(r.codeResidual(int64(*field-prediction)))
}

// codeTime codes a field in nanoseconds, and rounds it down to a millisecond when it encodes too.
func codeTime[T ~int64](r *residuals, field *T, prediction T) {
	milliseconds := floorToMilliseconds(*field)
	codeValue(r, &milliseconds, floorToMilliseconds(prediction))
	*field = T(milliseconds * int64(time.Millisecond))
}

func floorToMilliseconds[T ~int64](nanoseconds T) int64 {
	milliseconds := int64(nanoseconds) / int64(time.Millisecond)
	if int64(nanoseconds)%int64(time.Millisecond) < 0 {
		milliseconds--
	}
	return milliseconds
}

// appendTo appends the encoding of the values, and removes them.
func (r *residuals) appendTo(data []byte) []byte {
	values := r.values
	for len(values) > 0 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	for start := 0; start == 0 || start < len(values); start += maskBitCount {
		var mask byte
		for bit, value := range values[start:min(start+maskBitCount, len(values))] {
			if value != 0 {
				mask |= 1 << bit
			}
		}
		if start+maskBitCount < len(values) {
			mask |= maskHasMore
		}
		data = append(data, mask)
	}
	for _, value := range values {
		if value != 0 {
			data = binary.AppendVarint(data, value)
		}
	}
	r.values = r.values[:0]
	return data
}

// CountRecords returns the number of records in a valid chunk, in a twentieth of the time that decoding them takes.
func CountRecords(chunk []byte) (count int) {
	for offset := 0; offset < len(chunk) && count < maxChunkRecordCount; count++ {
		valueCount := 0
		for hasMore := true; hasMore && offset < len(chunk); offset++ {
			valueCount += bits.OnesCount8(chunk[offset] &^ maskHasMore)
			hasMore = chunk[offset]&maskHasMore != 0
		}
		for ; valueCount > 0 && offset < len(chunk); offset++ {
			valueCount -= int(^chunk[offset] >> 7) // The last byte of a varint has no top bit.
		}
	}
	return count
}

// readFrom replaces the values with those at the start of data, and returns the rest of data.
func (r *residuals) readFrom(data []byte) ([]byte, error) {
	maskCount := 1 + slices.IndexFunc(data, func(mask byte) bool { return mask&maskHasMore == 0 })
	if maskCount == 0 || maskCount*maskBitCount > maxResidualCount {
		return nil, errMalformedChunk
	}
	masks, data := data[:maskCount], data[maskCount:]
	r.values, r.next = r.values[:0], 0
	for _, mask := range masks {
		for bit := range maskBitCount {
			var value int64
			if mask&(1<<bit) != 0 {
				var size int
				value, size = binary.Varint(data)
				if size <= 0 {
					return nil, errMalformedChunk
				}
				data = data[size:]
			}
			r.values = append(r.values, value)
		}
	}
	return data, nil
}
