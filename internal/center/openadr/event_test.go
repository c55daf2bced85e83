package openadr

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/openadrstate"
)

var priceMappings = []openadrstate.Mapping{{PayloadType: "PRICE", Action: client.OpenADRDayAheadPrice, Scale: 1}}

const truncatedEvent = `{"duration":"PT45M","intervalPeriod":{"start":"0001-01-01","duration":"PT1H"},
	"intervals":[{"payloads":[{"type":"PRICE","values":[1,2]}]},{"payloads":[{"type":"PRICE","values":[3]}]}]}`

func TestDateOnlyStartPackedValuesAndTruncation(t *testing.T) {
	parsed, err := parseEvent(openadrstate.Event{JSON: truncatedEvent, ReceivedAt: 5}, priceMappings)
	require.NoError(t, err)
	expected := []segment{{start: 5, end: 1_800_005, value: 1}, {start: 1_800_005, end: 2_700_005, value: 2}}
	require.Equal(t, expected, parsed.segments[client.OpenADRDayAheadPrice])
}

func TestEventWithoutPayloadsOrWithAnEmptyDurationHasAProblem(t *testing.T) {
	const period = `"intervalPeriod":{"start":"2027-01-01T00:00:00Z","duration":"PT1H"}`
	for text, expectedCount := range map[string]int{
		period: 1, period + `,"intervals":[{"payloads":[]}]`: 1, period + `,"reportDescriptors":[{}]`: 0,
		`"intervalPeriod":{"start":"0001-01-01","duration":"PT0S"}`: 0,
	} {
		parsed, err := parseEvent(openadrstate.Event{JSON: "{" + text + "}"}, priceMappings)
		require.NoError(t, err, text)
		require.Len(t, parsed.omissions, expectedCount, text)
	}
	_, err := parseEvent(openadrstate.Event{JSON: strings.Replace(truncatedEvent, "PT1H", "PT", 1)}, priceMappings)
	require.ErrorContains(t, err, `duration is "PT"`)
}

func FuzzParseEvent(f *testing.F) {
	f.Add(truncatedEvent)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, _ := parseEvent(openadrstate.Event{JSON: text}, priceMappings)
		for _, segments := range parsed.segments {
			for _, part := range segments {
				require.Less(t, part.start, part.end)
			}
		}
		events := []*savedEvent{{parsedEvent: parsed}}
		for _, update := range resolvePrices(events, client.OpenADRDayAheadPrice, 1_800_000_000_000).listUpdates(nil) {
			require.Zero(t, update.Start%priceStep)
			require.LessOrEqual(t, len(update.PerMWh), int((retentionTime+priceHorizon)/commercial.PriceInterval))
		}
	})
}

func TestStatedUnitMustMatchTheScale(t *testing.T) {
	saved := openadrstate.Event{JSON: `{"payloadDescriptors": [{"payloadType": "POWER", "units": "KW"}]}`}
	mappings := []openadrstate.Mapping{{PayloadType: "POWER", Action: client.OpenADRStandbyCall, Scale: -1000}}
	_, err := parseEvent(saved, mappings)
	require.NoError(t, err)
	mappings[0].Scale = 1e6
	_, err = parseEvent(saved, mappings)
	require.ErrorContains(t, err, "POWER has units KW, which need a scale of ±1000")
}
