package series

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readTestLimits(text string, columns ...string) (Limits, error) {
	options := LimitOptions{MinDuration: 5 * time.Minute}
	copy(options.Columns[:], columns)
	return ReadLimits(strings.NewReader(text), options)
}

func TestLimitFileGivesEachDirectionItsColumn(t *testing.T) {
	for _, text := range []string{
		"start,export limit kW,import limit kW\n2027-07-15T12:00Z,1500,0\n2027-07-15T12:05Z,250,800\n",
		"\ufeffFeeder;Start;Charge (MW);Discharge (MW)\r\n7;2027-07-15T12:05Z;0,8;0,25\r\n7;2027-07-15T12:00Z;0;1,5\r\n",
		"start\tend\tdischarge_kw\tcharge_kw\n2027-07-15T12:00Z\t2027-07-15T12:05Z\t1500\t0\n" +
			"2027-07-15T12:05Z\t2027-07-15T12:10Z\t250\t800\n",
	} {
		limits, err := readTestLimits(text)
		require.NoError(t, err, text)
		for direction, expected := range [2][2]float64{{1500, 250}, {0, 800}} {
			rows := limits.Rows[direction]
			require.Equal(t, expected, [2]float64{rows[0].PowerKW, rows[1].PowerKW}, text)
			require.Equal(t, "2027-07-15T12:10:00Z", rows[1].End.Format(time.RFC3339))
		}
	}
	limits, err := readTestLimits("start,limit kW\n2027-07-15T12:00Z,1\n2027-07-15T12:05Z,2\n", "", "2")
	require.NoError(t, err)
	require.Nil(t, limits.Rows[0])
	require.Len(t, limits.Rows[1], 2)
}

func TestDoubtfulLimitFileIsRefused(t *testing.T) {
	const first, second = "\n2027-07-15T12:00Z,", "\n2027-07-15T12:05Z,"
	for text, expected := range map[string]string{
		"start,limit kW" + first + "1" + second + "2":                     "does not name one direction",
		"start,export kW,limit kW" + first + "1,1" + second + "2,2":       "does not name one direction",
		"start,export kW,discharge kW" + first + "1,1" + second + "2,2":   "may both be the discharge limit",
		"start,export kWh" + first + "1" + second + "2":                   "holds energy",
		"start,export" + first + "1" + second + "2":                       "unit",
		"start,import kW" + first + "1" + second + "-2":                   `line 3: column "import kW" has "-2"`,
		"start,import kW,export kW" + first + "1,1" + second + "2,":       `line 3: column "export kW" has ""`,
		"start,import kW,export kW" + first + "1," + second + "2,":        "export kW",
		"start,import kW" + first + "1\n2027-07-15T12:01Z,2":              "line 2 lasts 1m0s",
		"start,import kW,duration" + first + "1,10m" + second + "2,5m":    "lines 2 and 3 overlap",
		"start,import kW,region" + first + "1,north" + second + "2,south": "line 3",
		"start,import kW\n2027-07-15 12:00,1\n2027-07-15 12:05,2":         "time-zone",
	} {
		_, err := readTestLimits(text)
		require.ErrorContains(t, err, expected, text)
	}
}
