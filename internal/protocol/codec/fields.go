package codec

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Signed is the set of types that Int codes.
type Signed interface{ ~int | ~int32 | ~int64 }

// Uint codes an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, tag Tag, field *T) {
	value := c.codeVarint(tag, uint64(*field))
	if uint64(T(value)) != value {
		c.Fail("unsigned integer %d is out of range", value)
	} else if c.isDecoding {
		*field = T(value)
	}
}

// Int codes a signed integer.
func Int[T Signed](c *Codec, tag Tag, field *T) {
	value := protowire.DecodeZigZag(c.codeVarint(tag, protowire.EncodeZigZag(int64(*field))))
	if int64(T(value)) != value {
		c.Fail("signed integer %d is out of range", value)
	} else if c.isDecoding {
		*field = T(value)
	}
}

// Bool codes a boolean.
func Bool(c *Codec, tag Tag, field *bool) {
	value := c.codeVarint(tag, protowire.EncodeBool(*field))
	if c.isDecoding {
		*field = protowire.DecodeBool(value)
	}
}

// FormatVersion codes an untagged version number and fails to decode any other.
func FormatVersion(c *Codec, expected uint64) {
	actual := c.codeVarint(Untagged, expected)
	if actual != expected {
		c.Fail("format version is %d, expected %d", actual, expected)
	}
}

// String codes a string of at most limit bytes.
func String(c *Codec, tag Tag, field *string, limit int) {
	if !c.isDecoding {
		c.encodeDelimited(tag, func() { c.buffer = append(c.buffer, *field...) })
		return
	}
	content := c.decodeBytes(tag)
	if len(content) > limit {
		c.Fail("length %d exceeds the limit of %d", len(content), limit)
		return
	}
	*field = string(content)
}

// Bytes codes a byte slice. A decoded one shares memory with the input.
func Bytes(c *Codec, tag Tag, field *[]byte) {
	if c.isDecoding {
		*field = c.decodeBytes(tag)
	} else {
		c.encodeDelimited(tag, func() { c.buffer = append(c.buffer, *field...) })
	}
}

// Struct codes a nested value. Its layout has its own tags, and no untagged values.
func Struct[T any](c *Codec, tag Tag, field *T, layout func(*Codec, *T)) {
	c.codeDelimited(tag, func() { layout(c, field) })
}

// List codes at most limit structs. Decoding reuses the field's capacity.
func List[S ~[]T, T any](c *Codec, tag Tag, field *S, limit int, layout func(*Codec, *T)) {
	PackedList(c, tag, field, limit, func(c *Codec, element *T) { Struct(c, Untagged, element, layout) })
}

// IntList codes at most limit signed integers.
func IntList[S ~[]T, T Signed](c *Codec, tag Tag, field *S, limit int) {
	PackedList(c, tag, field, limit, UntaggedInt[T])
}

// UntaggedInt is the layout of a list element that is a signed integer.
func UntaggedInt[T Signed](c *Codec, element *T) { Int(c, Untagged, element) }

// PackedList is like List for elements that consist of untagged values. They are smaller, but cannot gain fields.
func PackedList[S ~[]T, T any](c *Codec, tag Tag, field *S, limit int, layout func(*Codec, *T)) {
	c.codeDelimited(tag, func() {
		if c.isDecoding && len(c.buffer) == 0 {
			*field = (*field)[:0]
		} else if c.isDecoding || len(*field) > 0 {
			UntaggedList(c, field, limit, layout)
		}
	})
}

// UntaggedList codes an element count and then the elements, each of at least one untagged value.
func UntaggedList[S ~[]T, T any](c *Codec, field *S, limit int, layout func(*Codec, *T)) {
	length := c.codeVarint(Untagged, uint64(len(*field)))
	if c.isDecoding {
		if length > uint64(min(limit, len(c.buffer))) {
			c.Fail("length %d exceeds the limit of %d or the remaining %d bytes", length, limit, len(c.buffer))
			return
		}
		*field = slices.Grow((*field)[:0], int(length))[:length]
		clear(*field)
	}
	for index := range *field {
		layout(c, &(*field)[index])
	}
}
