// Package commercial holds the replicated inputs of plans and earnings, and their rules: tariffs, the terms of sites,
// prices, past loads, saved plans and closed months.
package commercial

import "zephra.example/zephra/internal/protocol/lease"

// Inputs holds the saved inputs of plans and earnings. Its methods replace its slices instead of changing
// them, so a copy of the struct stays valid without a lock.
type Inputs struct {
	// Revision is the version of the newest change that can affect a plan. It is zero if there has been none.
	Revision lease.Version
	Tariffs  []Tariff
	// Terms is indexed by site, and Prices by region. Either may be shorter than the fleet.
	Terms  []Terms
	Prices []PriceBook
	// RealTimePrices settle the imbalance of trades. Everything else uses Prices, which are the day-ahead prices.
	RealTimePrices []PriceBook
	// GroupPrices ascends by scope.
	GroupPrices []GroupPrices
	// PastLoads is indexed like Terms.
	PastLoads []SavedPastLoad
	// ImportBound applies beside the import limit in the terms of its site.
	ImportBound ImportBound
}

// Update is a change of Inputs. Exactly one field is set.
type Update struct {
	SetTariff    *Tariff         `json:",omitempty"`
	DeleteTariff string          `json:",omitempty"`
	SetTerms     *TermsUpdate    `json:",omitempty"`
	SetPrices    *PriceUpdate    `json:",omitempty"`
	SetPastLoad  *PastLoadUpdate `json:",omitempty"`
}

// GetPrices returns the day-ahead prices of a region or a group.
func (i *Inputs) GetPrices(scope int) PriceBook { return i.GetMarketPrices(scope, DayAhead) }
