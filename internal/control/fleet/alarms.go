package fleet

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// OperationAcknowledgeAlarm is the operation of Change.AcknowledgeAlarm.
const OperationAcknowledgeAlarm Operation = "acknowledge_alarm"

// AlarmID numbers the alarms of a cluster from 1.
type AlarmID uint64

// AlarmScope is what an alarm affects. It is empty for the whole fleet.
type AlarmScope struct {
	Regions []string       `json:",omitempty"`
	Nodes   []units.NodeID `json:",omitempty"`
	// Sites holds the IDs of the first of SiteCount sites.
	Sites     []string `json:",omitempty"`
	SiteCount int      `json:",omitempty"`
}

// Contains reports whether other affects nothing beyond s. If s omits site IDs, only the site counts are compared.
func (s AlarmScope) Contains(other AlarmScope) bool {
	return isSubset(other.Regions, s.Regions) && isSubset(other.Nodes, s.Nodes) && other.SiteCount <= s.SiteCount &&
		(len(s.Sites) < s.SiteCount || isSubset(other.Sites, s.Sites))
}

func isSubset[T comparable](subset, set []T) bool {
	return !slices.ContainsFunc(subset, func(element T) bool { return !slices.Contains(set, element) })
}

// AlarmCondition is one observation of a kind of alarm.
type AlarmCondition struct {
	Name, Severity, Message string
	Scope                   AlarmScope
}

// Alarm is one period in which a condition held. It keeps the condition as it was when the alarm was raised.
type Alarm struct {
	AlarmCondition
	ID AlarmID
	// PresentScope is Scope without what has recovered since.
	PresentScope AlarmScope
	// End is zero while the alarm is open.
	Start, End           UnixMilli
	AcknowledgedAt       UnixMilli
	AcknowledgedBy, Note string
	// Revisions are the messages that followed the first, oldest first. It is empty before cluster version 3.
	Revisions []AlarmRevision
}

// maxAlarmRevisionCount bounds Alarm.Revisions.
const maxAlarmRevisionCount = 20

// AlarmRevision is the message of an open alarm from Time on.
type AlarmRevision struct {
	Time    UnixMilli
	Message string
}

// GetNewestRevision returns the last of Revisions, or else the first message.
func (a *Alarm) GetNewestRevision() AlarmRevision {
	if len(a.Revisions) == 0 {
		return AlarmRevision{Time: a.Start, Message: a.Message}
	}
	return a.Revisions[len(a.Revisions)-1]
}

// addRevision makes room by dropping the revision that held for the shortest time.
func (a *Alarm) addRevision(revision AlarmRevision) {
	a.Revisions = append(slices.Clone(a.Revisions), revision)
	if len(a.Revisions) <= maxAlarmRevisionCount {
		return
	}
	getDuration := func(index int) UnixMilli { return a.Revisions[index+1].Time - a.Revisions[index].Time }
	shortest := 0
	for index := range maxAlarmRevisionCount {
		if getDuration(index) < getDuration(shortest) {
			shortest = index
		}
	}
	a.Revisions = slices.Delete(a.Revisions, shortest, shortest+1)
}

// AlarmLog holds at most one open alarm of each name, and the ended ones that the record store does not yet have.
type AlarmLog struct {
	// Alarms is never modified in place, so a reader may retain it.
	Alarms []Alarm
	LastID AlarmID
}

// FindOpen returns the open alarm with the given name, or nil.
func (l AlarmLog) FindOpen(name string) *Alarm {
	return l.findOpenBy(func(alarm Alarm) bool { return alarm.Name == name })
}

func (l AlarmLog) findOpenBy(matches func(Alarm) bool) *Alarm {
	index := slices.IndexFunc(l.Alarms, func(alarm Alarm) bool { return alarm.End == 0 && matches(alarm) })
	if index < 0 {
		return nil
	}
	return &l.Alarms[index]
}

// AlarmTransition is the difference between a condition and the open alarm of its name.
type AlarmTransition uint8

// Values of AlarmTransition.
const (
	AlarmUnchanged AlarmTransition = iota
	// AlarmRaised also applies to a condition that has spread, so that an acknowledgement never hides a new failure.
	AlarmRaised
	AlarmNarrowed
	AlarmCleared
)

// ClassifyCondition compares condition with the log. A condition without a message does not hold.
func (l AlarmLog) ClassifyCondition(condition AlarmCondition) AlarmTransition {
	switch open := l.FindOpen(condition.Name); {
	case condition.Message == "" && open == nil:
		return AlarmUnchanged
	case condition.Message == "":
		return AlarmCleared
	case open == nil || !open.PresentScope.Contains(condition.Scope):
		return AlarmRaised
	case !condition.Scope.Contains(open.PresentScope):
		return AlarmNarrowed
	default:
		return AlarmUnchanged
	}
}

// AlarmObservation is a condition that has differed from the log since the time Since.
type AlarmObservation struct {
	AlarmCondition
	Since UnixMilli
}

// AlarmUpdate is the leader's own change. It is idempotent, so it has neither a saved result nor an audit record.
type AlarmUpdate struct {
	Observations []AlarmObservation `json:",omitempty"`
	// Revisions holds new messages of open alarms. It needs cluster version 3.
	Revisions []AlarmObservation `json:",omitempty"`
	// Archived lists ended alarms that the record store has saved.
	Archived []AlarmID `json:",omitempty"`
}

func (l *AlarmLog) applyUpdate(update *AlarmUpdate) {
	l.Alarms = slices.DeleteFunc(slices.Clone(l.Alarms), func(alarm Alarm) bool {
		return slices.Contains(update.Archived, alarm.ID)
	})
	for _, revised := range update.Revisions {
		if open := l.FindOpen(revised.Name); open != nil && open.GetNewestRevision().Message != revised.Message {
			open.addRevision(AlarmRevision{Time: revised.Since, Message: revised.Message})
		}
	}
	for _, observed := range update.Observations {
		open, transition := l.FindOpen(observed.Name), l.ClassifyCondition(observed.AlarmCondition)
		if transition == AlarmNarrowed {
			open.PresentScope = observed.Scope
		} else if transition != AlarmUnchanged && open != nil {
			open.End = max(observed.Since, open.Start) // Another leader's clock may have dated the start.
		}
		if transition == AlarmRaised {
			l.LastID++
			l.Alarms = append(l.Alarms, Alarm{
				AlarmCondition: observed.AlarmCondition,
				ID:             l.LastID,
				PresentScope:   observed.Scope,
				Start:          observed.Since,
			})
		}
	}
}

// AlarmAcknowledgement records that an operator handles an open alarm.
type AlarmAcknowledgement struct {
	ID   AlarmID
	Note string `json:",omitempty"`
}

func (t *transaction) acknowledgeAlarm(request *AlarmAcknowledgement, actor string) *Refusal {
	t.Alarms.Alarms = slices.Clone(t.Alarms.Alarms)
	alarm := t.Alarms.findOpenBy(func(alarm Alarm) bool { return alarm.ID == request.ID })
	switch {
	case request.ID > t.Alarms.LastID:
		return newRefusal(RefusedNotFound, "alarm %d does not exist", request.ID)
	case alarm == nil:
		return newRefusal(RefusedConflict, "alarm %d has ended", request.ID)
	case alarm.AcknowledgedAt != 0:
		return newRefusal(RefusedConflict, "alarm %d is already acknowledged by %q", request.ID, alarm.AcknowledgedBy)
	}
	alarm.AcknowledgedAt, alarm.AcknowledgedBy, alarm.Note = t.command.Time, actor, request.Note
	return nil
}
