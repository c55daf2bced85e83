package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

const startFlagUsage = "start `time`, in RFC 3339 or relative such as +15m; at once by default"

func newPlaceOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "place",
		Short:   "Order a summed battery power; replaces the active order of the same scope",
		Args:    cobra.NoArgs,
		Example: "  zephra orders place --power 5MW --for 10m\n  zephra orders place --power -800kW --scope north/node-11",
	}
	var order client.OrderRequest
	addFlag(command, &order.Power, parsePower, "power", "`power` such as 5MW; negative charges")
	start := addTimeFlag(command, "start", startFlagUsage)
	addRegionFlag(command, &order.Region)
	var duration time.Duration
	addFlag(command, &duration, quantity.ParseDuration, "for", "`duration`; until replaced or cancelled by default")
	addTradePriceFlag(command, &order.PricePerMWh)
	addSoldEnergyFlag(command, &order.TakesSoldEnergy)
	requireFlags(command, "power")
	return bindChange(command, func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
		order.DurationMS = duration.Milliseconds()
		ctx = withInputs(ctx, order, start.text)
		order.Start = start.value
		return api.PlaceOrder(ctx, order)
	})
}

// bindID returns an action that calls method with the first argument, the ID of a thing called noun.
func bindID[Result any](
	noun string, method func(*client.Client, context.Context, uint64) (Result, error),
) action[Result] {
	return func(ctx context.Context, api *client.Client, arguments []string) (result Result, err error) {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return result, fmt.Errorf("%s ID %q is not a positive integer", noun, arguments[0])
		}
		return method(api, ctx, id)
	}
}

func newCancelOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel ORDER",
		Short: "Cancel an active or scheduled order",
		Args:  cobra.ExactArgs(1),
	}
	return bindChange(command, bindID("order", (*client.Client).CancelOrder))
}

func newShowOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show ORDER",
		Short: "Show requested and delivered power, and why they differ",
		Args:  cobra.ExactArgs(1),
	}
	writeOrder := func(output io.Writer, order client.Order) {
		writeOrders(output, client.OrderList{Orders: []client.Order{order}})
	}
	return bindQuery(command, writeOrder, bindID("order", (*client.Client).GetOrder))
}

func newListOrdersCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List open orders and the newest ended ones", Args: cobra.NoArgs}
	endedCount := command.Flags().Int("ended", 10, "number of ended orders to list")
	return bindQuery(
		command,
		writeOrders,
		func(ctx context.Context, api *client.Client, _ []string) (client.OrderList, error) {
			return api.ListOrders(ctx, *endedCount)
		},
	)
}

func writeOrders(output io.Writer, list client.OrderList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("ORDER", "SCOPE", "STATE", "START", "DURATION", "REQUESTED", "DELIVERED", "READINGS")
	var reasons []string
	for _, order := range list.Orders {
		var duration, delivered, coverage any = "-", "-", "-"
		if order.DurationMS > 0 {
			duration = convertMilliseconds(order.DurationMS)
		}
		if order.Delivery != nil {
			coverage = order.Delivery.Coverage
			delivered = formatSum(order.Delivery.Delivered, order.Delivery.Coverage.ReportingCount)
			for _, reason := range order.Delivery.Reasons {
				reasons = append(reasons, fmt.Sprintf("Order %d differs: %s", order.ID, reason))
			}
		} else if !order.EndedAt.IsZero() {
			delivered, coverage = formatOrderRun(order)
		}
		if next := order.Interruption; next != nil {
			reasons = append(
				reasons,
				fmt.Sprintf(
					"Order %d ends early: order %d replaces it at %s",
					order.ID,
					next.OrderID,
					formatValue(next.At),
				),
			)
		}
		table.addRow(
			order.ID,
			cmp.Or(order.Region, "(fleet)"),
			order.State,
			order.Start,
			duration,
			order.Requested,
			delivered,
			coverage,
		)
	}
	for _, reason := range reasons {
		table.addRow(reason)
	}
}

// formatOrderRun describes what an ended order delivered, and the time that this covers.
func formatOrderRun(order client.Order) (delivered, coverage string) {
	run, coverage := order.Run, "ended "+formatValue(order.EndedAt)
	switch {
	case !order.EndedAt.After(order.Start):
		return "-", coverage + ", before its start"
	case run == nil:
		return "unknown", coverage
	case run.UnobservedMS > 0:
		coverage += fmt.Sprintf(", %s unobserved", convertMilliseconds(run.UnobservedMS))
	}
	if run.IsMissed {
		coverage += ", not met: " + run.Cause
	}
	return fmt.Sprintf("%s mean, %s", formatValue(run.MeanPower), formatValue(run.Energy)), coverage
}
