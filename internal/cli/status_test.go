package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestStatusPrintsNoZeroForAnUnknownValue(t *testing.T) {
	start := time.Date(2027, 7, 14, 16, 0, 0, 0, time.UTC)
	end := start.Add(time.Minute)
	var output strings.Builder
	WriteFleetStatus(&output, client.FleetStatus{
		Regions: []client.Region{
			{Name: "north", Totals: client.Totals{LastContact: &client.Contact{Timestamp: start, StalenessMS: 9_000}}},
			{Name: "south", Totals: client.Totals{
				ReachableCount: 1, UnknownChargeCount: 1, Coverage: client.Coverage{ReportingCount: 1},
			}},
		},
		Orders: []client.Order{
			{ID: 1, Delivery: &client.Delivery{}},
			{ID: 2, Start: start, EndedAt: end},
			{ID: 3, Start: start, EndedAt: end, Run: &client.OrderRun{MeanPower: 600, Energy: 5, UnobservedMS: 30_000}},
		},
	})
	for _, pattern := range []string{
		`Charge +unknown of`, `Power +unknown of`,
		`north .* unknown +unknown .* last contact 2027-07-14T16:00:00.000Z \(age 9s\)`,
		`south .* unknown +0 W .* 1 with an unknown charge`,
		`\n1 .* unknown +0 of 0 sites`, `\n2 .* unknown +ended`, `\n3 .* 600 W mean, 5 Wh +ended .*, 30s unobserved`,
	} {
		require.Regexp(t, pattern, output.String())
	}
}
