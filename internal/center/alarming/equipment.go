package alarming

import (
	"cmp"
	"fmt"
	"strings"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func describeDeviceFault(view *round.View, site units.SiteIndex) string {
	if faults := view.Records[site].Status.Faults & presenter.BatteryFaults; faults != 0 {
		return joinCauses(faults)
	}
	return "the charge is invalid"
}

func hasLostMeter(view *round.View, site units.SiteIndex) bool {
	return view.Records[site].Status.Faults&presenter.MeterFaults != 0
}

func describeLostMeter(view *round.View, site units.SiteIndex) string {
	return joinCauses(view.Records[site].Status.Faults & presenter.MeterFaults)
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

// isStoppedBelowFloor includes a pending floor, which a stopped battery does not approach (S5).
func isStoppedBelowFloor(view *round.View, site units.SiteIndex) bool {
	status := &view.Records[site].Status
	return status.HasStop() && status.Flags&wire.FlagChargeInvalid == 0 &&
		status.Charge < view.State.Ledger.Rows[site].GetBase()
}

// runsOutOfService reports whether a battery that should be stopped has a measured power.
func runsOutOfService(view *round.View, site units.SiteIndex) bool {
	status := &view.Records[site].Status
	return view.State.Ledger.Rows[site].Service == escrow.OutOfService && view.GetDrainCause(site) != "" &&
		!lease.IsAtRest(cmp.Or(status.Power, status.BackupPower), view.State.Sites[site].RatedPower)
}

func describeBatteryMismatch(view *round.View, site units.SiteIndex) string {
	status := &view.Records[site].Status
	return fmt.Sprintf("%g kWh and %g kW are installed, but %g kWh and %g kW are registered",
		status.Capacity.KWh(), status.RatedPower.KW(),
		view.State.Ledger.Rows[site].Capacity.KWh(), view.State.Sites[site].RatedPower.KW())
}
