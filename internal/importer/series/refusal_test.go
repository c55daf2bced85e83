package series

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var printedFlagPattern = regexp.MustCompile(`(--[a-z-]+)(?: (?:'([^']*)'|(-?[^- ]\S*)))?`)

// listPrintedFlags returns the sets of flags that refusal lists.
func listPrintedFlags(refusal error) (sets []string) {
	_, list, hasList := strings.Cut(refusal.Error(), "the file loads with\n     ")
	if !hasList {
		return nil
	}
	return strings.Split(list, "\n  or ")
}

func applyPrintedFlags(t *testing.T, flags string, options LoadOptions) LoadOptions {
	for _, match := range printedFlagPattern.FindAllStringSubmatch(flags, -1) {
		require.True(t, flagSet{{match[1], match[2] + match[3]}}.apply(&options), flags)
	}
	return options
}

func TestRefusalListsEveryFlagThatTheFileNeeds(t *testing.T) {
	_, err := ReadSchedule(strings.NewReader("Koniec,Moc (kW)\n01/02/2027 17:00,1\n01/02/2027 18:00,2"), Options{})
	require.Error(t, err)
	const prefix, suffix = "--schedule-time-column Koniec ", "--schedule-time-zone ZONE --schedule-column 'Moc (kW)'"
	assert.Equal(t, []string{
		"--schedule-date-order mdy " + prefix + suffix,
		"--schedule-date-order mdy " + prefix + "--schedule-interval-ending " + suffix,
		"--schedule-date-order dmy " + prefix + suffix,
		"--schedule-date-order dmy " + prefix + "--schedule-interval-ending " + suffix,
	}, listPrintedFlags(err))
	assert.ErrorContains(t, err, "a positive value is a discharge")
}

func TestRefusalThatNoFlagResolvesListsNone(t *testing.T) {
	_, err := readChicagoSchedule("start,Side,MW|@ 17:00,x,1|@ 18:00,y,2", "")
	assert.ErrorContains(
		t,
		err,
		`with --schedule-column MW, the file is still refused: column 2, "Side", gives a direction`,
	)
	assert.Empty(t, listPrintedFlags(err))
}
