package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxCurtailmentCount bounds AwardLog.Curtailments. The records keep the sum of the older ones.
	maxCurtailmentCount = 4_096
	// maxAwardUpdateLength bounds each list of an AwardUpdate.
	maxAwardUpdateLength = 4_096
)

// WattMilliseconds is the integral of a power over time.
type WattMilliseconds int64

// IntegratePower returns the integral of a constant power.
func IntegratePower(power units.Watts, milliseconds UnixMilli) WattMilliseconds {
	return WattMilliseconds(power) * WattMilliseconds(milliseconds)
}

// GetEnergy converts w to watt-hours.
func (w WattMilliseconds) GetEnergy() units.WattHours {
	return units.WattHours(w / WattMilliseconds(time.Hour.Milliseconds()))
}

// MovedEnergy holds the magnitudes of what the signal and the restoration of an award have asked for together.
type MovedEnergy struct{ Discharged, Charged WattMilliseconds }

// ResetsMovedEnergyInGaps reports whether an AwardUpdate between two intervals sets AwardLog.Moved to zero.
func (s *State) ResetsMovedEnergyInGaps() bool { return s.hasVersion7() }

// SavesOuterCurtailments reports whether an entry may hold Curtailment.OuterPower.
func (s *State) SavesOuterCurtailments() bool { return s.hasVersion7() }

// AwardRecord sums what the leaders have observed of an award in the part of an interval that lies in one AwardPeriod.
type AwardRecord struct {
	Start UnixMilli
	// Observed is the number of milliseconds that the integrals cover.
	Observed UnixMilli
	// AvailableUp and AvailableDown integrate the capacity that the sites could have delivered.
	AvailableUp, AvailableDown WattMilliseconds
	// Error, Signal and Curtailed integrate magnitudes.
	Error, Signal, Curtailed WattMilliseconds
	// ErrorBelow and ErrorAbove are the most by which the true error is less, and more, than Error.
	ErrorBelow, ErrorAbove WattMilliseconds
	// Mileage sums the magnitudes of the signal's steps.
	Mileage units.Watts
}

// Add adds other to r, whose Start stays.
func (r *AwardRecord) Add(other AwardRecord) {
	r.Observed += other.Observed
	r.AvailableUp += other.AvailableUp
	r.AvailableDown += other.AvailableDown
	r.Error += other.Error
	r.ErrorBelow += other.ErrorBelow
	r.ErrorAbove += other.ErrorAbove
	r.Signal += other.Signal
	r.Curtailed += other.Curtailed
	r.Mileage += other.Mileage
}

// GetPrecision returns 1 less the mean absolute error over the mean absolute signal (C1). It needs a signal.
func (r *AwardRecord) GetPrecision() float64 { return r.convertError(r.Error) }

// SavesPrecisionRanges reports whether an entry may hold AwardRecord.ErrorBelow and ErrorAbove.
func (s *State) SavesPrecisionRanges() bool { return s.hasVersion7() }

// GetPrecisionRange returns the bounds of the true precision in the observed time. It needs a signal.
func (r *AwardRecord) GetPrecisionRange() (low, high float64) {
	return r.convertError(r.Error + r.ErrorAbove), r.convertError(r.Error - r.ErrorBelow)
}

func (r *AwardRecord) convertError(integral WattMilliseconds) float64 {
	return max(1-float64(integral)/float64(r.Signal), 0)
}

// Curtailment is the power of lower trades in an award's scope that dispatch withholds, from At to the next one.
type Curtailment struct {
	At    UnixMilli
	Power units.Watts
	// OuterPower is that of the trades around the scope, which its sites would otherwise carry.
	OuterPower units.Watts `json:",omitempty"`
}

// AwardRisk is the first expected shortfall of an award. The zero value is none.
type AwardRisk struct {
	At UnixMilli
	// Up and Down are the capacity that is missing.
	Up, Down units.Watts
	// Call is the standby call that runs at that time, or 0.
	Call CallID
}

// AwardLog is what the leaders have saved about the delivery of an award.
type AwardLog struct {
	// Records and Curtailments ascend by time.
	Records      []AwardRecord
	Curtailments []Curtailment
	Moved        MovedEnergy
	Risk         AwardRisk
}

// GetCurtailedPower returns the power of the newest curtailment.
func (l *AwardLog) GetCurtailedPower() units.Watts { return l.GetNewestCurtailment().Power }

// GetNewestCurtailment returns the last of Curtailments, or the zero value.
func (l *AwardLog) GetNewestCurtailment() Curtailment {
	if len(l.Curtailments) == 0 {
		return Curtailment{}
	}
	return l.Curtailments[len(l.Curtailments)-1]
}

// AddRecord adds record to the one with the same start, or else inserts it.
func (l *AwardLog) AddRecord(record AwardRecord) {
	index, exists := l.FindRecord(record.Start)
	if !exists {
		l.Records = slices.Insert(l.Records, index, AwardRecord{Start: record.Start})
	}
	l.Records[index].Add(record)
}

// FindRecord returns the index of the first record that does not start before the given time, and whether it starts then.
func (l *AwardLog) FindRecord(start UnixMilli) (index int, exists bool) {
	return slices.BinarySearchFunc(l.Records, start,
		func(record AwardRecord, at UnixMilli) int { return cmp.Compare(record.Start, at) })
}

// AwardUpdate is the leader's addition to one award. It needs State.AcceptsAwards.
type AwardUpdate struct {
	ID AwardID
	// AwardLog is added to the award's, except that its Risk replaces the award's.
	AwardLog
	// Bases are those from Award.GetFixedEnd to StatedUntil, if that is later.
	Bases       []AwardBase
	StatedUntil UnixMilli
}

func (t *transaction) applyAwardUpdates() {
	for _, update := range t.command.Awards {
		award := t.Awards.Find(update.ID)
		if award == nil {
			continue
		}
		for _, record := range update.Records {
			award.AddRecord(record)
		}
		award.Moved.Discharged += update.Moved.Discharged
		award.Moved.Charged += update.Moved.Charged
		award.Curtailments = append(award.Curtailments, update.Curtailments...)
		award.Curtailments = slices.Delete(award.Curtailments, 0, max(len(award.Curtailments)-maxCurtailmentCount, 0))
		if t.Awards.IsOpen(award.ID) {
			if t.ResetsMovedEnergyInGaps() && award.FindInterval(t.command.Time) == nil {
				award.Moved = MovedEnergy{}
			}
			award.Risk = update.Risk
			award.addBases(update.Bases, award.GetFixedEnd(t.command.Time), update.StatedUntil)
		}
	}
}

func codeAwardUpdate(coder *codec.Codec, update *AwardUpdate) {
	codec.Uint(coder, 1, &update.ID)
	codec.List(coder, 2, &update.Records, maxAwardUpdateLength, codeAwardRecord)
	codec.List(coder, 3, &update.Curtailments, maxAwardUpdateLength, func(coder *codec.Codec, item *Curtailment) {
		codec.Int(coder, 1, &item.At)
		codec.Int(coder, 2, &item.Power)
		codec.Int(coder, 3, &item.OuterPower)
	})
	codec.Int(coder, 4, &update.Moved.Discharged)
	codec.Int(coder, 5, &update.Moved.Charged)
	codec.Int(coder, 6, &update.Risk.At)
	codec.Int(coder, 7, &update.Risk.Up)
	codec.Int(coder, 8, &update.Risk.Down)
	codec.Uint(coder, 9, &update.Risk.Call)
	codec.List(coder, 10, &update.Bases, maxAwardUpdateLength, func(coder *codec.Codec, base *AwardBase) {
		codec.Int(coder, 1, &base.Start)
		codec.Int(coder, 2, &base.End)
		codec.Int(coder, 3, &base.Plans)
		codec.Int(coder, 4, &base.Restoration)
	})
	codec.Int(coder, 11, &update.StatedUntil)
}

func codeAwardRecord(coder *codec.Codec, record *AwardRecord) {
	codec.Int(coder, 1, &record.Start)
	codec.Int(coder, 2, &record.Observed)
	codec.Int(coder, 3, &record.AvailableUp)
	codec.Int(coder, 4, &record.AvailableDown)
	codec.Int(coder, 5, &record.Error)
	codec.Int(coder, 6, &record.Signal)
	codec.Int(coder, 7, &record.Curtailed)
	codec.Int(coder, 8, &record.Mileage)
	codec.Int(coder, 9, &record.ErrorBelow)
	codec.Int(coder, 10, &record.ErrorAbove)
}
