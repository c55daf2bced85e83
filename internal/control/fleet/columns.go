package fleet

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// SameBoot, as the BootID of an item of Command.Renewals, stands for the boot of the site's saved anchor.
// No site has this boot ID. It needs cluster version 3.
const SameBoot lease.BootID = 0

// frequentLists are the lists of a Command that make up most of the log.
type frequentLists struct {
	renewals         *SiteValues[lease.Anchor]
	acknowledgements *SiteValues[escrow.Acknowledgement]
	setpoints        *SiteValues[units.Watts]
	setpointChanges  *SiteValues[[]lease.PowerChange]
	anchorTimes      *SiteValues[UnixMilli]
	lapses           *SiteValues[LapseKind]
}

// getPlainLists returns the lists to code in the fields of cluster version 2. They are empty while a compact command
// is encoded.
func (c *Command) getPlainLists(coder *codec.Codec) frequentLists {
	if c.IsCompact && !coder.IsDecoding() {
		c = &Command{}
	}
	return frequentLists{&c.Renewals, &c.Acknowledgements, &c.Setpoints, &c.SetpointChanges, &c.AnchorTimes, &c.Lapses}
}

// codeCompactLists codes the frequentLists of a compact command. Times are differences from the command's time.
func codeCompactLists(coder *codec.Codec, c *Command) {
	codec.Bool(coder, 1, &c.IsCompact)
	if !c.IsCompact {
		return
	}
	codeColumn(coder, 2, &c.Renewals, func(coder *codec.Codec, anchor *lease.Anchor) {
		codec.Uint(coder, codec.Untagged, &anchor.BootID)
		codec.Uint(coder, codec.Untagged, &anchor.Sequence)
	})
	codeColumn(coder, 3, &c.AnchorTimes, func(coder *codec.Codec, at *UnixMilli) { codeDifference(coder, at, c.Time) })
	var previous lease.Version
	codeColumn(coder, 4, &c.Acknowledgements, func(coder *codec.Codec, ack *escrow.Acknowledgement) {
		codeDifference(coder, &ack.Version.Epoch, previous.Epoch)
		codeDifference(coder, &ack.Version.Index, previous.Index)
		codec.Uint(coder, codec.Untagged, &ack.Sequence)
		codec.Int(coder, codec.Untagged, &ack.Held)
		previous = ack.Version
	})
	codeColumn(coder, 5, &c.Setpoints, codec.UntaggedInt[units.Watts])
	codeRepeatedColumn(coder, 6, &c.Lapses)
	codeColumn(coder, 7, &c.SetpointChanges, newChangesLayout(c.Time))
}

// newChangesLayout returns the layout of the values of one list. Most sites of a round change at the same times, so it
// codes each time as a difference from the same change of the previous site, or else from now.
func newChangesLayout(now UnixMilli) func(*codec.Codec, *[]lease.PowerChange) {
	var previous []lease.PowerChange
	var arena lease.ChangeArena
	return func(coder *codec.Codec, changes *[]lease.PowerChange) {
		count := uint32(len(*changes))
		codec.Uint(coder, codec.Untagged, &count)
		if count > lease.MaxChangeCount {
			coder.Fail("%d changes exceed the limit of %d", count, lease.MaxChangeCount)
		}
		if coder.IsDecoding() && !coder.HasFailed() && count > 0 {
			*changes = arena.Allocate(int(count))
		}
		for position := range *changes {
			change, base := &(*changes)[position], now.GetOffset()
			if position < len(previous) {
				base = previous[position].Offset
			}
			codeDifference(coder, &change.Offset, base)
			codec.Int(coder, codec.Untagged, &change.Power)
		}
		previous = *changes
	}
}

// codeDifference codes field as its difference, modulo 2^64, from base.
func codeDifference[T ~int64 | ~uint64 | ~uint32](coder *codec.Codec, field *T, base T) {
	difference := int64(*field) - int64(base)
	codec.Int(coder, codec.Untagged, &difference)
	if coder.IsDecoding() {
		*field = base + T(difference)
	}
}

// codeColumn codes a list as runs of consecutive sites, with one value for each site.
func codeColumn[T any](coder *codec.Codec, tag codec.Tag, list *SiteValues[T], codeValue func(*codec.Codec, *T)) {
	codeRuns(coder, tag, list, func(_, _ *T) bool { return true }, func(run SiteValues[T]) {
		for index := range run {
			codeValue(coder, &run[index].Value)
		}
	})
}

// codeRepeatedColumn codes a list as runs of consecutive sites that have the same value.
func codeRepeatedColumn[T codec.Signed](coder *codec.Codec, tag codec.Tag, list *SiteValues[T]) {
	codeRuns(coder, tag, list, func(x, y *T) bool { return *x == *y }, func(run SiteValues[T]) {
		codec.Int(coder, codec.Untagged, &run[0].Value)
		for index := 1; index < len(run) && coder.IsDecoding(); index++ {
			run[index].Value = run[0].Value
		}
	})
}

// codeRuns codes the number of items, and then each run: twice its distance, modulo 2^32, from the end of the previous
// run, plus 1 if it has several sites; in that case their number less 2; and its values.
func codeRuns[T any](
	coder *codec.Codec, tag codec.Tag, list *SiteValues[T], canJoin func(x, y *T) bool, codeValues func(SiteValues[T]),
) {
	codec.Struct(coder, tag, list, func(coder *codec.Codec, list *SiteValues[T]) {
		count := uint32(len(*list))
		codec.Uint(coder, 1, &count)
		if count > MaxSiteCount {
			coder.Fail("a list of %d sites exceeds the limit of %d", count, MaxSiteCount)
		}
		if count == 0 || coder.HasFailed() {
			return
		}
		if coder.IsDecoding() {
			*list = make(SiteValues[T], count)
		}
		codec.Struct(coder, 2, list, func(coder *codec.Codec, list *SiteValues[T]) {
			var end units.SiteIndex
			for rest := *list; len(rest) > 0 && !coder.HasFailed(); {
				length := 1
				for !coder.IsDecoding() && length < len(rest) && rest[length].Site == rest[length-1].Site+1 &&
					canJoin(&rest[0].Value, &rest[length].Value) {
					length++
				}
				run := codeRunHeader(coder, rest, length, end)
				codeValues(run)
				rest, end = rest[len(run):], run[len(run)-1].Site+1
			}
		})
	})
}

// codeRunHeader codes the sites of the run that starts rest, and returns it. length is needed only for encoding.
func codeRunHeader[T any](
	coder *codec.Codec, rest SiteValues[T], length int, previousEnd units.SiteIndex,
) SiteValues[T] {
	header, extraCount := uint64(rest[0].Site-previousEnd)<<1|uint64(min(length-1, 1)), uint64(max(length-2, 0))
	codec.Uint(coder, codec.Untagged, &header)
	if header&1 != 0 {
		codec.Uint(coder, codec.Untagged, &extraCount)
		if len(rest) < 2 || extraCount > uint64(len(rest)-2) {
			coder.Fail("a run of 2 + %d sites exceeds the remaining %d items of its list", extraCount, len(rest))
			return rest
		}
		length = int(extraCount) + 2
	}
	for index := 0; index < length && coder.IsDecoding(); index++ {
		rest[index].Site = previousEnd + units.SiteIndex(header>>1) + units.SiteIndex(index)
	}
	return rest[:length]
}

func codeSetpointChanges(coder *codec.Codec, changes *[]lease.PowerChange) {
	codec.PackedList(coder, 1, changes, lease.MaxChangeCount, wire.CodePowerChange)
}
