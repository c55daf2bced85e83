package runner

import (
	"context"
	"encoding/json"
	"fmt"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/cli"
	"zephra.example/zephra/internal/simulation/scenario"
)

// saveEconomics saves the scenario's tariffs, terms and prices. Each tariff has the name of its region.
func saveEconomics(ctx context.Context, api *client.Client, source *scenario.Scenario) error {
	for region := range source.Fleet.Regions {
		if entry := source.FindEconomics(region); entry != nil {
			if err := saveRegionEconomics(ctx, api, region, entry); err != nil {
				return fmt.Errorf("save the tariff and prices of region %q: %w", region, err)
			}
		}
	}
	return nil
}

func saveRegionEconomics(ctx context.Context, api *client.Client, region string, entry *scenario.Economics) error {
	terms := client.TermsUpdate{Region: region, TimeZone: &entry.TimeZone}
	if entry.Tariff != nil {
		terms.Tariff = &region
		if _, err := api.SetTariff(ctx, region, json.RawMessage(entry.Tariff.Source)); err != nil {
			return err
		}
	}
	_, err := api.UpdateTerms(ctx, terms)
	if err == nil && entry.Prices.Values != nil {
		_, err = api.SetPrices(ctx, region, cli.ConvertPrices(entry.Prices))
	}
	return err
}
