package fleet

import (
	"bytes"
	"encoding/json"
	"hash/fnv"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// ComputeDigest returns the hash that Result.Digest holds for this change. It omits Fingerprint and FreesSites, so
// that an attempt from before the cluster version that added them has the same digest.
func (c *Change) ComputeDigest() (uint64, error) {
	content := *c
	content.Fingerprint, content.FreesSites = 0, false
	encoded, err := json.Marshal(&content)
	if err != nil {
		return 0, err
	}
	// Invalid UTF-8 is encoded as this escape, but the character that replicas decode from it is encoded literally.
	if bytes.Contains(encoded, []byte(`\ufffd`)) {
		encoded = []byte(strings.NewReplacer(`\\`, `\\`, `\ufffd`, "\ufffd").Replace(string(encoded)))
	}
	hash := fnv.New64a()
	hash.Write(append(encoded, '\n'))
	return hash.Sum64(), nil
}

func (t *transaction) applyRequest(request *Request) {
	change := &request.Change
	t.equipment = request.Equipment
	digest, _ := change.ComputeDigest() // The change was encoded as JSON before it entered the log.
	result := &Result{Key: change.Key, Digest: digest, Version: t.Version, Time: t.command.Time}
	result.Fingerprint = change.Fingerprint
	if t.SavesResultActors() {
		result.Actor = change.Actor
	}
	switch saved := t.FindResult(change); {
	case change.UpdateOpenADR != nil:
		t.applyOpenADRProgress(change)
	case change.UpdateAlarms != nil:
		t.Alarms.ApplyUpdate(change.UpdateAlarms, t.SavesDroppedAlarmDurations())
		t.saveMissCauses(change.UpdateAlarms.MissedOrders)
	case change.MeterCall != nil:
		t.applyCallMetering(change.MeterCall)
	case change.UpdateSettlement != nil:
		t.applySettlementUpdate(change.UpdateSettlement)
	case saved != nil && saved.Digest == digest:
		result = saved
	case saved != nil && saved.Fingerprint == change.Fingerprint && change.Fingerprint != 0:
		*result = *saved
		result.Digest = digest // The leader finds the waiting attempt by it.
	case saved != nil:
		result.Refusal = newRefusal(RefusedConflict, "idempotency key %q was used for a different change", change.Key)
		t.Audit.AddChange(change, result, nil)
	case change.SetSignal != nil:
		t.applySignalValue(change, result)
		if t.DeduplicatesSignals() {
			t.Results.addSignalResult(result)
		}
	case t.lacksAdmission(request):
		t.effect.Unadmitted = append(t.effect.Unadmitted, *change)
		return
	default:
		sites, isLowering := t.classifyChange(change)
		if isLowering && (request.Evidence == nil || request.Evidence.Term != t.term) {
			t.effect.Undecided = append(t.effect.Undecided, Lowering{Change: *change, Sites: sites})
			return
		}
		previous := t.readPreviousValues(change)
		result.Operation, result.Refusal = t.executeChange(request, result)
		t.warnOfStops(change, result)
		outranksSales := change.PlaceCall != nil || change.StartRaise != nil || change.SetService != nil ||
			result.Stop != 0
		if outranksSales && result.Refusal == nil && t.InvalidatesScheduleVerdicts() {
			t.Schedules.Revision++ // A verdict that is in flight has not seen this change (D4).
		}
		if result.Refusal == nil && change.mayReduceSupply() && t.CountsSupplyChanges() {
			t.Schedules.SupplyRevision++
		}
		result.Writes = t.listWrites(change, result)
		t.Results.add(result)
		t.Audit.AddChange(change, result, previous)
	}
	t.effect.Results = append(t.effect.Results, result)
}

// classifyChange reports whether a change lowers a reserve in the present state, and at which sites. A lowering needs
// the evidence of a contact check (E5).
func (t *transaction) classifyChange(change *Change) (sites []units.SiteIndex, isLowering bool) {
	for _, update := range change.SetReserves {
		if index, refusal := t.findActiveSite(update.Site); refusal == nil {
			sites = append(sites, index)
			isLowering = isLowering || t.resolveFloors(update, index).isLowering
		}
	}
	if index, exists := t.FindSite(change.getRemovedSite()); exists && t.Ledger.Rows[index].State == escrow.Leased {
		return []units.SiteIndex{index}, true
	}
	if change.Economics != nil && change.Economics.SetTerms != nil {
		return t.classifyTerms(change.Economics.SetTerms)
	}
	if change.SetSettings != nil {
		_, _, isLowering = t.resolveSettings(change.SetSettings)
	}
	return sites, isLowering
}

// executeChange applies a request. Its evidence is valid whenever classifyChange reported a lowering.
func (t *transaction) executeChange(request *Request, result *Result) (Operation, *Refusal) {
	change, evidence := &request.Change, request.Evidence
	if operation, refusal := t.checkTokenLimits(change); refusal != nil {
		return operation, refusal
	}
	if operation, refusal := t.checkExpectedValues(change); refusal != nil {
		return operation, refusal
	}
	switch {
	case change.PlaceOrder != nil:
		return OperationPlaceOrder, t.placeOrder(change, result)
	case change.CancelOrder != 0:
		return OperationCancelOrder, t.cancelOrder(change.CancelOrder, result)
	case change.SetSchedule != nil:
		return t.setSchedule(request, result)
	case change.WithdrawSchedule != 0:
		return OperationWithdrawSchedule, t.withdrawSchedule(change, result)
	case change.SetAward != nil:
		return t.setAward(request, result)
	case change.WithdrawAward != "":
		return OperationWithdrawAward, t.withdrawAward(change, result)
	case change.PlaceCall != nil:
		return OperationPlaceCall, t.placeCall(change, result)
	case change.EndCall != 0:
		return OperationEndCall, t.endCall(change, result)
	case len(change.SetReserves) > 0:
		return OperationSetReserves, t.setReserves(change.SetReserves, evidence, result)
	case len(change.AddSites) > 0:
		return OperationAddSites, t.addSites(change.AddSites, result)
	case change.RetireSite != "":
		return OperationRetireSite, t.retireSite(change.RetireSite, evidence)
	case change.EditSite != nil:
		return OperationEditSite, t.editSite(change, result)
	case len(change.SetGroups) > 0:
		return OperationSetGroups, t.setGroups(change, result)
	case change.SetService != nil:
		return OperationSetService, t.setService(change.SetService, evidence, result)
	case change.Stop != nil:
		return OperationStop, t.startStop(change, result)
	case change.Resume != 0:
		return OperationResume, t.endStop(change.Resume, result)
	case change.SetLimit != nil:
		return OperationSetLimit, t.setLimit(change, result)
	case change.RemoveLimit != "":
		return OperationRemoveLimit, t.removeLimit(change.RemoveLimit, result)
	case change.ReleaseAllowance != "":
		return OperationReleaseAllowance, t.releaseAllowance(change.ReleaseAllowance)
	case change.StartRaise != nil:
		return OperationStartRaise, t.startRaise(change, result)
	case change.EndRaise != 0:
		return OperationEndRaise, t.endRaise(change.EndRaise, result)
	case change.SetSettings != nil:
		return OperationSetSettings, t.setSettings(change.SetSettings, evidence)
	case change.Economics != nil:
		return t.updateEconomics(change.Economics, evidence, result)
	case change.AcceptClockStep != nil:
		return OperationAcceptClockStep, t.acceptClockStep(*change.AcceptClockStep)
	case change.AcknowledgeAlarm != nil:
		err := t.Alarms.Acknowledge(change.AcknowledgeAlarm, change.Actor, t.command.Time)
		return OperationAcknowledgeAlarm, convertRefusal(err)
	case change.SetOpenADR != nil:
		t.setOpenADR(change.SetOpenADR)
		return OperationSetOpenADR, nil
	case change.CloseMonth != nil:
		err := t.ClosedMonths.Add(*change.CloseMonth, change.Actor, t.command.Time)
		return OperationCloseMonth, convertRefusal(err)
	case change.Tokens != nil:
		return t.updateTokens(change.Tokens)
	case change.EnrollmentTokens != nil:
		return OperationCreateEnrollmentTokens, t.createEnrollmentTokens(change.EnrollmentTokens)
	case change.EnrollSite != nil:
		return OperationEnrollSite, t.enrollSite(change.EnrollSite)
	case change.RevokeCertificate != "":
		return OperationRevokeCertificate, t.revokeCertificate(change.RevokeCertificate)
	case change.Rebalance != nil:
		return OperationRebalance, t.startRebalance(change.Rebalance.ListWeights())
	default:
		return "", newRefusal(RefusedInvalid, "the change has no operation")
	}
}

// checkEvidence returns the reason why evidence does not permit a lowering at sites, or nil.
func (t *transaction) checkEvidence(evidence *Evidence, sites ...units.SiteIndex) *Refusal {
	if evidence.Split != "" {
		return newRefusal(RefusedSplit, "no reserve is lowered while the fleet is split: %s", evidence.Split)
	}
	for _, index := range sites {
		// A site that never had a lease enforces no floor yet.
		_, isContacted := slices.BinarySearch(evidence.Contacted, index)
		if !isContacted && t.Ledger.Rows[index].State != escrow.NeverLeased {
			return newRefusal(RefusedNoContact,
				"site %q did not answer the contact check that a lowering needs", t.Sites[index].ID)
		}
	}
	return nil
}
