package synthetic

import (
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/verify"
	"zephra.example/zephra/internal/site/device/simulated"
)

const (
	// maxRecordDelay is the longest time for which a change other than of power, shares or leases stays unwritten.
	maxRecordDelay = 100 * time.Millisecond
	// gapResolution is the unit to which a history.RenewalGap is rounded down.
	gapResolution = 100 * time.Millisecond
)

// observer adds the changes of one site to the totals of its cohort.
type observer struct {
	recorder *totalsRecorder
	cohort   int
	monitor  verify.SiteMonitor
	// counted is the site's part of the totals.
	counted        history.CohortTotals
	anchorSequence uint64
	renewedAt      units.Instant
}

func newObserver(settings *Site, recorder *totalsRecorder) observer {
	monitor := verify.SiteMonitor{Capacity: settings.Battery.Capacity, RatedPower: settings.Battery.RatedPower}
	return observer{recorder: recorder, cohort: settings.Cohort, monitor: monitor}
}

// handleRecord is controller.Config.Record.
func (o *observer) handleRecord(record history.Record) {
	switch {
	case record.Fallback != nil:
		o.monitor.EndLease()
	case record.Apply != nil:
		o.monitor.ApplyEnvelope(record.Apply)
		if record.Apply.AnchorSequence > o.anchorSequence {
			now := clock.Now()
			if o.renewedAt != 0 {
				o.recorder.addRenewal(o.cohort, now.Sub(o.renewedAt))
			}
			o.anchorSequence, o.renewedAt = record.Apply.AnchorSequence, now
		}
	}
}

// observeBattery must be called at each change of the battery's power and after each record.
func (o *observer) observeBattery(state *simulated.State) {
	totals := o.monitor.ObserveBattery(state.ChargeWh, state.Power)
	if totals != o.counted {
		o.recorder.addChange(o.cohort, totals.Subtract(o.counted))
		o.counted = totals
	}
}

// totalsRecorder writes the changes of one shard's cohorts.
type totalsRecorder struct {
	recorder history.Recorder
	nodeID   int
	// pending has one element for each cohort.
	pending []pendingChange
	lag     time.Duration
	// completeAt is the time at which all pending changes were last written.
	completeAt units.Instant
}

type pendingChange struct {
	history.CohortChange
	isPending, isUrgent bool
}

func newTotalsRecorder(config *Config, recorder history.Recorder) *totalsRecorder {
	return &totalsRecorder{
		recorder: recorder,
		nodeID:   config.NodeID,
		pending:  make([]pendingChange, config.CohortCount),
	}
}

func (r *totalsRecorder) addChange(cohort int, change history.CohortTotals) {
	p := &r.pending[cohort]
	p.CohortTotals, p.isPending = p.Add(change), true
	p.isUrgent = p.isUrgent || change.Power != 0 || change.Held != 0 || change.LeasedCount != 0 ||
		change.StoppedCount != 0
}

func (r *totalsRecorder) addRenewal(cohort int, gap time.Duration) {
	p := &r.pending[cohort]
	p.RenewalCount, p.isPending = p.RenewalCount+1, true
	if gap < history.MinRenewalGap {
		return
	}
	gap = gap.Truncate(gapResolution)
	for index := range p.Gaps {
		if p.Gaps[index].Duration == gap {
			p.Gaps[index].Count++
			return
		}
	}
	p.Gaps = append(p.Gaps, history.RenewalGap{Duration: gap, Count: 1})
}

func (r *totalsRecorder) recordLag(lag time.Duration) { r.lag = max(r.lag, lag) }

// writeChanges dates each change at now, which is later than it occurred.
func (r *totalsRecorder) writeChanges(now units.Instant) {
	isComplete := now.Sub(r.completeAt) >= maxRecordDelay
	if isComplete {
		r.completeAt = now
	}
	for cohort := range r.pending {
		if p := &r.pending[cohort]; p.isUrgent || p.isPending && isComplete {
			change := p.CohortChange
			change.Cohort, change.NodeID, change.Lag = cohort, r.nodeID, r.lag
			r.recorder.Append(history.Record{Time: now, CohortChange: &change})
			*p, r.lag = pendingChange{}, 0
		}
	}
}
