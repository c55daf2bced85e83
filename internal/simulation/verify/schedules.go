package verify

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

// SaleReport describes one schedule that was saved. Its energies add charge and discharge.
type SaleReport struct {
	Region       string  `json:"region,omitempty"`
	AcceptedS    float64 `json:"accepted_s"`
	SoldMWh      float64 `json:"sold_mwh"`
	DisplacedMWh float64 `json:"displaced_mwh"`
	MissingMWh   float64 `json:"missing_mwh"`
	// NetMWh is the sold discharge less the sold charge, and SettledMWh the net energy that settlement gave it.
	NetMWh         float64 `json:"net_mwh"`
	SettledMWh     float64 `json:"settled_mwh"`
	IsNamedByAlarm bool    `json:"named_by_alarm"`
}

// checkSales requires that each sale is delivered and settled, or that its shortfall has a cause and an alarm (D4).
func (a *analysis) checkSales(fleet *tracking.Fleet, sales []tracking.SaleOutcome) {
	disruptions := a.listDisruptions()
	for _, sale := range sales {
		sold := a.requests[sale.ID].Schedule
		sale.ID = sold.ID
		isNamed := a.isNamedByAlarm("schedule_", sold.ID)
		a.report.Sales = append(a.report.Sales, SaleReport{
			Region: sale.Region, AcceptedS: a.getSeconds(sale.Start), SoldMWh: convertToMWh(sale.SoldWh),
			DisplacedMWh: convertToMWh(sale.DisplacedWh), MissingMWh: convertToMWh(sale.MissingWh),
			NetMWh: convertToMWh(sale.NetWh), SettledMWh: convertToMWh(a.checkSettledSale(fleet, &sale, sold)),
			IsNamedByAlarm: isNamed,
		})
		err := sale.CheckDelivery(disruptions.Affects(sale.Interval), isNamed || len(a.alarms) == 0)
		if a.countCheck(Sale, err != nil) {
			a.addViolation(Sale, sale.End, "%v", err)
		}
	}
}

// listDisruptions returns the faults, and the changes that may have been saved.
func (a *analysis) listDisruptions() (disruptions tracking.Disruptions) {
	disruptions.Faults = a.faultTimes
	for _, r := range a.requests {
		saved := r.getInterval().export()
		switch {
		case r.Outcome == history.Refused:
		case r.Raise != nil:
			disruptions.Raises = append(disruptions.Raises, tracking.Raise{Saved: saved, Until: r.Raise.Until})
		case r.ResumedStop != 0 || r.Service != nil && r.Service.IsInService:
			disruptions.Returns = append(disruptions.Returns, saved)
		case r.Stop != nil || r.Limit != nil || r.Service != nil || r.Decommission != nil:
			disruptions.Restrictions = append(disruptions.Restrictions, saved)
		}
	}
	return disruptions
}

// isNamedByAlarm reports whether an alarm whose name starts with namePrefix had the trade id as a subject.
func (a *analysis) isNamedByAlarm(namePrefix string, id uint64) bool {
	namesTrade := func(alarm history.Alarm) bool {
		return strings.HasPrefix(alarm.Name, namePrefix) &&
			slices.Contains(alarm.SubjectIDs, strconv.FormatUint(id, 10))
	}
	return slices.ContainsFunc(a.alarms, func(alarms *history.Alarms) bool {
		return slices.ContainsFunc(alarms.Active, namesTrade)
	})
}

// appendSchedule appends the intervals of r under id.
func (a *analysis) appendSchedule(claims []tracking.Claim, r request, id uint64) []tracking.Claim {
	schedule := r.Schedule
	for index, power := range schedule.Powers {
		start := schedule.Start.Add(time.Duration(index) * schedule.Interval)
		part := history.Order{Region: schedule.Region, Power: power, Start: start, Duration: schedule.Interval}
		claim := a.convertClaim(r, part, tracking.Sale, id)
		claim.Cancellation = a.findWithdrawal(schedule.ID).export()
		claims = append(claims, claim)
	}
	return claims
}

// findWithdrawal bounds the time at which a schedule was withdrawn. It returns zero if it was not.
func (a *analysis) findWithdrawal(scheduleID uint64) interval {
	for _, r := range a.requests {
		switch {
		case scheduleID == 0 || r.WithdrawnSchedule != scheduleID:
		case r.Outcome == history.Saved:
			return interval{r.ScheduledAt, r.repliedAt}
		case r.Outcome == history.Unknown:
			return interval{r.ScheduledAt, endOfTime}
		}
	}
	return interval{}
}

// isSurelyDeliverable reports whether the sites in contact could have held the highest power of r in each direction
// until all of its energy in that direction was delivered. It does not model tariffs or other targets, and so is false
// beside any.
func (a *analysis) isSurelyDeliverable(r request) bool {
	mayCompete := func(other request) bool {
		isOpen := other.Schedule != nil || other.Award != nil ||
			other.Commitment != nil || other.Raise != nil || other.Order != nil &&
			other.getExpiry(other.Order).end > r.SentAt
		return isOpen && other.Outcome != history.Refused && other.SentAt < r.repliedAt
	}
	if a.run.HasPlans || a.computeSpareEnergy(r.SentAt) < 0 || slices.ContainsFunc(a.requests, mayCompete) {
		return false
	}
	for _, sign := range []float64{1, -1} {
		var peakW, energyWh, availableW float64
		for _, power := range r.Schedule.Powers {
			peakW = max(peakW, sign*float64(power))
			energyWh += max(sign*float64(power), 0) * r.Schedule.Interval.Hours()
		}
		for _, s := range a.sites {
			isInContact := !s.possibleOutages.overlaps(r.getInterval().extendBack(recoveryTime))
			isWorking := s.leases.contains(r.getInterval()) && !s.battery.hasInjectedEvent(interval{0, r.repliedAt})
			isWorking = isWorking && !s.mayBeDrained(r.getInterval())
			freeWh := float64(s.Capacity) - s.getCharge(r.SentAt)
			if sign > 0 {
				freeWh = (s.getCharge(r.SentAt) - s.findState(r.SentAt).getTotalFloor()) / a.addLosses(1)
			}
			if s.isInScope(r.Schedule.Region) && isInContact && isWorking && peakW > 0 {
				availableW += min(float64(s.RatedPower), freeWh*peakW/energyWh)
			}
		}
		if tracking.SellableFraction*availableW < peakW {
			return false
		}
	}
	return true
}
