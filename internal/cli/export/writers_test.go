package export

import (
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestCSVMeterEpochsCannotBeReadAsFloats(t *testing.T) {
	var output strings.Builder
	writer := NewCSVWriter(&output)
	_, err := writer.Write([]client.ExportedReading{{MeterEpoch: 1 << 63}, {MeterEpoch: 1<<63 + 1}})
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
	require.NoError(t, err)
	column := slices.Index(rows[0], "meter_epoch")
	require.NotEqual(t, rows[1][column], rows[2][column])
	_, err = strconv.ParseFloat(rows[1][column], 64)
	require.ErrorIs(t, err, strconv.ErrSyntax)
}
