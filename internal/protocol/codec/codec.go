// Package codec is a compact binary encoding with tagged fields, in the wire format of Protocol Buffers.
//
// One layout function describes a type for both encoding and decoding. It lists the fields in ascending tag order.
// A zero value is omitted, and an absent field decodes as zero. To add a field, give it the next tag. Never reuse
// the tag of a removed field.
package codec

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed data")

// Tag identifies a field within its layout. Tags 1 to 15 take one byte.
type Tag = protowire.Number

// Untagged codes a value by its position, even if it is zero. Such values precede the tagged fields of a layout,
// and can never be added or removed.
const Untagged Tag = 0

// Codec encodes to or decodes from a buffer. After an error, the decoded values are unspecified.
type Codec struct {
	buffer []byte
	// lastTag is the tag of the previous field of the current struct.
	lastTag              Tag
	isDecoding, isStrict bool
	err                  error
}

// Append appends the encoding of layout to buffer.
func Append(buffer []byte, layout func(*Codec)) []byte { return new(Codec).Append(buffer, layout) }

// Append is the function Append without its allocation. A layout must not call it.
func (c *Codec) Append(buffer []byte, layout func(*Codec)) []byte {
	*c = Codec{buffer: buffer}
	layout(c)
	buffer, c.buffer = c.buffer, nil
	return buffer
}

// Decode fills the fields of layout from data, and skips the fields that layout does not list.
func Decode(data []byte, layout func(*Codec)) error { return new(Codec).Decode(data, layout) }

// Decode is the function Decode without its allocation. A layout must not call it.
func (c *Codec) Decode(data []byte, layout func(*Codec)) error {
	*c = Codec{buffer: data, isDecoding: true}
	return c.decode(layout)
}

// DecodeStrict is like Decode, but refuses a field that layout does not list.
func DecodeStrict(data []byte, layout func(*Codec)) error {
	return (&Codec{buffer: data, isDecoding: true, isStrict: true}).decode(layout)
}

func (c *Codec) decode(layout func(*Codec)) error {
	layout(c)
	c.skipRemainingFields()
	return c.err
}

// IsDecoding reports the direction.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// HasFailed reports whether decoding has met an error.
func (c *Codec) HasFailed() bool { return c.err != nil }

// Fail records a decoding error, unless there is an earlier one.
func (c *Codec) Fail(format string, arguments ...any) {
	if !c.isDecoding {
		return
	}
	c.buffer = nil
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

// checkTagOrder panics on a layout that the decoder could not follow.
func (c *Codec) checkTagOrder(tag Tag) {
	if c.lastTag != Untagged && tag <= c.lastTag {
		panic("codec: the tags of a layout must ascend")
	}
	c.lastTag = tag
}

func (c *Codec) appendTag(tag Tag, wireType protowire.Type) {
	if tag != Untagged {
		c.appendVarint(protowire.EncodeTag(tag, wireType))
	}
}

// appendVarint is inlined, unlike the function of protowire, and stores a pointer only if the buffer grows.
func (c *Codec) appendVarint(value uint64) {
	for ; value >= 0x80; value >>= 7 {
		c.buffer = append(c.buffer, byte(value)|0x80)
	}
	c.buffer = append(c.buffer, byte(value))
}

// seekField skips the unknown fields before tag, and reports whether the buffer then starts with the value of tag.
func (c *Codec) seekField(tag Tag, expectedType protowire.Type) bool {
	if tag == Untagged {
		return true
	}
	for len(c.buffer) > 0 {
		next, wireType, size := protowire.ConsumeTag(c.buffer)
		if size < 0 || next <= c.lastTag || next > protowire.MaxValidNumber {
			c.Fail("the tag after field %d is truncated, invalid or out of order", c.lastTag)
			return false
		}
		if next > tag {
			return false
		}
		c.lastTag = next
		c.buffer = c.buffer[size:]
		switch {
		case next == tag && wireType == expectedType:
			return true
		case next == tag:
			c.Fail("field %d has wire type %d, expected %d", tag, wireType, expectedType)
		case c.isStrict:
			c.Fail("unknown field %d", next)
		case wireType == protowire.StartGroupType:
			c.Fail("field %d is a group", next)
		default:
			c.discardBytes(protowire.ConsumeFieldValue(next, wireType, c.buffer))
		}
	}
	return false
}

func (c *Codec) skipRemainingFields() {
	if len(c.buffer) > 0 {
		c.seekField(protowire.MaxValidNumber+1, protowire.VarintType)
	}
}

// discardBytes advances by the result of a protowire function, which is negative after an error.
func (c *Codec) discardBytes(size int) {
	if size < 0 {
		c.Fail("a value is truncated or invalid")
		return
	}
	c.buffer = c.buffer[size:]
}

// peekKey returns the tag and wire type at the start of buffer, or zeros unless they take one or two bytes.
func peekKey(buffer []byte) (key uint64, size int) {
	switch {
	case len(buffer) < 2:
	case buffer[0] < 0x80:
		return uint64(buffer[0]), 1
	case buffer[1] < 0x80:
		return uint64(buffer[0]&0x7f) | uint64(buffer[1])<<7, 2
	}
	return 0, 0
}

// codeVarint encodes value, or returns the decoded one.
func (c *Codec) codeVarint(tag Tag, value uint64) uint64 {
	if !c.isDecoding {
		c.checkTagOrder(tag)
		if value != 0 || tag == Untagged {
			c.appendTag(tag, protowire.VarintType)
			c.appendVarint(value)
		}
		return value
	}
	// Nearly every field is either next or absent.
	switch key, keySize := peekKey(c.buffer); {
	case tag <= c.lastTag:
	case key>>3 > uint64(tag), len(c.buffer) == 0:
		return 0
	case key == protowire.EncodeTag(tag, protowire.VarintType):
		if value, size := protowire.ConsumeVarint(c.buffer[keySize:]); size > 0 {
			c.lastTag, c.buffer = tag, c.buffer[keySize+size:]
			return value
		}
	}
	if !c.seekField(tag, protowire.VarintType) {
		return 0
	}
	value, size := protowire.ConsumeVarint(c.buffer)
	c.discardBytes(size)
	return value
}

// decodeBytes returns the content of a length-delimited field, which shares memory with the input.
func (c *Codec) decodeBytes(tag Tag) []byte {
	if !c.seekField(tag, protowire.BytesType) {
		return nil
	}
	content, size := protowire.ConsumeBytes(c.buffer)
	c.discardBytes(size)
	return content
}

// codeDelimited codes a length-delimited field, whose content has its own tags.
func (c *Codec) codeDelimited(tag Tag, codeContent func()) {
	if c.isDecoding {
		c.decodeDelimited(tag, codeContent)
	} else {
		c.encodeDelimited(tag, codeContent)
	}
}

func (c *Codec) decodeDelimited(tag Tag, decodeContent func()) {
	content := c.decodeBytes(tag)
	remaining, lastTag := c.buffer, c.lastTag
	c.buffer, c.lastTag = content, Untagged
	decodeContent()
	c.skipRemainingFields()
	if c.err == nil {
		c.buffer, c.lastTag = remaining, lastTag
	}
}

func (c *Codec) encodeDelimited(tag Tag, encodeContent func()) {
	c.checkTagOrder(tag)
	fieldStart := len(c.buffer)
	c.appendTag(tag, protowire.BytesType)
	c.buffer = append(c.buffer, 0) // Most lengths fit in this byte.
	contentStart := len(c.buffer)
	c.lastTag = Untagged
	encodeContent()
	c.lastTag = tag
	switch size := uint64(len(c.buffer) - contentStart); {
	case size == 0 && tag != Untagged:
		c.buffer = c.buffer[:fieldStart]
	case protowire.SizeVarint(size) == 1:
		c.buffer[contentStart-1] = byte(size)
	default:
		prefix := protowire.AppendVarint(make([]byte, 0, 8), size)
		c.buffer = slices.Replace(c.buffer, contentStart-1, contentStart, prefix...)
	}
}
