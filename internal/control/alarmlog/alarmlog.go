// Package alarmlog holds the replicated alarms, and the rules by which they open, narrow, end and are acknowledged.
package alarmlog

import (
	"fmt"
	"slices"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/protocol/units"
)

// ID numbers the alarms of a cluster from 1.
type ID uint64

// Scope is what an alarm affects. It is empty for the whole fleet.
type Scope struct {
	Regions []string       `json:",omitempty"`
	Nodes   []units.NodeID `json:",omitempty"`
	// Sites holds the IDs of the first of SiteCount sites.
	Sites     []string `json:",omitempty"`
	SiteCount int      `json:",omitempty"`
	// SiteMask has the bit of each site's index set. Subjects names the affected trades, raises or events.
	// Both are empty before cluster version 4.
	SiteMask []byte   `json:",omitempty"`
	Subjects []string `json:",omitempty"`
}

// AddSiteIndex sets the bit of site in SiteMask.
func (s *Scope) AddSiteIndex(site units.SiteIndex) {
	s.SiteMask = append(s.SiteMask, make([]byte, max(int(site)/8+1-len(s.SiteMask), 0))...)
	s.SiteMask[site/8] |= 1 << (site % 8)
}

// HasSiteIndex reports whether the bit of site is set in SiteMask.
func (s Scope) HasSiteIndex(site units.SiteIndex) bool {
	return int(site)/8 < len(s.SiteMask) && s.SiteMask[site/8]&(1<<(site%8)) != 0
}

// Contains reports whether other affects nothing beyond s. If s omits site IDs, and either has no SiteMask, only the
// site counts are compared.
func (s Scope) Contains(other Scope) bool {
	return isSubset(other.Regions, s.Regions) && isSubset(other.Nodes, s.Nodes) && other.SiteCount <= s.SiteCount &&
		(len(s.Sites) < s.SiteCount || isSubset(other.Sites, s.Sites)) && isSubset(other.Subjects, s.Subjects) &&
		(len(s.SiteMask) == 0 || isSubmask(other.SiteMask, s.SiteMask))
}

func isSubmask(submask, mask []byte) bool {
	for index, bits := range submask {
		if index < len(mask) {
			bits &^= mask[index]
		}
		if bits != 0 {
			return false
		}
	}
	return true
}

func isSubset[T comparable](subset, set []T) bool {
	return slices.Equal(subset, set) || len(IntersectLists(subset, set)) == len(subset)
}

// IntersectLists returns the elements of list that other has, in linear time.
func IntersectLists[T comparable](list, other []T) []T {
	isMember := make(map[T]bool, len(other))
	for _, element := range other {
		isMember[element] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(element T) bool { return !isMember[element] })
}

// AlarmCondition is one observation of a kind of alarm. Snapshots store the name of this type, because Alarm
// embeds it.
type AlarmCondition struct {
	Name, Severity, Message string
	Scope                   Scope
}

// Alarm is one period in which a condition held. It keeps the condition as it was when the alarm was raised.
type Alarm struct {
	AlarmCondition
	ID ID
	// PresentScope is Scope without what has recovered since.
	PresentScope Scope
	// End is zero while the alarm is open.
	Start, End           units.UnixMilli
	AcknowledgedAt       units.UnixMilli
	AcknowledgedBy, Note string
	// Revisions are the messages that followed the first, oldest first. It is empty before cluster version 3.
	Revisions []Revision
}

// maxRevisionCount bounds Alarm.Revisions.
const maxRevisionCount = 20

// Revision is the message of an open alarm from Time on.
type Revision struct {
	Time    units.UnixMilli
	Message string
	// DroppedDuration is the time for which dropped revisions held between this one and the next.
	// It is zero before cluster version 4.
	DroppedDuration units.UnixMilli `json:",omitempty"`
}

// GetNewestRevision returns the last of Revisions, or else the first message.
func (a *Alarm) GetNewestRevision() Revision {
	if len(a.Revisions) == 0 {
		return Revision{Time: a.Start, Message: a.Message}
	}
	return a.Revisions[len(a.Revisions)-1]
}

// addRevision stays within maxRevisionCount by dropping the revision that held for the shortest time.
func (a *Alarm) addRevision(revision Revision, savesDroppedDuration bool) {
	a.Revisions = append(slices.Clone(a.Revisions), revision)
	if len(a.Revisions) <= maxRevisionCount {
		return
	}
	getDuration := func(index int) units.UnixMilli {
		return a.Revisions[index+1].Time - a.Revisions[index].Time - a.Revisions[index].DroppedDuration
	}
	shortest := 0
	for index := range maxRevisionCount {
		if getDuration(index) < getDuration(shortest) {
			shortest = index
		}
	}
	if shortest > 0 && savesDroppedDuration {
		a.Revisions[shortest-1].DroppedDuration += a.Revisions[shortest+1].Time - a.Revisions[shortest].Time
	}
	a.Revisions = slices.Delete(a.Revisions, shortest, shortest+1)
}

// Log holds at most one open alarm of each name, and the ended ones that the record store does not yet have.
type Log struct {
	// Alarms is never modified in place, so a reader may retain it.
	Alarms []Alarm
	LastID ID
}

// FindOpen returns the open alarm with the given name, or nil.
func (l Log) FindOpen(name string) *Alarm {
	return l.findOpenBy(func(alarm Alarm) bool { return alarm.Name == name })
}

func (l Log) findOpenBy(matches func(Alarm) bool) *Alarm {
	index := slices.IndexFunc(l.Alarms, func(alarm Alarm) bool { return alarm.End == 0 && matches(alarm) })
	if index < 0 {
		return nil
	}
	return &l.Alarms[index]
}

// Transition is the difference between a condition and the open alarm of its name.
type Transition uint8

// Values of Transition.
const (
	Unchanged Transition = iota
	// Raised also applies to a condition that has spread, so that an acknowledgement never hides a new failure.
	Raised
	Narrowed
	Cleared
)

// ClassifyCondition compares condition with the log. A condition without a message does not hold.
func (l Log) ClassifyCondition(condition AlarmCondition) Transition {
	switch open := l.FindOpen(condition.Name); {
	case condition.Message == "" && open == nil:
		return Unchanged
	case condition.Message == "":
		return Cleared
	case open != nil && open.isSameWithoutSubjects(condition):
		return Narrowed
	case open == nil || !open.PresentScope.Contains(condition.Scope):
		return Raised
	case !condition.Scope.Contains(open.PresentScope):
		return Narrowed
	default:
		return Unchanged
	}
}

// isSameWithoutSubjects reports whether the alarm was raised before cluster version 4, and condition only names its
// subjects. Several subjects under a new message may include one that no acknowledgement covers.
func (a *Alarm) isSameWithoutSubjects(condition AlarmCondition) bool {
	subjectCount := len(condition.Scope.Subjects)
	return len(a.PresentScope.Subjects) == 0 &&
		(subjectCount == 1 || subjectCount > 1 && condition.Message == a.Message)
}

// Observation is a condition that has differed from the log since the time Since.
type Observation struct {
	AlarmCondition
	Since units.UnixMilli
}

// Update is the leader's own change. It is idempotent, so it has neither a saved result nor an audit record.
type Update struct {
	Observations []Observation `json:",omitempty"`
	// Revisions holds new messages of open alarms. It needs cluster version 3.
	Revisions []Observation `json:",omitempty"`
	// MissedOrders holds new causes of missed orders, which are kept with those orders. It needs cluster version 6.
	MissedOrders []MissedOrder `json:",omitempty"`
	// Archived lists ended alarms that the record store has saved.
	Archived []ID `json:",omitempty"`
}

// ApplyUpdate removes the archived alarms, and saves the revisions and the observations.
func (l *Log) ApplyUpdate(update *Update, savesDroppedDuration bool) {
	l.Alarms = slices.DeleteFunc(slices.Clone(l.Alarms), func(alarm Alarm) bool {
		return slices.Contains(update.Archived, alarm.ID)
	})
	for _, revised := range update.Revisions {
		if open := l.FindOpen(revised.Name); open != nil && open.GetNewestRevision().Message != revised.Message {
			open.addRevision(Revision{Time: revised.Since, Message: revised.Message}, savesDroppedDuration)
		}
	}
	for _, observed := range update.Observations {
		open, transition := l.FindOpen(observed.Name), l.ClassifyCondition(observed.AlarmCondition)
		if transition == Narrowed {
			open.PresentScope = observed.Scope
		} else if transition != Unchanged && open != nil {
			open.End = max(observed.Since, open.Start) // Another leader's clock may have dated the start.
		}
		if transition == Raised {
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

// Acknowledgement records that an operator handles an open alarm.
type Acknowledgement struct {
	ID   ID
	Note string `json:",omitempty"`
}

// Acknowledge records that actor handles the open alarm of request.
func (l *Log) Acknowledge(request *Acknowledgement, actor string, now units.UnixMilli) error {
	l.Alarms = slices.Clone(l.Alarms)
	alarm := l.findOpenBy(func(alarm Alarm) bool { return alarm.ID == request.ID })
	switch {
	case request.ID > l.LastID:
		return refusal.Errorf(refusal.NotFound, "alarm %d does not exist", request.ID)
	case alarm == nil:
		return refusal.Errorf(refusal.Conflict, "alarm %d has ended", request.ID)
	case alarm.AcknowledgedAt != 0:
		return refusal.Errorf(refusal.Conflict,
			"alarm %d is already acknowledged by %q", request.ID, alarm.AcknowledgedBy)
	}
	alarm.AcknowledgedAt, alarm.AcknowledgedBy, alarm.Note = now, actor, request.Note
	return nil
}

// LeaderOutageName is the name of the alarm that AddOutage records. It is never open, because that needs a leader.
const LeaderOutageName = "leader_outage"

// AddOutage records, as an ended alarm, that no leader saved an entry from start to end.
func (l *Log) AddOutage(start, end units.UnixMilli) {
	l.LastID++
	alarm := Alarm{ID: l.LastID, Start: start, End: end}
	alarm.Name, alarm.Severity = LeaderOutageName, "critical"
	alarm.Message = fmt.Sprintf("no leader renewed a lease or recorded an alarm for %d s", (end-start)/1000)
	l.Alarms = append(slices.Clip(l.Alarms), alarm)
}
