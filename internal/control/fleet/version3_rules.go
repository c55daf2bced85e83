package fleet

// The predicates of this file name the rules of cluster version 3.

// CompactsEntries reports whether entries of both logs use their compact encodings.
func (s *State) CompactsEntries() bool { return s.hasVersion3() }

// OmitsUnchangedBootIDs reports whether a renewal may state SameBoot instead of the site's boot ID.
func (s *State) OmitsUnchangedBootIDs() bool { return s.hasVersion3() }

// SavesCalendarTime reports whether entries save calendar time and its steps, which a change may accept.
func (s *State) SavesCalendarTime() bool { return s.hasVersion3() }

// SavesResultActors reports whether results and idempotency keys belong to the actor of their change.
func (s *State) SavesResultActors() bool { return s.hasVersion3() }

// SavesAlarmRevisions reports whether an update may save the changed message of an open alarm.
func (s *State) SavesAlarmRevisions() bool { return s.hasVersion3() }

// SavesEnvelopeChangeIndexes reports whether an entry that changes an envelope sets Site.ChangeIndex.
func (s *State) SavesEnvelopeChangeIndexes() bool { return s.hasVersion3() }

// SavesLapses reports whether an entry may set Command.Lapses.
func (s *State) SavesLapses() bool { return s.hasVersion3() }

// AllowsLongTimetables reports whether a timetable may have more than lease.LegacyChangeCount changes.
func (s *State) AllowsLongTimetables() bool { return s.hasVersion3() }

// ReplacesRefutedAnchors reports whether a renewal may replace a saved anchor with a lower one.
func (s *State) ReplacesRefutedAnchors() bool { return s.hasVersion3() }

// SavesIslandLosses reports whether an entry may set Command.IslandLosses.
func (s *State) SavesIslandLosses() bool { return s.hasVersion3() }

// TruncatesEfficiency reports whether a delivery rounds its efficiency down.
func (s *State) TruncatesEfficiency() bool { return s.hasVersion3() }

// ChecksRecounts reports whether a change that counts less of a share needs evidence.
func (s *State) ChecksRecounts() bool { return s.hasVersion3() }

// AllowsOverlappingCalls reports whether several calls may be open, each with its own release and refill.
func (s *State) AllowsOverlappingCalls() bool { return s.hasVersion3() }

// CorrectsCallEnergy reports whether registers and the charging of silent sites correct a call's energy.
func (s *State) CorrectsCallEnergy() bool { return s.hasVersion3() }

// SavesRefillFullPowerTime reports whether a refill saves FullPowerAt.
func (s *State) SavesRefillFullPowerTime() bool { return s.hasVersion3() }

// MetersCalls reports whether settlement saves the metering of a closed call.
func (s *State) MetersCalls() bool { return s.hasVersion3() }

// AcceptsTakingSoldEnergy reports whether a request may have the option take_sold_energy.
func (s *State) AcceptsTakingSoldEnergy() bool { return s.hasVersion3() }

// InvalidatesScheduleVerdicts reports whether a change that outranks sales advances Schedules.Revision.
func (s *State) InvalidatesScheduleVerdicts() bool { return s.hasVersion3() }

// RecordsRegionalOrderPower reports whether the run of a region's order records only its own power.
func (s *State) RecordsRegionalOrderPower() bool { return s.hasVersion3() }

// RecordsSignalsTogether reports whether the history records all signals at once, split at trade boundaries.
func (s *State) RecordsSignalsTogether() bool { return s.hasVersion3() }

// SavesSignalVersions reports whether a signal saves its Version and DirectionsChangedAt.
func (s *State) SavesSignalVersions() bool { return s.hasVersion3() }

// AuditsOpenADRProblems reports whether a poll's new failure and problems get audit records.
func (s *State) AuditsOpenADRProblems() bool { return s.hasVersion3() }

// AllowsPriceOverrides reports whether a price update may set or remove an override.
func (s *State) AllowsPriceOverrides() bool { return s.hasVersion3() }
