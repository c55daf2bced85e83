package client

import "encoding/json"

// A sum over no reading is unknown. It is null in JSON, and zero in Go, where its Coverage tells the two apart.

// readingSums replaces the fields of Totals that have the same JSON names.
type readingSums struct {
	Charge       *WattHours `json:"charge_wh"`
	Tradable     *WattHours `json:"tradable_wh"`
	FreeCapacity *WattHours `json:"free_capacity_wh"`
	Power        *Watts     `json:"power_w"`
}

func getKnownSum[Sum any](sum Sum, readingCount int) *Sum {
	if readingCount == 0 {
		return nil
	}
	return &sum
}

func (t Totals) getReadingSums() readingSums {
	chargeCount := t.ReachableCount - t.UnknownChargeCount
	return readingSums{
		Charge: getKnownSum(t.Charge, chargeCount), Tradable: getKnownSum(t.Tradable, chargeCount),
		FreeCapacity: getKnownSum(t.FreeCapacity, chargeCount),
		Power:        getKnownSum(t.Power, t.Coverage.ReportingCount),
	}
}

// MarshalJSON encodes each unknown sum as null.
func (r Region) MarshalJSON() ([]byte, error) {
	type fields Region
	return json.Marshal(struct {
		fields
		readingSums
	}{fields(r), r.getReadingSums()})
}

// MarshalJSON encodes each unknown sum as null.
func (s FleetStatus) MarshalJSON() ([]byte, error) {
	type fields FleetStatus
	return json.Marshal(struct {
		fields
		readingSums
	}{fields(s), s.getReadingSums()})
}

// MarshalJSON encodes an unknown delivered power as null.
func (d Delivery) MarshalJSON() ([]byte, error) {
	type fields Delivery
	return json.Marshal(struct {
		Delivered *Watts `json:"delivered_w"`
		fields
	}{getKnownSum(d.Delivered, d.Coverage.ReportingCount), fields(d)})
}

// MarshalJSON encodes an unknown delivered power as null.
func (s FleetSample) MarshalJSON() ([]byte, error) {
	type fields FleetSample
	return json.Marshal(struct {
		fields
		Delivered *Watts `json:"delivered_w"`
	}{fields(s), getKnownSum(s.Delivered, s.Coverage.ReportingCount)})
}

// MarshalJSON encodes the amounts of a month without readings as null.
func (r EarningsReport) MarshalJSON() ([]byte, error) {
	type fields EarningsReport
	if r.Coverage.ReportingCount > 0 {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		unknownAmounts
	}{fields: fields(r)})
}

// HasReadings reports whether the site's amounts are known.
func (s SiteEarnings) HasReadings() bool { return s.MeteredMS > 0 || s.Earnings != Earnings{} }

// MarshalJSON encodes the amounts of a site without readings as null.
func (s SiteEarnings) MarshalJSON() ([]byte, error) {
	type fields SiteEarnings
	if s.HasReadings() {
		return json.Marshal(fields(s))
	}
	return json.Marshal(struct {
		fields
		unknownAmounts
	}{fields: fields(s)})
}

// unknownAmounts shadows the amounts of an embedded Earnings with null.
type unknownAmounts struct {
	BillWithoutBattery any `json:"bill_without_battery"`
	BillWithBattery    any `json:"bill_with_battery"`
	Savings            any `json:"savings"`
	Revenue            any `json:"revenue"`
}
