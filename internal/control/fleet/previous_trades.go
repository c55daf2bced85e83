package fleet

// readPreviousTrade returns the order, schedule or standby call that change ends or replaces.
// A call is a change with both PlaceCall and, for its ID, EndCall.
func (t *transaction) readPreviousTrade(change *Change) []Change {
	if change.SetAward != nil || change.WithdrawAward != "" {
		return t.readPreviousAward(change)
	}
	scheduleID := change.WithdrawSchedule
	if change.SetSchedule != nil {
		scheduleID = change.SetSchedule.ID
	}
	if t.Schedules.IsOpen(scheduleID) {
		schedule := t.Schedules.Find(scheduleID)
		return []Change{{SetSchedule: &ScheduleRequest{
			ID: schedule.ID, Reference: schedule.Reference, Region: schedule.Region, Price: schedule.Price,
			Intervals: schedule.ListRemaining(t.command.Time),
		}}}
	}
	if call := t.Calls.ListOpen().Find(change.EndCall); call != nil {
		return []Change{{PlaceCall: new(call.CallRequest), EndCall: call.ID}}
	}
	return t.readPreviousOrder(change)
}
