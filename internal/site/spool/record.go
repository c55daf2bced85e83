package spool

import (
	"encoding/binary"
	"hash/crc32"

	"zephra.example/zephra/internal/protocol/wire"
)

// A record is the fields of a wire.Reading at fixed width in little-endian order, and then their CRC-32.
const (
	payloadSize = 81
	recordSize  = payloadSize + crc32.Size
)

func encodeRecord(reading wire.Reading) ([]byte, error) {
	payload, err := binary.Append(make([]byte, 0, recordSize), binary.LittleEndian, &reading)
	return binary.LittleEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload)), err
}

// decodeRecord returns the record at index of a segment's data. isValid is false if it is torn or corrupt.
func decodeRecord(data []byte, index int) (reading wire.Reading, isValid bool) {
	if len(data) < (index+1)*recordSize {
		return reading, false
	}
	record := data[index*recordSize:]
	_, err := binary.Decode(record[:payloadSize], binary.LittleEndian, &reading)
	return reading, err == nil &&
		crc32.ChecksumIEEE(record[:payloadSize]) == binary.LittleEndian.Uint32(record[payloadSize:])
}
