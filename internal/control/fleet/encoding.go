package fleet

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// commandFormatVersion is the first byte of a log entry.
const commandFormatVersion = 2

// Encode returns the command's log entry. Rounds are tagged fields; the rare and varied requests are JSON.
func (c *Command) Encode() ([]byte, error) {
	var requests string
	if len(c.Requests) > 0 {
		encoded, err := json.Marshal(c.Requests)
		if err != nil {
			return nil, fmt.Errorf("encode requests: %w", err)
		}
		requests = string(encoded)
	}
	buffer := make([]byte, 0, 256+len(requests)+4*len(c.Setpoints)+6*len(c.SetpointChanges))
	return codec.Append(buffer, func(coder *codec.Codec) { c.code(coder, &requests) }), nil
}

// DecodeCommand decodes a log entry. The empty entry that starts a term is an empty command.
// An unknown field or operation is an error, because a replica that ignored it would diverge (R4).
func DecodeCommand(data []byte) (*Command, error) {
	if len(data) == 0 {
		return &Command{isTermStart: true}, nil
	}
	command := &Command{IsFormat1: data[0] == 1}
	layout := command.code
	if command.IsFormat1 {
		layout = command.codeFormat1
	}
	var requests string
	err := codec.DecodeStrict(data, func(coder *codec.Codec) { layout(coder, &requests) })
	if err != nil {
		return nil, err
	}
	if command.Kind >= KindCount {
		return nil, fmt.Errorf("%w: unknown command kind %d", codec.ErrMalformed, command.Kind)
	}
	if err := command.ClusterVersion.checkSupport(); err != nil {
		return nil, err
	}
	if requests == "" {
		return command, nil
	}
	decoder := json.NewDecoder(strings.NewReader(requests))
	decoder.DisallowUnknownFields()
	return command, decoder.Decode(&command.Requests)
}

func (c *Command) code(coder *codec.Codec, requests *string) {
	codec.FormatVersion(coder, commandFormatVersion)
	codec.Uint(coder, codec.Untagged, &c.ClusterVersion)
	codec.Uint(coder, 1, &c.Kind)
	codec.Int(coder, 2, &c.Time)
	codec.String(coder, 3, requests, math.MaxInt32)
	plain := c.getPlainLists(coder)
	codeSiteStructs(coder, 4, plain.renewals, wire.CodeAnchor)
	codeSiteStructs(coder, 5, &c.Expiries, wire.CodeAnchor)
	codeSiteStructs(coder, 6, plain.acknowledgements, codeAcknowledgement)
	codeSiteStructs(coder, 7, &c.Adoptions, wire.CodeFloors)
	codeSiteInts(coder, 8, &c.Shares)
	codec.Uint(coder, 9, &c.EvidenceTerm)
	codec.Uint(coder, 10, &c.RebalanceIndex)
	codec.Uint(coder, 11, &c.AuditedSequence)
	codec.IntList(coder, 12, &c.Goals, MaxSiteCount)
	codec.Bool(coder, 13, &c.FinishesRebalance)
	codeSiteInts(coder, 14, plain.setpoints)
	codec.Bool(coder, 15, &c.IssuesAllEnvelopes)
	codeSiteStructs(coder, 16, &c.Plans, codePlan)
	codec.IntList(coder, 17, &c.RegionPower, MaxRegionCount)
	codeSiteStructs(coder, 18, plain.setpointChanges, codeSetpointChanges)
	codeSiteInts(coder, 19, plain.anchorTimes)
	codeSiteStructs(coder, 20, &c.Statements, codeStatement)
	codeSiteInts(coder, 21, plain.lapses)
	codec.Struct(coder, 30, &c.Call, codeCallRound)
	codec.Int(coder, 31, &c.SilentCharging)
	codec.PackedList(coder, 32, &c.IslandLosses, MaxSiteCount, codeSiteIndex)
	codec.PackedList(coder, 33, &c.Deferrals, MaxSiteCount, codeSiteIndex)
	codec.Int(coder, 35, &c.CallCorrection)
	codeSiteStructs(coder, 36, &c.CallRegisters, codeRegister)
	codec.Int(coder, 37, &c.RefillFullPowerTime)
	codec.Int(coder, 38, &c.EarlierRefill.Deadline)
	codec.Int(coder, 39, &c.EarlierRefill.FullPowerTime)
	codec.Bool(coder, 40, &c.SetsRisks)
	codec.List(coder, 41, &c.Risks, maxOpenScheduleCount, codeScheduleRisk)
	codec.Int(coder, 42, &c.CallOpenImport)
	codec.Int(coder, 43, &c.CallRefutedDiversion)
	codec.List(coder, 44, &c.PeriodCorrections, maxTotalCallCount, codePeriodCorrection)
	codeSiteInts(coder, 45, &c.RaisedReserves)
	codeSiteInts(coder, 46, &c.ReleasedReserves)
	codeSiteStructs(coder, 50, &c.RefutedAnchors, wire.CodeAnchor)
	codeSiteInts(coder, 51, &c.HeldBases)
	codec.PackedList(coder, 52, &c.AdoptedStops, MaxSiteCount, codeSiteIndex)
	codeSiteInts(coder, 55, &c.InstalledCapacities)
	codec.PackedList(coder, 56, &c.SilentSites, MaxSiteCount, codeSiteIndex)
	codeSiteInts(coder, 57, &c.InverterIDs)
	codeSiteStructs(coder, 58, &c.Doubts, codeDoubt)
	codec.PackedList(coder, 59, &c.SharedInverters, MaxSiteCount, codeSiteIndex)
	codec.Int(coder, 60, &c.ClockSteps.Accepted)
	codec.Int(coder, 61, &c.ClockSteps.Held)
	codec.Struct(coder, 70, c, codeCompactLists)
	codeSiteStructs(coder, 80, &c.OfflineParts, wire.CodeOfflineTimetable)
	codec.PackedList(coder, 81, &c.OfflineConfirmations, MaxSiteCount, codeSiteIndex)
	codec.PackedList(coder, 82, &c.OfflineReleases, MaxSiteCount, codeSiteIndex)
	codec.PackedList(coder, 90, &c.AdoptedOperatorStops, MaxSiteCount, codeSiteIndex)
	codeSiteInts(coder, 91, &c.MoveConfirmations)
	codec.Struct(coder, 100, &c.Allowances, codeAllowanceRound)
	codec.List(coder, 110, &c.GroupPower, scopetree.MaxGroupCount, codeGroupPower)
	codec.List(coder, 111, &c.ReachUpdates, scopetree.MaxRegionCount+scopetree.MaxGroupCount, codeReachUpdate)
	codec.List(coder, 125, &c.Awards, 2*maxOpenAwardCount, codeAwardUpdate)
}

func codeGroupPower(coder *codec.Codec, power *GroupPower) {
	codec.Int(coder, 1, &power.Scope)
	codec.Int(coder, 2, &power.Power)
}

func codeSiteIndex(coder *codec.Codec, site *units.SiteIndex) {
	codec.Uint(coder, codec.Untagged, site)
}

func codeScheduleRisk(coder *codec.Codec, risk *ScheduleRisk) {
	codec.Uint(coder, 1, &risk.Schedule)
	codec.Int(coder, 2, &risk.At)
	codec.Int(coder, 3, &risk.Shortfall)
	codec.Uint(coder, 4, &risk.YieldsTo)
	codec.Uint(coder, 5, &risk.YieldsToID)
}

func codeCallRound(coder *codec.Codec, round *CallRound) {
	codec.Uint(coder, 1, &round.ID)
	codec.Bool(coder, 2, &round.Spends)
	codec.Bool(coder, 3, &round.SuspendsOrders)
	codec.Bool(coder, 4, &round.IsInSplit)
	codec.Bool(coder, 5, &round.SpendsOnlyRelease)
	codec.PackedList(coder, 6, &round.JoinedIDs, maxTotalCallCount, func(coder *codec.Codec, id *CallID) {
		codec.Uint(coder, codec.Untagged, id)
	})
}

func codePeriodCorrection(coder *codec.Codec, correction *PeriodCorrection) {
	codec.Uint(coder, 1, &correction.ID)
	codec.Int(coder, 2, &correction.WattSeconds)
	codec.Int(coder, 3, &correction.RefutedDiversion)
}

func codeRegister(coder *codec.Codec, register *Register) {
	codec.Uint(coder, 1, &register.Epoch)
	codec.Int(coder, 2, &register.WattSeconds)
}

func codeAcknowledgement(coder *codec.Codec, acknowledgement *escrow.Acknowledgement) {
	codec.Struct(coder, 1, &acknowledgement.Version, wire.CodeVersion)
	codec.Uint(coder, 2, &acknowledgement.Sequence)
	codec.Int(coder, 3, &acknowledgement.Held)
}

func codePlan(coder *codec.Codec, plan *commercial.SavedPlan) {
	codec.Int(coder, 1, &plan.Setpoint)
	codec.Struct(coder, 2, &plan.Demand, wire.CodeMeterLimit)
	codec.Struct(coder, 3, &plan.FallbackDemand, wire.CodeMeterLimit)
	codec.Bool(coder, 4, &plan.IsOverridden)
	codec.Struct(coder, 5, &plan.OverrideToggles, wire.CodeToggles)
}

func codeSiteInts[T codec.Signed](coder *codec.Codec, tag codec.Tag, values *SiteValues[T]) {
	codec.PackedList(coder, tag, values, MaxSiteCount, newSiteValueLayout(codec.UntaggedInt[T]))
}

func codeSiteStructs[T any](coder *codec.Codec, tag codec.Tag, values *SiteValues[T], layout func(*codec.Codec, *T)) {
	codec.PackedList(coder, tag, values, MaxSiteCount, newSiteValueLayout(func(coder *codec.Codec, value *T) {
		codec.Struct(coder, codec.Untagged, value, layout)
	}))
}

// newSiteValueLayout returns the layout of the items of one list. It stores each site index as its difference,
// modulo 2^32, from the previous one.
func newSiteValueLayout[T any](codeValue func(*codec.Codec, *T)) func(*codec.Codec, *SiteValue[T]) {
	var previous units.SiteIndex
	return func(coder *codec.Codec, item *SiteValue[T]) {
		difference := item.Site - previous
		codec.Uint(coder, codec.Untagged, &difference)
		previous += difference
		item.Site = previous
		codeValue(coder, &item.Value)
	}
}
