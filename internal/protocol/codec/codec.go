// Package codec is a compact binary encoding in which one function describes a layout for both
// encoding and decoding. Integers are varints; strings and slices have a length prefix.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed data")

// Codec encodes to or decodes from a buffer. After the first error, decoding changes nothing.
type Codec struct {
	buffer     []byte
	isDecoding bool
	err        error
}

// Append appends the encoding of layout to buffer.
func Append(buffer []byte, layout func(*Codec)) []byte {
	c := Codec{buffer: buffer}
	layout(&c)
	return c.buffer
}

// Decode fills the fields of layout from data, which it must consume exactly.
func Decode(data []byte, layout func(*Codec)) error {
	c := Codec{buffer: data, isDecoding: true}
	if layout(&c); len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports the direction.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// Fail records a decoding error, unless there is an earlier one.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.isDecoding && c.err == nil {
		c.err, c.buffer = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...)), nil
	}
}

// Uint codes an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 || uint64(T(value)) != value {
		c.Fail("an unsigned integer is truncated or out of range")
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// Int codes a signed integer.
func Int[T ~int | ~int32 | ~int64](c *Codec, field *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendVarint(c.buffer, int64(*field))
		return
	}
	value, size := binary.Varint(c.buffer)
	if size <= 0 || int64(T(value)) != value {
		c.Fail("a signed integer is truncated or out of range")
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// Bool codes a boolean.
func Bool(c *Codec, field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	if Uint(c, &value); c.isDecoding {
		*field = value != 0
	}
}

// FormatVersion codes a version number and fails to decode any other.
func FormatVersion(c *Codec, expected uint64) {
	actual := expected
	if Uint(c, &actual); actual != expected {
		c.Fail("format version is %d, expected %d", actual, expected)
	}
}

// codeLength codes the length of a sequence whose elements take at least one byte each.
func (c *Codec) codeLength(length, limit int) int {
	value := uint64(length)
	if Uint(c, &value); c.isDecoding && (c.err != nil || value > uint64(min(limit, len(c.buffer)))) {
		c.Fail("length %d exceeds the limit of %d or the remaining %d bytes", value, limit, len(c.buffer))
		return 0
	}
	return int(value)
}

// String codes a string of at most limit bytes.
func String(c *Codec, field *string, limit int) {
	if length := c.codeLength(len(*field), limit); c.isDecoding {
		*field, c.buffer = string(c.buffer[:length]), c.buffer[length:]
	} else {
		c.buffer = append(c.buffer, *field...)
	}
}

// Slice codes a slice of at most limit elements. Decoding reuses the field's capacity.
func Slice[S ~[]T, T any](c *Codec, field *S, limit int, layout func(*Codec, *T)) {
	if length := c.codeLength(len(*field), limit); c.isDecoding {
		*field = slices.Grow((*field)[:0], length)[:length]
		clear(*field)
	}
	for index := range *field {
		layout(c, &(*field)[index])
	}
}
