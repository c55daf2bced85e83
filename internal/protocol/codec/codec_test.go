package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/codec"
)

type record struct {
	Count  uint8
	IsSet  bool
	Name   string
	Values []int32
}

func (r *record) code(c *codec.Codec) {
	codec.FormatVersion(c, 1)
	codec.Uint(c, &r.Count)
	codec.Bool(c, &r.IsSet)
	codec.String(c, &r.Name, 3)
	codec.Slice(c, &r.Values, 1<<30, codec.Int[int32])
}

var encodedRecord = []byte{1, 0xc8, 1, 1, 2, 'a', 'b', 2, 1, 0x80, 1}

func TestEncodingIsStable(t *testing.T) {
	expected := record{Count: 200, IsSet: true, Name: "ab", Values: []int32{-1, 64}}
	require.Equal(t, encodedRecord, codec.Append(nil, expected.code))
	var actual record
	require.NoError(t, codec.Decode(encodedRecord, actual.code))
	require.Equal(t, expected, actual)
}

func TestDecodeRefusesMalformedData(t *testing.T) {
	for size := range encodedRecord {
		require.ErrorIs(t, codec.Decode(encodedRecord[:size], new(record).code), codec.ErrMalformed, "size %d", size)
	}
	for expected, data := range map[string][]byte{
		"format version is 2, expected 1":               {2, 0, 0, 0, 0},
		"unsigned integer is truncated or out of range": {1, 0x80, 2, 0, 0, 0},
		"a signed integer is truncated or out of range": {1, 0, 0, 0, 1, 0x80, 0x80, 0x80, 0x80, 0x10},
		"length 4 exceeds the limit of 3":               {1, 0, 0, 4, 'a', 'b', 'c', 'd', 0},
		"length 268435455 exceeds":                      {1, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f},
		"1 trailing bytes":                              {1, 0, 0, 0, 0, 0},
	} {
		require.ErrorContains(t, codec.Decode(data, new(record).code), expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodedRecord)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second record
		if err := codec.Decode(data, first.code); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			require.LessOrEqual(t, len(first.Values), len(data))
			return
		}
		require.NoError(t, codec.Decode(codec.Append(nil, first.code), second.code))
		require.Equal(t, first, second)
	})
}
