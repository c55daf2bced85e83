package cli

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

// addOfflineDurationFlag sets *milliseconds if the flag is given.
func addOfflineDurationFlag(command *cobra.Command, milliseconds **int64) {
	addFlag(command, milliseconds, func(text string) (*int64, error) {
		if zero, err := time.ParseDuration(text); err == nil && zero == 0 {
			return new(int64), nil
		}
		duration, err := quantity.ParseDuration(text)
		return new(duration.Milliseconds()), err
	}, "offline-duration", "`duration`, 0 or from 1m to 4h, for which a site continues without contact and cannot be stopped")
}

func newOfflineCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "offline", Short: "Show what the sites would deliver without contact, and which do", Args: cobra.NoArgs,
	}
	getDelivery := func(ctx context.Context, api *client.Client, _ []string) (client.OfflineDelivery, error) {
		return api.GetOfflineDelivery(ctx)
	}
	return bindQuery(command, writeOfflineDelivery, getDelivery)
}

func writeOfflineDelivery(output io.Writer, delivery client.OfflineDelivery) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Due without contact", delivery.Due)
	table.addRow("Covered by timetables", delivery.Covered)
	table.addRow("Unreachable sites with a timetable", delivery.SiteCount)
	if delivery.UnknownCount > 0 {
		table.addRow("Not reached since a restore", delivery.UnknownCount)
		table.addRow("These may follow any timetable until", delivery.UnknownUntil)
	}
	if delivery.SiteCount == 0 {
		return
	}
	table.addRow()
	table.addRow("SITE", "LOWEST POWER", "HIGHEST POWER", "LATEST END", "UNCONFIRMED", "REMAINING")
	for _, site := range append([]client.OfflineSite{{SiteID: "(all)", OfflineBounds: delivery.Unreachable}}, delivery.Sites...) {
		table.addRow(site.SiteID, site.MinPower, site.MaxPower, site.LatestEnd, site.Unconfirmed, site.Remaining)
	}
}
