package series

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func formatNEM12Details(suffix string) string {
	return fmt.Sprintf("200,NMI1,E1B1,%s,%[1]s,N1,M1,kWh,30,\n", suffix)
}

func formatNEM12Day(dayOfMonth, energyKWh int, quality string) string {
	return fmt.Sprintf("300,202601%02d,%s%s,,,\n", dayOfMonth, strings.Repeat(fmt.Sprint(energyKWh, ","), 48), quality)
}

func TestMissingImportsOfNEM12AreGaps(t *testing.T) {
	first, last := formatNEM12Details("E1")+formatNEM12Day(1, 5, "A"), formatNEM12Day(3, 5, "A")
	second := formatNEM12Day(2, 5, "A")
	zeros := formatNEM12Day(1, 0, "A") + formatNEM12Day(2, 0, "A") + formatNEM12Day(3, 0, "A")
	const dayGap = "48 of 144 intervals have no load and were interpolated"
	for name, test := range map[string]struct{ records, expectedNote string }{
		"null day":       {first + formatNEM12Day(2, 0, "N") + last, dayGap},
		"only an export": {first + last + formatNEM12Details("B1") + zeros, dayGap},
		"other import":   {first + last + formatNEM12Details("E2") + zeros, dayGap},
		"corrected day":  {first + formatNEM12Day(2, 0, "N") + second + last, ""},
		"new channel":    {first + formatNEM12Details("E2") + second + last, ""},
		"null intervals": {
			first + formatNEM12Day(2, 5, "V") + "400,1,2,A,,\n400,3,5,N,,\n400,6,48,A,,\n" + last,
			"3 of 144 intervals have no load and were interpolated",
		},
		"null reactive energy": {
			first + second + last + formatNEM12Details("Q1") + formatNEM12Day(3, 0, "V") + "400,1,48,N,,\n", "",
		},
		"unused import channel": {
			first + second + last + formatNEM12Details("E2") + formatNEM12Day(1, 0, "N") + formatNEM12Day(3, 0, "N"),
			"import channel E2 has only null data, and was omitted",
		},
		"null export": {
			first + second + last + formatNEM12Details("B1") + formatNEM12Day(2, 0, "N"),
			"48 intervals of export channels have null data, and count as zero",
		},
	} {
		file, err := ReadLoad(strings.NewReader("100,NEM12\n"+test.records+"900\n"), LoadOptions{})
		require.NoError(t, err, name)
		assert.Equal(t, slices.Repeat([]float64{10}, 144), file.Values, name)
		assert.Equal(t, test.expectedNote, strings.Join(file.Notes, "; "), name)
	}
	for records, expected := range map[string]string{
		formatNEM12Details("E1") + formatNEM12Day(1, 0, "N"):                                     "value",
		formatNEM12Details("B1") + second:                                                        "value",
		formatNEM12Details("E2") + second + formatNEM12Details("E1") + formatNEM12Day(2, 0, "N"): "value",
		first + "400,40,49,N,,\n":                                                                "line 4 of the NEM12 file",
	} {
		_, err := ReadLoad(strings.NewReader("100,NEM12\n"+records), LoadOptions{})
		assert.ErrorContains(t, err, expected, records)
	}
}

func TestIntervalOfNEM12MayChange(t *testing.T) {
	formatChannel := func(suffix string, dayOfMonth, minutes int, energyKWh string) string {
		return fmt.Sprintf("200,NMI1,E1B1,%s,%[1]s,N1,M1,kWh,%d,\n300,202601%02d,%sA\n",
			suffix, minutes, dayOfMonth, strings.Repeat(energyKWh+",", 24*60/minutes))
	}
	text := "100,NEM12\n" + formatChannel(
		"E1",
		1,
		30,
		"3",
	) + formatChannel(
		"E1",
		2,
		5,
		"1",
	) + formatChannel(
		"B1",
		2,
		15,
		"1",
	)
	file, err := ReadLoad(strings.NewReader(text), LoadOptions{})
	require.NoError(t, err)
	assert.InDeltaSlice(
		t,
		slices.Concat(slices.Repeat([]float64{6}, 288), slices.Repeat([]float64{8}, 288)),
		file.Values,
		1e-9,
	)
	assert.Equal(t, "5m0s", file.Step.String())
}

func TestNEM12SavedByASpreadsheet(t *testing.T) {
	formatFile := func(firstLine, value string) string {
		return firstLine + "200;NMI1;E1;E1;E1;N1;M1;kWh;30" + strings.Repeat(";", 46) + "\n300;20260101;" +
			strings.Repeat(value+";", 48) + "A;;;2,02601E+13;\n"
	}
	for _, firstLine := range []string{"", "sep=;\r\n", "\"sep=;\"\n100;NEM12\n"} {
		for _, value := range []string{"0.25", "0,25"} {
			file, err := ReadLoad(strings.NewReader(formatFile(firstLine, value)), LoadOptions{})
			require.NoError(t, err, firstLine+value)
			assert.Equal(t, slices.Repeat([]float64{0.5}, 48), file.Values, firstLine+value)
		}
	}
	_, err := ReadLoad(strings.NewReader(formatFile("100;NEM12\n", "1,250")), LoadOptions{})
	assert.ErrorContains(t, err, "or --load-decimal-separator comma")
}
