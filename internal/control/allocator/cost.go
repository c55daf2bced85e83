package allocator

import "math"

// reserveCostStep is the daily cost of a kWh of reserve below which sites count as equal.
const reserveCostStep = 0.02

// ClassifyCost returns the Site.Cost for a daily cost of a kWh of reserve. It rounds to powers of two,
// so that reserve stays spread and forecast noise moves none.
func ClassifyCost(perKWhDay float64) float64 { return math.Logb(1 + max(perKWhDay, 0)/reserveCostStep) }
