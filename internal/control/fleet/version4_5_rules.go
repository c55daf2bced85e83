package fleet

// The predicates of this file name the rules of cluster versions 4 and 5.

// DefersEviction reports whether trades and audit records stay in the state until they are stored.
func (s *State) DefersEviction() bool { return s.hasVersion4() }

// SavesTerms reports whether an entry saves its term, and an alarm for the outage before a new term.
func (s *State) SavesTerms() bool { return s.hasVersion4() }

// RecordsClockSteps reports whether the state keeps the accepted clock steps, and their effect on each trade.
func (s *State) RecordsClockSteps() bool { return s.hasVersion4() }

// ChecksClockStepTargets reports whether a clock step into a closed month is refused.
func (s *State) ChecksClockStepTargets() bool { return s.hasVersion4() }

// AdjustsTelemetry reports whether the telemetry log may hold the entry that starts its adjustments.
func (s *State) AdjustsTelemetry() bool { return s.hasVersion4() }

// SavesAlarmSubjects reports whether an alarm's scope holds all of its sites and subjects.
func (s *State) SavesAlarmSubjects() bool { return s.hasVersion4() }

// SavesDroppedAlarmDurations reports whether an alarm's revision may have a DroppedDuration.
func (s *State) SavesDroppedAlarmDurations() bool { return s.hasVersion4() }

// ExemptsRevokedTokens reports whether revoked tokens do not count toward the token limit.
func (s *State) ExemptsRevokedTokens() bool { return s.hasVersion4() }

// ChecksContingency reports whether a retirement or a shorter call duration must leave the contingency covered.
func (s *State) ChecksContingency() bool { return s.hasVersion4() }

// ComparesLedgerCoverage reports whether Ledger.IsCoveredBy decides whether a new call duration becomes active.
func (s *State) ComparesLedgerCoverage() bool { return s.hasVersion4() }

// SavesFormerRegistrations reports whether an edit keeps the site's former region and rated power.
func (s *State) SavesFormerRegistrations() bool { return s.hasVersion4() }

// SavesInstalledCapacities reports whether an entry may set Command.InstalledCapacities.
func (s *State) SavesInstalledCapacities() bool { return s.hasVersion4() }

// SavesSilentSites reports whether a rebalance may set Command.SilentSites.
func (s *State) SavesSilentSites() bool { return s.hasVersion4() }

// HoldsEndedRaises reports whether only the leader releases the reserve of an ended raise.
func (s *State) HoldsEndedRaises() bool { return s.hasVersion4() }

// RecoversRaises reports whether envelopes state raises, and a recovery adopts them and the held bases.
func (s *State) RecoversRaises() bool { return s.hasVersion4() }

// ConfirmsCommitmentInSplit reports whether a contract that allows calls in a split waives a recovery's evidence.
func (s *State) ConfirmsCommitmentInSplit() bool { return s.hasVersion4() }

// DefersFloorsForCalls reports whether a call may defer a site's pending floors.
func (s *State) DefersFloorsForCalls() bool { return s.hasVersion4() }

// TracksCallDeficits reports whether a call keeps the deficit that it found, and the unconfirmed commitment.
func (s *State) TracksCallDeficits() bool { return s.hasVersion4() }

// ProtectsUndeliveredRelease reports whether a site's part of an undelivered release counts beside its share.
func (s *State) ProtectsUndeliveredRelease() bool { return s.hasVersion4() }

// ReturnsUnusedCallEnergy reports whether a call that ends early returns the commitment that it did not use.
func (s *State) ReturnsUnusedCallEnergy() bool { return s.hasVersion4() }

// RoundsCatchUpCumulatively reports whether a catch-up rounds its total energy instead of each sample's.
func (s *State) RoundsCatchUpCumulatively() bool { return s.hasVersion4() }

// SavesCallRegisters reports whether an entry may set Command.CallRegisters.
func (s *State) SavesCallRegisters() bool { return s.hasVersion4() }

// SavesMeteringHistory reports whether a call's metering keeps its Uncertainty and LowestSince.
func (s *State) SavesMeteringHistory() bool { return s.hasVersion4() }

// SavesCallSuspensions reports whether a call keeps its SuspensionChanges.
func (s *State) SavesCallSuspensions() bool { return s.hasVersion4() }

// SavesCallEnders reports whether a call keeps the actor that ended it.
func (s *State) SavesCallEnders() bool { return s.hasVersion4() }

// AllowsCallReplacement reports whether one entry may end a call and place its successor.
func (s *State) AllowsCallReplacement() bool { return s.hasVersion4() }

// LimitsCallDisplacement reports whether a call's claim may displace less than its whole scope.
func (s *State) LimitsCallDisplacement() bool { return s.hasVersion4() }

// RefillsOverlappedCalls reports whether a closed call keeps its own refill deadline beside active calls.
func (s *State) RefillsOverlappedCalls() bool { return s.hasVersion4() }

// RevisesRefillTimes reports whether a refill's full-power time follows the sites' charging powers and raises.
func (s *State) RevisesRefillTimes() bool { return s.hasVersion4() }

// SavesOrderEnds reports whether an order's run ends at its replacement or interruption.
func (s *State) SavesOrderEnds() bool { return s.hasVersion4() }

// ExcludesSignalsFromOrderRuns reports whether an order's run leaves out the power of signals.
func (s *State) ExcludesSignalsFromOrderRuns() bool { return s.hasVersion4() }

// SupersedesDelayedOrders reports whether a newer order of its source supersedes an order that has a start.
func (s *State) SupersedesDelayedOrders() bool { return s.hasVersion4() }

// DeduplicatesSignals reports whether the state keeps the results and earlier sources of signal values.
func (s *State) DeduplicatesSignals() bool { return s.hasVersion4() }

// ChecksScheduleVersions reports whether an entry may hold ScheduleRequest.ReplacesVersion.
func (s *State) ChecksScheduleVersions() bool { return s.hasVersion4() }

// RemovesRetiredTariffs reports whether a change may remove the tariff of a retired site.
func (s *State) RemovesRetiredTariffs() bool { return s.hasVersion4() }

// SavesOpenADRDetails reports whether the state keeps the program's units, and each event's report and misses.
func (s *State) SavesOpenADRDetails() bool { return s.hasVersion4() }

// DatesPendingCommitments reports whether the state keeps since when a raised commitment is pending.
func (s *State) DatesPendingCommitments() bool { return s.hasVersion5() }

// ReleasesRaisesToActiveClaims reports whether a temporary reserve falls to what the active raises need by now.
func (s *State) ReleasesRaisesToActiveClaims() bool { return s.hasVersion5() }

// CountsReleasableCapacity reports whether a recovery's commitment may use the capacity of ended raises.
func (s *State) CountsReleasableCapacity() bool { return s.hasVersion5() }

// StatesRegularReserves reports whether every envelope states its regular reserve.
func (s *State) StatesRegularReserves() bool { return s.hasVersion5() }

// RecognizesSavedRaises reports whether a recovery attributes a reported reserve to a saved or recovered raise.
func (s *State) RecognizesSavedRaises() bool { return s.hasVersion5() }

// DiscardsRecoveredSharesInCalls reports whether a recovery discards saved shares during a call.
func (s *State) DiscardsRecoveredSharesInCalls() bool { return s.hasVersion5() }

// KeepsReleaseDeliverable reports whether draining and new terms must not strand a call's released energy.
func (s *State) KeepsReleaseDeliverable() bool { return s.hasVersion5() }

// SpendsOnlyReleaseInDeficit reports whether a call's round may set SpendsOnlyRelease.
func (s *State) SpendsOnlyReleaseInDeficit() bool { return s.hasVersion5() }

// RefillsEarlierDeadlines reports whether an overlapped call's earlier deadline has a refill part of its own.
func (s *State) RefillsEarlierDeadlines() bool { return s.hasVersion5() }

// ListsOpenADRWrites reports whether the result of SetOpenADR lists the settings among its writes.
func (s *State) ListsOpenADRWrites() bool { return s.hasVersion5() }
