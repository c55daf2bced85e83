package wire

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"testing/quick"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/codec"
)

// generateMessages returns count seeded messages of each type. It fills the fields by reflection,
// so a field that is missing from its layout fails the round trip.
func generateMessages(t testing.TB, count int) (messages []Message) {
	random := rand.New(rand.NewSource(1))
	for _, construct := range slices.Repeat(constructors[:], count) {
		if construct != nil {
			value, isGenerated := quick.Value(reflect.TypeOf(construct()).Elem(), random)
			require.True(t, isGenerated)
			normalizeValue(value)
			messages = append(messages, value.Addr().Interface().(Message))
		}
	}
	return messages
}

// normalizeValue zeroes empty slices and unset optional values, as decoding does, and truncates strings and durations.
func normalizeValue(value reflect.Value) {
	if value.Kind() == reflect.String {
		value.SetString(value.String()[:min(value.Len(), MaxSiteIDLength)])
	}
	if value.Kind() == reflect.Slice && value.Len() == 0 {
		value.SetZero()
	}
	if duration, isDuration := value.Interface().(time.Duration); isDuration {
		value.SetInt(int64(duration.Truncate(time.Millisecond)))
	}
	for index := 0; value.Kind() == reflect.Slice && index < value.Len(); index++ {
		normalizeValue(value.Index(index))
	}
	if value.Kind() != reflect.Struct {
		return
	}
	if isSet := value.FieldByName("IsSet"); isSet.IsValid() && !isSet.Bool() {
		value.SetZero()
	}
	for index := range value.NumField() {
		normalizeValue(value.Field(index))
	}
}

func TestEveryFieldRoundTrips(t *testing.T) {
	var stream bytes.Buffer
	messages := generateMessages(t, 100)
	for _, message := range messages {
		require.NoError(t, WriteFrame(&stream, message))
	}
	for _, expected := range messages {
		actual, err := ReadFrame(&stream)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestFrameReaderResumesAfterEveryByte(t *testing.T) {
	var reader FrameReader
	for _, expected := range generateMessages(t, 3) {
		frame := AppendFrame(nil, expected)
		for index := range len(frame) - 1 {
			_, err := reader.ReadFrame(bytes.NewReader(frame[index : index+1]))
			require.True(t, isTruncation(err), "index %d: %v", index, err)
		}
		actual, err := reader.ReadFrame(bytes.NewReader(frame[len(frame)-1:]))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func isTruncation(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func TestElementLimitsFitInAFrame(t *testing.T) {
	const unsigned, signed = math.MaxUint64, math.MinInt64
	readings := []Reading{
		{unsigned, unsigned, signed, signed, signed, signed, signed, unsigned, signed, signed, math.MaxUint8},
	}
	for excessCount, expected := range []error{nil, codec.ErrMalformed} {
		ranges := slices.Repeat([]SequenceRange{{unsigned, unsigned, unsigned}}, MaxReceiptRanges+excessCount)
		backlog := &Backlog{Readings: slices.Repeat(readings, MaxBacklogReadings+excessCount)}
		for _, message := range []Message{backlog, &Receipt{Saved: ranges, Dropped: ranges}} {
			_, err := ReadFrame(bytes.NewReader(AppendFrame(nil, message)))
			require.ErrorIs(t, err, expected, "%T", message)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	for _, message := range generateMessages(f, 1) {
		f.Add(AppendFrame(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := ReadFrame(bytes.NewReader(data))
		if err != nil {
			require.True(t, errors.Is(err, codec.ErrMalformed) || isTruncation(err), "%v", err)
			return
		}
		second, err := ReadFrame(bytes.NewReader(AppendFrame(nil, first)))
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}
