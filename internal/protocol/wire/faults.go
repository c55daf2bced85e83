package wire

// Faults is a set of conditions that keep a site's equipment from normal operation.
type Faults uint32

// Members of Faults, in the order of faultDescriptions.
const (
	FaultUnreachable Faults = 1 << iota
	FaultCommandRefused
	FaultTripped
	FaultStopped
	FaultDisconnected
	FaultReplaced
	FaultTimerUntested
	FaultTimerFailed
	FaultOppositeSign
	FaultUncontrolled
	FaultConflict
	FaultShortfall
	FaultWarning
	FaultMeterLost
	FaultSolarLost
	// FaultMeterUnresponsive accompanies FaultMeterLost.
	FaultMeterUnresponsive
	FaultPowerUnknown
	// FaultSharedInverter accompanies FaultConflict.
	FaultSharedInverter
	// FaultLocalControl accompanies FaultStopped if the inverter is not also off, and so may run at any power.
	FaultLocalControl
	// FaultRenewalOverdue concerns the controller's certificate, and does not affect its power.
	FaultRenewalOverdue
)

const (
	// FaultsWithoutReserve make a battery's energy undeliverable, so it confirms no share (E8).
	FaultsWithoutReserve = FaultTripped | FaultStopped | FaultDisconnected | FaultReplaced | FaultTimerFailed |
		FaultOppositeSign | FaultUncontrolled | FaultSharedInverter
	// FaultsWithoutPower make a site command zero power and offer none.
	FaultsWithoutPower = FaultsWithoutReserve | FaultUnreachable | FaultTimerUntested | FaultConflict
	// FaultsWithoutRest mean that the power is not measured, or that the controller is not alone in setting it.
	FaultsWithoutRest = FaultUnreachable | FaultPowerUnknown | FaultUncontrolled | FaultConflict |
		FaultSharedInverter | FaultLocalControl
)

// FaultDescription is the text that operators see for one member of Faults.
type FaultDescription struct{ Name, Cause string }

var faultDescriptions = []FaultDescription{
	{"inverter_unreachable", "the inverter does not answer"},
	{"command_refused", "the inverter refuses commands or does not retain them"},
	{"tripped", "the inverter or battery has tripped on a fault"},
	{"stopped", "the inverter is switched off or under local control"},
	{"disconnected", "the inverter is disconnected from the grid or the battery"},
	{"replaced", "the inverter's serial number or ratings have changed, so the controller needs a restart"},
	{"timer_untested", "the test of the reversion timer has not finished"},
	{"timer_failed", "the reversion timer does not stop the inverter"},
	{"opposite_sign", "the inverter runs in the direction opposite to its setpoint"},
	{"uncontrolled", "the inverter runs at a power that was not commanded"},
	{"conflict", "the inverter was reset or has another client"},
	{"shortfall", "the inverter discharges less than commanded"},
	{"warning", "the inverter or battery reports a warning"},
	{"meter_lost", "the building meter gives no valid reading"},
	{"solar_lost", "the solar inverter gives no valid reading"},
	{"meter_unresponsive", "the meter does not follow the battery: it is stuck, slow, reversed or not the grid's"},
	{"power_unknown", "the inverter reports no value for its power"},
	{"shared_inverter", "a second controller or another client keeps commanding the inverter"},
	{"local_control", "its power is set at the inverter itself"},
	{"renewal_overdue", "the controller cannot renew its certificate, and its log has the cause"},
}

// ListDescriptions describes each member of f. It omits members that only a newer release defines.
func (f Faults) ListDescriptions() []FaultDescription {
	var descriptions []FaultDescription
	for index, description := range faultDescriptions {
		if f&(1<<index) != 0 {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions
}
