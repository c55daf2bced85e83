package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newPositionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "position", Short: "List every claim in a future window, and what limits a further sale",
		Args:    cobra.NoArgs,
		Example: "  zephra position --to +6h --region north",
	}
	query := addWindowFlags(command)
	getPosition := func(ctx context.Context, api *client.Client, _ []string) (client.Position, error) {
		return api.GetPosition(ctx, *query)
	}
	return bindQuery(command, writePosition, getPosition)
}

func writePosition(output io.Writer, position client.Position) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Scope", cmp.Or(position.Region, "(fleet)"))
	table.addRow("Readings", position.Coverage)
	table.addRow()
	table.addRow("CLAIM", "SCOPE", "START", "END", "POWER", "ENERGY")
	for _, claim := range position.Claims {
		power := omitZero(claim.Power)
		if claim.Kind == "award" {
			power = formatHeldPower(claim.Up, claim.Down)
		}
		table.addRow(nameClaim(&claim), cmp.Or(claim.Region, "(fleet)"), omitZero(claim.Start), omitZero(claim.End),
			power, omitZero(claim.Energy))
	}
	table.addRow()
	header := []any{"START", "CALLED", "SCHEDULED", "ORDERED", "DISPLACED", "UP", "LIMIT", "DOWN", "LIMIT", "AWARDED"}
	columnCount := len(header)
	if !slices.ContainsFunc(position.Claims, func(claim client.Claim) bool { return claim.Kind == "award" }) {
		columnCount--
	}
	table.addRow(header[:columnCount]...)
	for _, interval := range position.Intervals {
		table.addRow([]any{
			interval.Start,
			omitZero(interval.Called),
			omitZero(interval.Scheduled),
			omitZero(interval.Ordered),
			omitZero(interval.Displaced),
			interval.Up.Power,
			nameLimit(interval.Up),
			interval.Down.Power,
			nameLimit(interval.Down),
			formatHeldPower(interval.AwardedUp, interval.AwardedDown),
		}[:columnCount]...)
	}
}

func formatHeldPower(up, down client.Watts) string {
	if up+down == 0 {
		return "-"
	}
	return formatValue(up) + " up, " + formatValue(down) + " down"
}

func omitZero[T time.Time | client.Watts | client.WattHours](value T) any {
	if value == *new(T) {
		return "-"
	}
	return value
}

func nameClaim(claim *client.Claim) string {
	if claim.ID == 0 {
		return claim.Kind
	}
	return fmt.Sprint(claim.Kind, " ", claim.ID)
}

func nameLimit(offer client.FirmPower) string {
	if offer.Binding == nil {
		return offer.Limit
	}
	return fmt.Sprintf("%s (%s)", offer.Limit, nameClaim(offer.Binding))
}
