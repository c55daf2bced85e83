package controller

import (
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// offlineFollower holds the setpoints that apply after the lease (F1). The zero value holds none.
type offlineFollower struct {
	// origin is the send time of the envelope's anchor. The last change of setpoints is to zero.
	origin    units.Instant
	setpoints lease.Timetable
}

func newOfflineFollower(origin units.Instant, envelope *lease.Envelope) offlineFollower {
	return offlineFollower{origin: origin, setpoints: envelope.Offline.LimitSetpoints(0)}
}

// replaceFallback returns target with the offline setpoint in place of the fallback, while that setpoint is not zero.
// Like a trade under a lease it then outranks the demand limit (D1), and no command outlasts the timetable (S2).
func (f *offlineFollower) replaceFallback(now units.Instant, target goal) goal {
	if setpoint := f.setpoints.GetPower(now.Sub(f.origin)); setpoint != 0 && now >= target.leaseEnd {
		target.setpoint, target.power, target.meter.Demand = setpoint, target.fallbackPower, lease.MeterLimit{}
		target.leaseEnd = f.origin.Add(f.setpoints.GetLastChange())
	} else if now < target.leaseEnd && len(f.setpoints.Changes) > 0 {
		target.offlinePower = target.fallbackPower.Clamp(f.setpoints.GetPower(target.leaseEnd.Sub(f.origin)))
		if target.offlinePower != 0 {
			target.offlineEnd = target.leaseEnd.Add(f.getNextChange(target.leaseEnd))
		}
	}
	return target
}

// continueOffline returns the power of the next command under a lease, and the time by which that command must end.
// A device with a coarse timer would pause before the end of the lease, so it gets a command that the offline setpoint
// or the import limit covers too, once one of power alone would not last until the next tick.
func (r *regulator) continueOffline(now units.Instant, power units.Watts, target goal) (units.Watts, units.Instant) {
	if importLimit := target.meter.Import; importLimit.IsSet && now < target.leaseEnd && r.meterLostSince == 0 {
		// The import limit needs no lease, and outranks the offline setpoint (D1).
		required := computeMeterRange(lease.MeterLimits{Import: importLimit}, r.loadEstimator.getRange()).Min
		if required > max(target.offlinePower, 0) {
			target.offlinePower, target.offlineEnd = required, target.leaseEnd.Add(CommandTimeout)
		}
	}
	covered := units.LimitAmount(power, target.offlinePower)
	if r.nameplate.MinTimeout == 0 || covered == 0 ||
		covered != power && target.leaseEnd.Sub(now) >= lease.ReportInterval+r.nameplate.MinTimeout {
		return power, target.leaseEnd
	}
	return covered, target.offlineEnd
}

// getNextChange returns the time from now to the next change of the setpoint, or lease.Never.
func (f *offlineFollower) getNextChange(now units.Instant) time.Duration {
	offset := now.Sub(f.origin)
	if next := f.setpoints.GetNextChange(offset); next != lease.Never {
		return next - offset
	}
	return lease.Never
}

// describeTimetable returns the history record of the setpoints, or nil if there are none.
func (f *offlineFollower) describeTimetable() *history.OfflineTimetable {
	if len(f.setpoints.Changes) == 0 {
		return nil
	}
	powers := f.setpoints.GetRange(0)
	return &history.OfflineTimetable{End: f.setpoints.GetLastChange(), MinPower: powers.Min, MaxPower: powers.Max}
}

// HoldsOfflineTimetable reports whether the site would follow any setpoint after its lease, from now on.
// The zero Site holds none.
func (s *Site) HoldsOfflineTimetable(now units.Instant) bool {
	return s.controller != nil && s.controller.offline.getNextChange(now) != lease.Never
}
