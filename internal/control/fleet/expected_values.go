package fleet

import "slices"

// ChecksExpectedValues reports whether a change may name the values that it replaces.
func (s *State) ChecksExpectedValues() bool { return s.isNewOrHasVersion6() }

// HasExpectedValue reports whether the change names a value that it replaces.
func (c *Change) HasExpectedValue() bool {
	return c.SetSettings != nil && c.SetSettings.ExpectedCommitment != nil ||
		slices.ContainsFunc(c.SetReserves, func(update ReserveUpdate) bool { return update.ExpectedReserve != nil })
}

// checkExpectedValues refuses a change whose sender has not seen the present value, and so may lower it unawares.
func (t *transaction) checkExpectedValues(change *Change) (Operation, *Refusal) {
	if update := change.SetSettings; update != nil && update.ExpectedCommitment != nil {
		if actual := t.Ledger.Policy.Commitment; actual != *update.ExpectedCommitment {
			return OperationSetSettings, newRefusal(RefusedConflict,
				"the commitment has changed to %d Wh, expected %d Wh", actual, *update.ExpectedCommitment)
		}
	}
	for _, update := range change.SetReserves {
		if update.ExpectedReserve == nil {
			continue
		}
		if site, exists := t.FindSite(update.Site); exists && t.GetRegularReserve(site) != *update.ExpectedReserve {
			return OperationSetReserves, newRefusal(RefusedConflict,
				"the client reserve of site %q has changed to %d Wh, expected %d Wh",
				update.Site, t.GetRegularReserve(site), *update.ExpectedReserve)
		}
	}
	return "", nil
}
