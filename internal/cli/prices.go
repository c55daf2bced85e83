package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/importer/series"
)

func newPricesCommand() *cobra.Command {
	return newGroup(
		"prices",
		"Save and show the wholesale prices of regions and groups",
		newSetPricesCommand(),
		newShowPricesCommand(),
	)
}

func addMarketFlag(command *cobra.Command) (getMarket func() client.Market) {
	isRealTime := command.Flags().Bool("real-time", false, "real-time prices, which settle the imbalance of trades")
	return func() client.Market {
		if *isRealTime {
			return client.RealTime
		}
		return ""
	}
}

func addTradePriceFlag(command *cobra.Command, target **float64) {
	parsePrice := func(text string) (float64, error) {
		price, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(price) || math.IsInf(price, 0) {
			return 0, fmt.Errorf("%q is not a number such as 85.50", text)
		}
		return price, nil
	}
	addOptionalFlag(command, target, parsePrice, "price", "the trade's `price` per MWh; the market's by default")
}

// ConvertPrices returns the API form of prices per MWh.
func ConvertPrices(source series.Series) client.Prices {
	prices := client.Prices{
		Start:           source.Start,
		IntervalMinutes: int(source.Step.Minutes()),
		PerMWh:          make([]*float64, len(source.Values)),
	}
	for index, price := range source.Values {
		if !math.IsNaN(price) {
			prices.PerMWh[index] = &price
		}
	}
	return prices
}

func newSetPricesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set SCOPE FILE",
		Short:   "Save prices from a market's CSV; they replace saved prices of the same intervals",
		Args:    cobra.ExactArgs(2),
		Example: "  zephra prices set north day-ahead.csv --zone HB_NORTH",
	}
	var options series.Options
	AddPriceFlags(command.Flags(), &options)
	getMarket := addMarketFlag(command)
	acceptsAnyMarket := command.Flags().Bool("any-market", false,
		"save the prices even if the file names another market, such as intraday")
	return bindFileChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			options.IsRealTime = getMarket() == client.RealTime
			options.ChecksMarket = !*acceptsAnyMarket
			file, err := series.ReadPriceFile(arguments[1], options)
			if err != nil {
				return client.Change{}, err
			}
			summary := fmt.Sprintf(
				"read %d intervals of %s from %s to %s",
				len(file.Values),
				file.Step,
				file.Start.Format(time.RFC3339),
				file.End().Format(time.RFC3339),
			)
			writeNotes(command, slices.Concat(file.Notes, file.Summary, []string{summary}))
			prices := ConvertPrices(file.Series)
			prices.Market = getMarket()
			if err := previewIfDryRun(command, writePrices, prices); err != nil {
				return client.Change{}, err
			}
			return api.SetPrices(ctx, arguments[0], prices)
		},
	)
}

func newShowPricesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show SCOPE",
		Short: "Show saved prices, one row for each change",
		Args:  cobra.ExactArgs(1),
	}
	var from, to time.Time
	addFlag(command, &from, parseTime, "from", "start `time`, in RFC 3339 or relative such as -1h; now by default")
	addFlag(command, &to, parseTime, "to", "end `time`; 24 hours after --from by default")
	getMarket := addMarketFlag(command)
	return bindQuery(
		command,
		writePrices,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Prices, error) {
			return api.GetMarketPrices(ctx, arguments[0], getMarket(), from, to)
		},
	)
}

func writePrices(output io.Writer, prices client.Prices) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("START", "PRICE PER MWH")
	texts := slices.Repeat([]string{"none"}, len(prices.PerMWh))
	for index, price := range prices.PerMWh {
		if price != nil {
			texts[index] = formatAmount(*price)
		}
		if index == 0 || texts[index] != texts[index-1] {
			table.addRow(prices.Start.Add(time.Duration(index*prices.IntervalMinutes)*time.Minute), texts[index])
		}
	}
}
