// Package examples embeds fictional inputs for the demo: a tariff, and one week of load and prices.
package examples

import _ "embed" // For the files below.

// TimeZone is the time zone of the examples.
const TimeZone = "America/Los_Angeles"

var (
	// Tariff is a time-of-use rate with demand charges.
	//go:embed tariff.json
	Tariff []byte
	// Load is the hourly load of an office.
	//go:embed load.csv
	Load string
	// Prices are hourly, with negative prices at noon and a spike on Wednesday evening.
	//go:embed prices.csv
	Prices string
)
