package feed

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// fieldSet names the parts in which an envelope differs from the site's previous one.
type fieldSet uint8

const (
	// fieldStep is the usual lapse of a large step, which returns to the previous envelope's setpoints.
	// It has no value.
	fieldStep fieldSet = 1 << iota
	fieldLapse
	fieldSetpoint
	fieldChanges
	fieldAnchorSequence
	fieldFloors
	fieldMeter
)

func hasEnvelope(envelope *lease.Envelope) bool { return envelope.Version != lease.Version{} }

func newStepLapse(previous *lease.Envelope, version lease.Version) lease.Lapse {
	return lease.Lapse{Timeout: fleet.ConfirmationTimeout, Step: version, Setpoints: previous.GetTimetable()}
}

func areLapsesEqual(first, second lease.Lapse) bool {
	return first.Timeout == second.Timeout && first.Step == second.Step &&
		first.Setpoints.IsSimilar(&second.Setpoints, 0)
}

// compareEnvelopes returns false if next differs from previous in a part that no fieldSet names, besides the version.
func compareEnvelopes(previous, next *lease.Envelope) (fields fieldSet, isComplete bool) {
	addIf := func(field fieldSet, differs bool) {
		if differs {
			fields |= field
		}
	}
	addIf(fieldStep, areLapsesEqual(next.Lapse, newStepLapse(previous, next.Version)))
	addIf(fieldLapse, fields == 0 && !areLapsesEqual(next.Lapse, previous.Lapse))
	addIf(fieldSetpoint, next.Setpoint != previous.Setpoint)
	addIf(fieldChanges, !slices.Equal(next.Changes, previous.Changes))
	addIf(fieldAnchorSequence, next.Anchor.Sequence != previous.Anchor.Sequence)
	addIf(fieldFloors, next.Floors != previous.Floors)
	addIf(fieldMeter, next.Meter != previous.Meter)
	return fields, next.ClusterID == previous.ClusterID && next.Anchor.BootID == previous.Anchor.BootID &&
		next.Duration == previous.Duration && next.Power == previous.Power &&
		next.FallbackPower == previous.FallbackPower && next.IsIslandLossSaved == previous.IsIslandLossSaved &&
		next.Offline.IsEqual(&previous.Offline) && next.Allowance.IsEqual(previous.Allowance)
}

// codeSite codes site as its distance from previous, and returns it.
func codeSite(c *codec.Codec, previous, site units.SiteIndex) units.SiteIndex {
	distance := int32(site - previous)
	codec.Int(c, codec.Untagged, &distance)
	return previous + units.SiteIndex(distance)
}

// codeFields encodes the given fields of envelope. Decoding turns envelope into its successor, which has version.
func codeFields(c *codec.Codec, fields fieldSet, envelope *lease.Envelope, version lease.Version) {
	codec.Uint(c, codec.Untagged, &fields)
	if c.IsDecoding() {
		envelope.Version = version
		if fields&fieldStep != 0 {
			envelope.Lapse = newStepLapse(envelope, version)
		}
		if fields&fieldChanges != 0 {
			envelope.Changes = nil // Sessions share the previous slice.
		}
	}
	if fields&fieldLapse != 0 {
		codec.Struct(c, codec.Untagged, &envelope.Lapse, wire.CodeLapse)
	}
	if fields&fieldSetpoint != 0 {
		codec.Int(c, codec.Untagged, &envelope.Setpoint)
	}
	if fields&fieldChanges != 0 {
		codec.UntaggedList(c, &envelope.Changes, lease.MaxChangeCount, wire.CodePowerChange)
	}
	if fields&fieldAnchorSequence != 0 {
		codec.Uint(c, codec.Untagged, &envelope.Anchor.Sequence)
	}
	if fields&fieldFloors != 0 {
		codec.Struct(c, codec.Untagged, &envelope.Floors, wire.CodeFloors)
	}
	if fields&fieldMeter != 0 {
		codec.Struct(c, codec.Untagged, &envelope.Meter, wire.CodeMeterLimits)
	}
}
