package api

import (
	"fmt"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// mismatchDivisor is the ratio of a registered rating to the difference that is no battery_mismatch.
	mismatchDivisor = 10
	// batteryFaults leaves out the timer test, which follows each start, the faults of the alarm meter_lost, and the
	// solar inverter, which is only displayed and may switch off every night.
	batteryFaults = ^(wire.FaultTimerUntested | meterFaults | wire.FaultSolarLost)
	meterFaults   = wire.FaultMeterLost | wire.FaultMeterUnresponsive
)

// hasDeviceFault ignores a lone invalid sample of the charge, which healthy batteries produce.
func hasDeviceFault(view *round.View, site units.SiteIndex) bool {
	status := &view.Records[site].Status
	return status.Faults&batteryFaults != 0 || status.Flags&wire.FlagDeviceFault != 0 || status.HasLastingChargeFault()
}

func describeDeviceFault(view *round.View, site units.SiteIndex) string {
	if faults := view.Records[site].Status.Faults & batteryFaults; faults != 0 {
		return joinCauses(faults)
	}
	return "the charge is invalid"
}

func hasLostMeter(view *round.View, site units.SiteIndex) bool {
	return view.Records[site].Status.Faults&meterFaults != 0
}

func describeLostMeter(view *round.View, site units.SiteIndex) string {
	return joinCauses(view.Records[site].Status.Faults & meterFaults)
}

func joinCauses(faults wire.Faults) string {
	var causes []string
	for _, description := range faults.ListDescriptions() {
		causes = append(causes, description.Cause)
	}
	return strings.Join(causes, ", and ")
}

// isReserveExportBlocked reports whether an export limit of 0 excludes a site in service from a commitment (E8).
func isReserveExportBlocked(view *round.View, site units.SiteIndex) bool {
	ledger, limit := &view.State.Ledger, view.State.Economics.GetTerms(site).Export
	return limit.IsSet && limit.Power == 0 && ledger.Policy.Commitment > 0 &&
		ledger.Rows[site].Service == escrow.InService
}

func hasBatteryMismatch(view *round.View, site units.SiteIndex) bool {
	status := &view.Records[site].Status
	return isMismatch(status.Capacity, view.State.Ledger.Rows[site].Capacity) ||
		isMismatch(status.RatedPower, view.State.Sites[site].RatedPower)
}

func isMismatch[T ~int64](installed, registered T) bool {
	return installed != 0 && max(installed-registered, registered-installed) > registered/mismatchDivisor
}

func describeBatteryMismatch(view *round.View, site units.SiteIndex) string {
	status := &view.Records[site].Status
	return fmt.Sprintf("%g kWh and %g kW are installed, but %g kWh and %g kW are registered",
		status.Capacity.KWh(), status.RatedPower.KW(),
		view.State.Ledger.Rows[site].Capacity.KWh(), view.State.Sites[site].RatedPower.KW())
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
