package economics

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	horizon     = 24 * time.Hour
	defaultStep = 15 * time.Minute
	// stepCount is the length of a plan. The second step starts on time whenever the next plan arrives.
	stepCount = 2
	// historyLength covers the billing month.
	historyLength = 32 * 24 * time.Hour
	// ingestDelay is the time for live readings to be saved, and backlogDelay that for a returning site's backlog.
	ingestDelay  = 20 * time.Second
	backlogDelay = 2 * time.Minute
	// spareDuration is the time over which an order may use a site's spare energy. It exceeds the time between plans.
	spareDuration = 5 * time.Minute
	// lookbacksPerTask is the number of sites, of SitesPerTask, whose earlier months one replan reads for a ratchet.
	// Reading a year of every site at once would delay a Replanner's first plans by minutes.
	lookbacksPerTask = 2
)

// Replanner computes plans. It keeps only what it can recompute from telemetry, so any voter can start
// with the zero value. It is not safe for concurrent use.
type Replanner struct {
	sites map[units.SiteIndex]*siteMemory
}

// siteMemory is what a Replanner keeps of one site between plans.
type siteMemory struct {
	history planner.History
	// tariffSource, timeZone and pastRevision are those under which history was observed.
	tariffSource, timeZone string
	pastRevision           lease.Version
	// earlierPeaksKW holds the peaks of the months before lookbackEnd, if that is set.
	earlierPeaksKW []float64
	lookbackEnd    time.Time
	// readUntil is the end of the telemetry that was read, and observedUntil that of its last complete interval.
	readUntil, observedUntil time.Time
	// rereadAt, if set, is when a backlog will have filled a gap in history.
	rereadAt time.Time

	setpoint units.Watts
	basis    setpointBasis
}

// setpointBasis holds the inputs whose change permits a new setpoint. The planner treats the running slot
// as whole, so a setpoint from each replan would spread the same energy ever thinner and never finish.
type setpointBasis struct {
	slotEnd       fleet.UnixMilli
	revision      lease.Version
	floor         units.WattHours
	salesRevision uint64
	isSold        bool
}

// ComputePlans returns a plan for each site of the fleet, by site index.
func (r *Replanner) ComputePlans(
	ctx context.Context,
	inputs *Inputs,
	readUsage telemetry.UsageReader,
) ([]round.SitePlan, error) {
	pass := NewPass(inputs.Time, inputs.Saved)
	batch, err := pass.PrepareBatch(inputs.Sites, inputs.Reservation)
	if err != nil {
		return nil, err
	}
	plans, err := r.PlanBatch(ctx, pass, batch, readUsage)
	bySite := make([]round.SitePlan, inputs.FleetSize)
	for position, plan := range plans {
		bySite[inputs.Sites[position].Index] = plan
	}
	return bySite, err
}

// PlanBatch returns a plan for each of batch.Sites, which must be distinct.
func (r *Replanner) PlanBatch(ctx context.Context, pass *Pass, batch *Batch, readUsage telemetry.UsageReader,
) ([]round.SitePlan, error) {
	if r.sites == nil {
		r.sites = map[units.SiteIndex]*siteMemory{}
	}
	groups := make([]*planningGroup, len(batch.Sites))
	for position := range batch.Sites {
		site := &batch.Sites[position]
		group, err := pass.getGroup(&site.Site)
		if err != nil {
			return nil, err
		}
		if count := len(site.Duties); count != 0 && count != len(group.future.Intervals) {
			return nil, fmt.Errorf("site %q has %d duties, expected %d", site.ID, count, len(group.future.Intervals))
		}
		if groups[position] = group; r.sites[site.Index] == nil {
			r.sites[site.Index] = &siteMemory{}
		}
	}
	plans := make([]round.SitePlan, len(batch.Sites))
	var tasks errgroup.Group
	tasks.SetLimit(ComputeWorkerCount())
	for first := 0; first < len(plans); first += SitesPerTask {
		tasks.Go(func() (err error) {
			task := planningTask{Pass: pass, readUsage: readUsage, salesRevision: batch.SalesRevision}
			for position := first; position < min(first+SitesPerTask, len(plans)) && err == nil; position++ {
				site := &batch.Sites[position]
				if err = cmp.Or(
					ctx.Err(),
					task.updateMemory(r.sites[site.Index], &site.Site, groups[position]),
				); err == nil {
					plans[position] = task.planSite(r.sites[site.Index], site, groups[position].future)
				}
			}
			return err
		})
	}
	return plans, tasks.Wait()
}

// planningTask plans up to SitesPerTask sites in one goroutine.
type planningTask struct {
	*Pass
	readUsage     telemetry.UsageReader
	salesRevision uint64
	lookbackCount int
	// solver, intervals and newHistory are reused from site to site.
	solver     planner.Planner
	intervals  []telemetry.IntervalUsage
	newHistory planner.History
}

// updateMemory brings the history of site up to date.
func (t *planningTask) updateMemory(memory *siteMemory, site *Site, group *planningGroup) error {
	memory.dropOutdated(group.tariffSource, group.Location.String(), t.inputs.Saved.GetPastLoad(site.Index).Revision)
	if err := t.updateHistory(memory, site, group); err != nil {
		return fmt.Errorf("read the usage of site %q: %w", site.ID, err)
	}
	if group.hasRatchet() && !memory.lookbackEnd.Equal(group.monthStart) && t.lookbackCount < lookbacksPerTask {
		t.lookbackCount++
		if err := memory.readEarlierPeaks(site, &t.inputs, group.getEarlierMonths(), t.readUsage); err != nil {
			return err
		}
		memory.lookbackEnd = group.monthStart
	}
	memory.history.AddEarlierPeaks(memory.lookbackEnd, memory.earlierPeaksKW)
	return nil
}

func (g *Group) hasRatchet() bool { return g.Tariff != nil && g.Tariff.GetLookbackMonthCount() > 0 }

func (m *siteMemory) readEarlierPeaks(
	site *Site, inputs *Inputs, months []planner.Calendar, readUsage telemetry.UsageReader,
) error {
	earlier, err := new(MonthSettler).ComputeCarryovers(site, inputs.GetPastLoad(site), months, inputs.Time, readUsage)
	if err == nil {
		m.earlierPeaksKW = earlier.WithBattery.PeaksKW
	}
	return err
}

// dropOutdated clears the memory if it was built from other saved inputs.
func (m *siteMemory) dropOutdated(tariffSource, timeZone string, pastRevision lease.Version) {
	if m.tariffSource != tariffSource || m.timeZone != timeZone || m.pastRevision != pastRevision {
		*m = siteMemory{tariffSource: tariffSource, timeZone: timeZone, pastRevision: pastRevision}
	}
}

// updateHistory reads the telemetry up to pastEnd. It starts again after a backlog, or if the clock has stepped back.
func (t *planningTask) updateHistory(m *siteMemory, site *Site, group *planningGroup) error {
	isRereadDue := !m.rereadAt.IsZero() && !t.inputs.Time.Before(m.rereadAt)
	if isRereadDue || m.readUntil.After(t.pastEnd) {
		m.history, m.basis = planner.History{}, setpointBasis{}
		m.readUntil, m.observedUntil, m.rereadAt = time.Time{}, time.Time{}, time.Time{}
	}
	if !m.readUntil.Before(t.pastEnd) {
		return nil
	}
	return t.observeUsage(m, site, group.getPast())
}

// buildHorizon returns quarter hours from the running one, or 5-minute slots if a price changes within a quarter hour.
func (g *Group) buildHorizon(now time.Time) planner.Calendar {
	start := now.Truncate(defaultStep)
	fullResolution := g.BuildCalendar(start, start.Add(horizon), commercial.PriceInterval)
	for quarter := range slices.Chunk(fullResolution.Intervals, int(defaultStep/commercial.PriceInterval)) {
		hasOtherPrice := func(interval planner.Interval) bool { return interval.PricePerKWh != quarter[0].PricePerKWh }
		if slices.ContainsFunc(quarter, hasOtherPrice) {
			return fullResolution.Slice(int(now.Sub(start)/commercial.PriceInterval), len(fullResolution.Intervals))
		}
	}
	return g.BuildCalendar(start, start.Add(horizon), defaultStep)
}

// observeUsage adds the unread part of past to the history.
func (t *planningTask) observeUsage(m *siteMemory, site *Site, past planner.Calendar) (err error) {
	start, inputs := past.Intervals[0].Start, &t.inputs
	unread := newTimeRange(start, start.Add(historyLength))
	unread.FromUnixMilli = max(unread.FromUnixMilli, m.readUntil.UnixMilli())
	t.intervals, err = t.readUsage(site.Index, unread, t.intervals)
	if err != nil {
		return err
	}
	for _, usage := range t.intervals {
		if usage.Load.Count < minCompleteCount {
			continue
		}
		slot := findSlot(start, usage)
		loadKW, batteryKW := site.convertUsage(usage)
		if m.observedUntil.IsZero() {
			m.history.ImportPast(inputs.GetPastLoad(site), past.Intervals[slot].Start)
		}
		m.history.Observe(past, slot, loadKW, batteryKW)
		if !m.readUntil.IsZero() && past.Intervals[slot].Start.After(m.observedUntil) {
			m.rereadAt = inputs.Time.Add(backlogDelay)
		}
		m.observedUntil = past.Intervals[slot].Start.Add(past.Step)
	}
	m.readUntil = start.Add(historyLength)
	return nil
}

func (t *planningTask) planSite(m *siteMemory, request *BatchSite, future planner.Calendar) round.SitePlan {
	site, inputs, saved := &request.Site, &t.inputs, &t.inputs.Saved
	sitePlan := round.SitePlan{Steps: make([]round.Step, 0, stepCount)}
	if !site.HasStatus {
		return sitePlan
	}
	history, terms := &m.history, saved.GetTerms(site.Index)
	if m.observedUntil.IsZero() {
		t.newHistory, history = planner.History{}, &t.newHistory
		history.ImportPast(inputs.GetPastLoad(site), future.Intervals[0].Start)
		history.Observe(future, 0, site.Load.KW(), site.Load.KW()) // A new site has only its present load.
	}
	duties := addChargeGoals(request.Duties, site.ChargeGoals, future)
	plan := t.solver.PlanSite(future, history, planner.Battery{
		CapacityKWh: site.Capacity.KWh(), FloorKWh: site.getPlannedFloor().KWh(),
		ChargeKWh: site.Charge.KWh(), PowerKW: site.RatedPower.KW(),
		Efficiency: terms.Efficiency, WearPerKWh: terms.WearPerKWh, Export: terms.Export,
		Import: saved.GetImportLimit(site.Index), Duties: duties,
	})
	sitePlan.ReserveCostPerKWhDay = plan.ReserveCostPerKWhDay
	sitePlan.Outlook = buildOutlook(plan, future, site, inputs)
	peakKWh := (plan.Slots[0].ChargeKWh-site.Floor.KWh())*terms.Efficiency - plan.GetOffer(0).SpareKWh
	sitePlan.PeakEnergy = units.WattHours(max(peakKWh, 0) * float64(units.KilowattHour))
	for slot := range stepCount {
		step := convertSlot(plan, future, slot)
		if len(duties) > 0 && duties[slot].IsSold {
			step.Plan.Setpoint = 0 // Only dispatch delivers sold power, so that it ends with its schedule or order.
		}
		sitePlan.Steps = append(sitePlan.Steps, step)
	}
	running := &sitePlan.Steps[0]
	isSold := len(duties) > 0 && duties[0].IsSold
	basis := setpointBasis{running.End, saved.Revision, site.Floor, t.salesRevision, isSold}
	if basis != m.basis {
		m.basis, m.setpoint = basis, running.Plan.Setpoint
	}
	running.Plan.Setpoint = m.setpoint
	return sitePlan
}

func convertSlot(plan *planner.Plan, calendar planner.Calendar, slot int) round.Step {
	interval, limits, offer := &calendar.Intervals[slot], plan.GetMeterLimits(slot), plan.GetOffer(slot)
	step := round.Step{End: fleet.UnixMilli(interval.Start.Add(calendar.Step).UnixMilli())}
	step.Plan = commercial.SavedPlan{
		Setpoint:       plan.GetSetpoint(slot),
		Demand:         limits.Demand,
		FallbackDemand: limits.FallbackDemand,
	}
	spareMaxKW := plan.Slots[slot].PowerKW + offer.SpareKWh/spareDuration.Hours()
	step.Offer = dispatch.Offer{
		DischargeCost: dispatch.ClassifyCost(offer.DischargeCostPerKWh),
		ChargeCost:    dispatch.ClassifyCost(offer.ChargeCostPerKWh),
		SpareMax:      units.Watts(spareMaxKW * float64(units.Kilowatt)),
	}
	return step
}
