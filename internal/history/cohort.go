package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Cohort describes synthetic sites that all events treat alike. Their history has only sums.
type Cohort struct {
	// Region is the path of the innermost scope of the sites that an event names.
	Region     string      `json:"region,omitempty"`
	SiteCount  int         `json:"site_count"`
	RatedPower units.Watts `json:"rated_w"`
}

// CohortTotals holds sums over synthetic sites.
type CohortTotals struct {
	// Power is the batteries' true power, and Setpoint that of the newest envelopes.
	Power    units.Watts `json:"w,omitempty"`
	Setpoint units.Watts `json:"setpoint_w,omitempty"`
	// MinPower and MaxPower bound the power that the center could ask for. A site without a lease, or that must recharge,
	// counts at its power.
	MinPower units.Watts `json:"min_w,omitempty"`
	MaxPower units.Watts `json:"max_w,omitempty"`
	// Held is the part of the shares that charge covers. LeasedHeld counts only the sites with a lease.
	Held        units.WattHours `json:"held_wh,omitempty"`
	LeasedHeld  units.WattHours `json:"leased_wh,omitempty"`
	LeasedCount int             `json:"leased,omitempty"`
	// StoppedCount counts the sites that have an operator's stop, and no power except for self-discharge.
	StoppedCount int `json:"stopped,omitempty"`
	// BelowFloorCount counts the times that a site's charge has fallen below its active floor.
	BelowFloorCount int `json:"below_floor,omitempty"`
}

// Add returns the sum of t and other.
func (t CohortTotals) Add(other CohortTotals) CohortTotals { return t.addMultiple(other, 1) }

// Subtract returns t less other.
func (t CohortTotals) Subtract(other CohortTotals) CohortTotals { return t.addMultiple(other, -1) }

func (t CohortTotals) addMultiple(other CohortTotals, factor int) CohortTotals {
	t.Power += units.Watts(factor) * other.Power
	t.Setpoint += units.Watts(factor) * other.Setpoint
	t.MinPower += units.Watts(factor) * other.MinPower
	t.MaxPower += units.Watts(factor) * other.MaxPower
	t.Held += units.WattHours(factor) * other.Held
	t.LeasedHeld += units.WattHours(factor) * other.LeasedHeld
	t.LeasedCount += factor * other.LeasedCount
	t.StoppedCount += factor * other.StoppedCount
	t.BelowFloorCount += factor * other.BelowFloorCount
	return t
}

// CohortChange is what some sites of a cohort have added to its totals since their previous record.
type CohortChange struct {
	// Cohort is an index into Run.Cohorts. NodeID is that of the sites' gateway.
	Cohort int `json:"cohort"`
	NodeID int `json:"node"`
	CohortTotals
	// RenewalCount counts the renewals. Gaps lists those that came at least MinRenewalGap after the previous one.
	RenewalCount int          `json:"renewals,omitempty"`
	Gaps         []RenewalGap `json:"gaps,omitempty"`
	// Lag is the most by which the gateway ran a timer or a message of its sites late.
	Lag time.Duration `json:"lag_ns,omitempty"`
}

// MinRenewalGap is the least RenewalGap.Duration. No check limits a gap to less.
const MinRenewalGap = 9 * time.Second

// RenewalGap counts the sites whose newest two renewals are Duration apart.
type RenewalGap struct {
	Duration time.Duration `json:"duration_ns"`
	Count    int           `json:"count"`
}
