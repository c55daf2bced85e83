package presenter

import (
	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// mismatchDivisor is the ratio of a registered rating to the difference that is no battery_mismatch.
	mismatchDivisor = 10
	// BatteryFaults leaves out the timer test, which follows each start, the faults with their own alarm, and the
	// solar inverter, which is only displayed and may switch off every night.
	BatteryFaults = ^(wire.FaultTimerUntested | MeterFaults | wire.FaultSolarLost | wire.FaultRenewalOverdue)
	// MeterFaults are the faults of the alarm meter_lost.
	MeterFaults = wire.FaultMeterLost | wire.FaultMeterUnresponsive
)

// HasDeviceFault ignores a lone invalid sample of the charge, which healthy batteries produce.
func HasDeviceFault(view *round.View, site units.SiteIndex) bool {
	status := &view.Records[site].Status
	return status.Faults&BatteryFaults != 0 || status.Flags&wire.FlagDeviceFault != 0 || status.HasLastingChargeFault()
}

// IsMismatch reports whether a known installed rating differs much from the registered one.
func IsMismatch[T ~int64](installed, registered T) bool {
	return installed != 0 && max(installed-registered, registered-installed) > registered/mismatchDivisor
}

// HasBatteryMismatch reports whether a site's installed capacity or power differs much from the registered one.
func HasBatteryMismatch(view *round.View, site units.SiteIndex) bool {
	status := &view.Records[site].Status
	return IsMismatch(status.Capacity, view.State.Ledger.Rows[site].Capacity) ||
		IsMismatch(status.RatedPower, view.State.Sites[site].RatedPower)
}

// convertEquipment describes the devices in a site's newest status.
func convertEquipment(view *round.View, site units.SiteIndex) client.Equipment {
	status := &view.Records[site].Status
	equipment := client.Equipment{
		InstalledCapacity: status.Capacity, InstalledPower: status.RatedPower, Derating: status.Derating,
		IsUnmetered: status.IsUnmetered,
	}
	for _, description := range status.Faults.ListDescriptions() {
		equipment.Faults = append(equipment.Faults, client.DeviceFault(description))
	}
	if status.HasSolar {
		equipment.Solar = new(status.Solar)
	}
	if load := max(status.BackupPower, status.Load); status.Flags&wire.FlagIslanded != 0 && load > 0 {
		energy := max(status.Charge-status.RestLevel, 0)
		equipment.BackupHours = new(float64(energy) * view.State.Economics.GetTerms(site).Efficiency / float64(load))
	}
	return equipment
}
