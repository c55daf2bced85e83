package fleet

import (
	"math"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// codeFormat1 is the positional layout of log format 1. Stored logs and backups hold it, so this file never changes.
func (c *Command) codeFormat1(coder *codec.Codec, requests *string) {
	codec.FormatVersion(coder, 1)
	codec.Uint(coder, codec.Untagged, &c.Kind)
	codec.Int(coder, codec.Untagged, &c.Time)
	codec.String(coder, codec.Untagged, requests, math.MaxInt32)
	codec.UntaggedList(coder, &c.Renewals, MaxSiteCount, newSiteValueLayout(codeFormat1Anchor))
	codec.UntaggedList(coder, &c.Expiries, MaxSiteCount, newSiteValueLayout(codeFormat1Anchor))
	codec.UntaggedList(coder, &c.Acknowledgements, MaxSiteCount, newSiteValueLayout(codeFormat1Acknowledgement))
	codec.UntaggedList(coder, &c.Adoptions, MaxSiteCount, newSiteValueLayout(codeFormat1Floors))
	codec.UntaggedList(coder, &c.Shares, MaxSiteCount, newSiteValueLayout(codec.UntaggedInt[units.WattHours]))
	codec.Uint(coder, codec.Untagged, &c.EvidenceTerm)
	codec.Uint(coder, codec.Untagged, &c.RebalanceIndex)
	codec.Uint(coder, codec.Untagged, &c.AuditedSequence)
	codec.UntaggedList(coder, &c.Goals, MaxSiteCount, codec.UntaggedInt)
	codec.Bool(coder, codec.Untagged, &c.FinishesRebalance)
	codec.UntaggedList(coder, &c.Setpoints, MaxSiteCount, newSiteValueLayout(codec.UntaggedInt[units.Watts]))
	codec.Bool(coder, codec.Untagged, &c.IssuesAllEnvelopes)
	codec.UntaggedList(coder, &c.Plans, MaxSiteCount, newSiteValueLayout(codeFormat1Plan))
	codec.UntaggedList(coder, &c.RegionPower, MaxRegionCount, codec.UntaggedInt)
}

func codeFormat1Anchor(coder *codec.Codec, anchor *lease.Anchor) {
	codec.Uint(coder, codec.Untagged, &anchor.BootID)
	codec.Uint(coder, codec.Untagged, &anchor.Sequence)
}

func codeFormat1Acknowledgement(coder *codec.Codec, acknowledgement *escrow.Acknowledgement) {
	codec.Uint(coder, codec.Untagged, &acknowledgement.Version.Epoch)
	codec.Uint(coder, codec.Untagged, &acknowledgement.Version.Index)
	codec.Uint(coder, codec.Untagged, &acknowledgement.Sequence)
	codec.Int(coder, codec.Untagged, &acknowledgement.Held)
}

func codeFormat1Floors(coder *codec.Codec, floors *lease.Floors) {
	codec.Int(coder, codec.Untagged, &floors.MakerMinimum)
	codec.Int(coder, codec.Untagged, &floors.ClientReserve)
	codec.Int(coder, codec.Untagged, &floors.Share)
	codec.Uint(coder, codec.Untagged, &floors.Accounting)
}

func codeFormat1Plan(coder *codec.Codec, plan *commercial.SavedPlan) {
	codec.Int(coder, codec.Untagged, &plan.Setpoint)
	for _, limit := range []*lease.MeterLimit{&plan.Demand, &plan.FallbackDemand} {
		codec.Bool(coder, codec.Untagged, &limit.IsSet)
		codec.Int(coder, codec.Untagged, &limit.Power)
	}
	codec.Bool(coder, codec.Untagged, &plan.IsOverridden)
}
