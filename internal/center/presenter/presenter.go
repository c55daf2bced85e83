// Package presenter converts a view of the replicated state and the live statuses to the types of package client, and
// to messages for operators. The API and the periodic jobs share it. It performs no I/O.
package presenter

import "zephra.example/zephra/internal/control/fleet"

// ConvertAll maps items to a slice that is never nil, so that JSON shows [] instead of null.
func ConvertAll[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

// AppendText appends text unless it is empty.
func AppendText(texts []string, text string) []string {
	if text == "" {
		return texts
	}
	return append(texts, text)
}

// ConvertTradePrice returns nil for a trade without a price.
func ConvertTradePrice(price fleet.TradePrice) *float64 {
	if !price.IsSet {
		return nil
	}
	return &price.PerMWh
}
