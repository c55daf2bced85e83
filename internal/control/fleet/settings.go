package fleet

import "zephra.example/zephra/internal/control/escrow"

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}

// resolveSettings returns the settings after update. Raising a split threshold counts as a lowering,
// because it would otherwise end a split by definition.
func (t *transaction) resolveSettings(
	update *SettingsUpdate,
) (policy escrow.Policy, split SplitThresholds, isLowering bool) {
	policy, split = t.Ledger.Policy, t.Split
	assignIfSet(&policy.Commitment, update.Commitment)
	assignIfSet(&policy.Accounting, update.Accounting)
	assignIfSet(&policy.Contingency, update.Contingency)
	assignIfSet(&policy.ChurnMarginPercent, update.ChurnMarginPercent)
	assignIfSet(&split.FleetPercent, update.SplitFleetPercent)
	assignIfSet(&split.RegionPercent, update.SplitRegionPercent)
	isLowering = t.Ledger.Policy.IsLoweredBy(policy) || split.FleetPercent > t.Split.FleetPercent ||
		split.RegionPercent > t.Split.RegionPercent
	isLowering = isLowering || t.Standby.isLoweredBy(t.resolveContract(update))
	// After a recovery, any commitment may be below the lost one. Calls wait for it, and only they lower a share in a
	// split, so a contract that allows them there also allows the saved commitment to be confirmed.
	needsEvidence := t.AwaitsCommitment && (!t.Standby.AllowsCallInSplit || !t.ConfirmsCommitmentInSplit())
	return policy, split, isLowering || needsEvidence && update.Commitment != nil
}

// resolveContract returns the standby contract after update.
func (t *transaction) resolveContract(update *SettingsUpdate) StandbyContract {
	contract := t.Standby
	if update.CallDuration != nil && *update.CallDuration != contract.GetCallDuration() {
		contract.CallDuration = *update.CallDuration
	}
	assignIfSet(&contract.AllowsCallInSplit, update.AllowsCallInSplit)
	return contract
}

func (t *transaction) setSettings(update *SettingsUpdate, evidence *Evidence) *Refusal {
	policy, split, isLowering := t.resolveSettings(update)
	if isLowering {
		if refusal := t.checkEvidence(evidence); refusal != nil {
			return refusal
		}
	}
	contract := t.resolveContract(update)
	if duration := contract.GetCallDuration(); duration < t.Standby.GetCallDuration() {
		target := policy.Commitment
		if t.ChecksContingency() {
			target += policy.Contingency.Energy
		}
		err := escrow.ValidateTarget(target, t.projectLedger(duration).ShareCapacity)
		if err != nil {
			return newRefusal(RefusedCapacity, "with a call duration of %s: %v", duration, err)
		}
	}
	missing := t.computeMissingCapacity()
	// This change releases the ended raises.
	if t.AwaitsCommitment && update.Commitment != nil && t.CountsReleasableCapacity() {
		missing -= t.computeReleasableCapacity(policy.Accounting)
	}
	isNewMode := policy.Accounting != t.Ledger.Policy.Accounting
	if err := t.Ledger.SetPolicy(policy, missing, t.Version); err != nil {
		return convertLedgerError(err)
	}
	t.Split, t.AwaitsCommitment = split, t.AwaitsCommitment && update.Commitment == nil
	t.Standby = contract
	if isNewMode {
		t.issueAllEnvelopes()
	}
	return nil
}
