package codec_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/codec"
)

type item struct {
	Size int64
	Note string
}

type record struct {
	Count  uint8
	IsSet  bool
	Name   string
	Values []int32
	Items  []item
}

func (r *record) code(c *codec.Codec) {
	codec.FormatVersion(c, 1)
	codec.Uint(c, 1, &r.Count)
	codec.Bool(c, 2, &r.IsSet)
	codec.String(c, 3, &r.Name, 3)
	codec.IntList(c, 4, &r.Values, 1<<30)
	codec.List(c, 5, &r.Items, 2, func(c *codec.Codec, element *item) {
		codec.Int(c, 1, &element.Size)
		codec.String(c, 2, &element.Note, 1<<20)
	})
}

// codeOlder is the layout of record before it gained IsSet, Name, Values and item.Note.
func (r *record) codeOlder(c *codec.Codec) {
	codec.FormatVersion(c, 1)
	codec.Uint(c, 1, &r.Count)
	codec.List(c, 5, &r.Items, 2, func(c *codec.Codec, element *item) { codec.Int(c, 1, &element.Size) })
}

var encodedRecord = []byte{1, 0x08, 0xc8, 1, 0x10, 1, 0x1a, 2, 'a', 'b', 0x22, 4, 2, 1, 0x80, 1, 0x2a, 5, 2, 0, 2, 8, 6}

func TestEncodingIsStable(t *testing.T) {
	expected := record{Count: 200, IsSet: true, Name: "ab", Values: []int32{-1, 64}, Items: []item{{}, {Size: 3}}}
	require.Equal(t, encodedRecord, codec.Append(nil, expected.code))
	var actual record
	require.NoError(t, codec.DecodeStrict(encodedRecord, actual.code))
	require.Equal(t, expected, actual)
}

func TestZeroValuesAreOmittedAndOverwriteAReusedTarget(t *testing.T) {
	data := codec.Append(nil, new(record).code)
	require.Equal(t, []byte{1}, data)
	var actual record
	require.NoError(t, codec.Decode(encodedRecord, actual.code))
	require.NoError(t, codec.Decode(data, actual.code))
	require.Equal(t, record{Values: []int32{}, Items: []item{}}, actual)
}

func TestUnknownFieldsAreSkippedUnlessDecodingIsStrict(t *testing.T) {
	for _, noteLength := range []int{1, 127, 128, 1 << 14} {
		newer := record{Count: 7, Items: []item{{Size: -1, Note: strings.Repeat("n", noteLength)}, {Size: 2}}}
		err := codec.DecodeStrict(codec.Append(nil, newer.code), new(record).codeOlder)
		require.ErrorContains(t, err, "unknown field 2")
		newer.IsSet, newer.Name, newer.Values = true, "abc", []int32{1}
		data := codec.Append(nil, newer.code)
		var older, actual record
		require.NoError(t, codec.Decode(data, older.codeOlder))
		require.Equal(t, record{Count: 7, Items: []item{{Size: -1}, {Size: 2}}}, older)
		require.NoError(t, codec.DecodeStrict(data, actual.code))
		require.Equal(t, newer, actual)
	}
}

func TestDecodeRefusesTruncationWithinAField(t *testing.T) {
	fieldOffsets := []int{1, 4, 6, 10, 16}
	for size := range encodedRecord {
		if !slices.Contains(fieldOffsets, size) {
			err := codec.Decode(encodedRecord[:size], new(record).code)
			require.ErrorIs(t, err, codec.ErrMalformed, "size %d", size)
		}
	}
}

func TestDecodeRefusesMalformedData(t *testing.T) {
	for expected, data := range map[string][]byte{
		"format version is 2, expected 1":           {2},
		"unsigned integer 256 is out of range":      {1, 0x08, 0x80, 2},
		"signed integer 2147483648 is out of range": {1, 0x22, 6, 1, 0x80, 0x80, 0x80, 0x80, 0x10},
		"length 4 exceeds the limit of 3":           {1, 0x1a, 4, 'a', 'b', 'c', 'd'},
		"length 268435455 exceeds":                  {1, 0x22, 4, 0xff, 0xff, 0xff, 0x7f},
		"length 3 exceeds the limit of 2":           {1, 0x2a, 4, 3, 0, 0, 0},
		"a value is truncated":                      {1, 0x1a, 2, 'a'},
		"the tag after field 2":                     {1, 0x10, 1, 0x08, 1},
		"the tag after field 1":                     {1, 0x08, 1, 0x08, 1},
		"field 1 has wire type 2, expected 0":       {1, 0x0a, 0},
		"field 6 is a group":                        {1, 0x33, 0x34},
	} {
		require.ErrorContains(t, codec.Decode(data, new(record).code), expected)
	}
}

func TestLayoutWithARepeatedTagPanics(t *testing.T) {
	require.Panics(t, func() {
		codec.Append(nil, func(c *codec.Codec) {
			codec.Bool(c, 1, new(bool))
			codec.Bool(c, 1, new(bool))
		})
	})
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
		encoded := codec.Append(nil, first.code)
		require.NoError(t, codec.DecodeStrict(encoded, second.code))
		require.Equal(t, encoded, codec.Append(nil, second.code))
	})
}
