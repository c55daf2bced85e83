package economics

import (
	"sync"
	"time"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Pass holds what the plans of all sites share in one replan of the fleet. It is safe for concurrent use.
type Pass struct {
	// inputs has only Time and Saved.
	inputs Inputs
	// pastEnd is the end of the telemetry that the plans use.
	pastEnd time.Time

	mutex    sync.Mutex
	groups   *groupSet
	prepared map[*Group]*planningGroup
}

// planningGroup holds the calendars of a Group in one Pass.
type planningGroup struct {
	*Group
	tariffSource     string
	future           planner.Calendar
	monthStart       time.Time
	getPast          func() planner.Calendar
	getEarlierMonths func() []planner.Calendar
}

// NewPass returns the pass for plans that start at now.
func NewPass(now time.Time, saved commercial.Inputs) *Pass {
	return &Pass{
		inputs: Inputs{Time: now, Saved: saved}, pastEnd: now.Add(-ingestDelay).Truncate(telemetry.TotalInterval),
		groups: newGroupSet(&saved), prepared: map[*Group]*planningGroup{},
	}
}

func (p *Pass) getGroup(site *Site) (*planningGroup, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sites, err := p.groups.getGroup(site)
	if err == nil && p.prepared[sites] == nil {
		p.prepared[sites] = p.prepareGroup(sites)
	}
	return p.prepared[sites], err
}

func (p *Pass) prepareGroup(sites *Group) *planningGroup {
	group := &planningGroup{
		Group: sites, future: sites.buildHorizon(p.inputs.Time),
		monthStart: tariff.GetMonthStart(p.pastEnd.In(sites.Location)),
	}
	if sites.Tariff != nil {
		group.tariffSource = string(sites.Tariff.Source)
	}
	group.getPast = sync.OnceValue(func() planner.Calendar {
		return sites.BuildCalendar(p.pastEnd.Add(-historyLength), p.pastEnd, telemetry.TotalInterval)
	})
	group.getEarlierMonths = sync.OnceValue(func() []planner.Calendar {
		return sites.BuildMonths(sites.GetCarryoverStart(group.monthStart), group.monthStart)
	})
	return group
}

// Batch holds the inputs of some sites' plans that only the leader has.
type Batch struct {
	Sites []BatchSite
	// SalesRevision is that of the reservation behind the duties.
	SalesRevision uint64
}

// BatchSite is a site and its part of the fleet's sales. Duties is empty, or has an element for each slot of its plan.
type BatchSite struct {
	Site
	Duties []planner.Duty
}

// PrepareBatch adds to sites their duties in reservation, which may be nil.
func (p *Pass) PrepareBatch(sites []Site, reservation *capability.Reservation) (*Batch, error) {
	batch := &Batch{Sites: make([]BatchSite, len(sites)), SalesRevision: reservation.GetRevision()}
	for position := range sites {
		site := &sites[position]
		group, err := p.getGroup(site)
		if err != nil {
			return nil, err
		}
		batch.Sites[position] = BatchSite{*site, listDuties(reservation, site, group.future)}
	}
	return batch, nil
}
