package codec

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Reader consumes untagged values from the start of Data. After a missing or invalid value, HasFailed is set, Data is
// empty, and every read returns the zero value.
type Reader struct {
	Data      []byte
	HasFailed bool
}

// Fail marks the data as invalid.
func (r *Reader) Fail() { *r = Reader{HasFailed: true} }

// ReadUint reads an unsigned varint.
func (r *Reader) ReadUint() uint64 {
	if len(r.Data) > 0 && r.Data[0] < 0x80 {
		value := r.Data[0]
		r.Data = r.Data[1:]
		return uint64(value)
	}
	value, size := binary.Uvarint(r.Data)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.Data = r.Data[size:]
	return value
}

// ReadInt reads a zigzag-encoded varint.
func (r *Reader) ReadInt() int64 { return protowire.DecodeZigZag(r.ReadUint()) }

// ReadUint32 reads four bytes in little-endian order.
func (r *Reader) ReadUint32() uint32 {
	const size = 4
	if len(r.Data) < size {
		r.Fail()
		return 0
	}
	value := binary.LittleEndian.Uint32(r.Data)
	r.Data = r.Data[size:]
	return value
}

// ReadBytes reads a varint length and that many bytes. The result is a part of Data.
func (r *Reader) ReadBytes() (content []byte) {
	size := r.ReadUint()
	if size > uint64(len(r.Data)) {
		r.Fail()
		return nil
	}
	content, r.Data = r.Data[:size], r.Data[size:]
	return content
}
