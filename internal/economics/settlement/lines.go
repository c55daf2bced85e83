package settlement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// formatVersion is the version of stored lines and month records, whose field names are part of the format.
	formatVersion = 1
	// intervalLength is the length of a settlement interval. It is also the resolution of prices.
	intervalLength = fleet.UnixMilli(telemetry.TotalInterval / time.Millisecond)
	// maxLineCount bounds the stored lines that one report reads.
	maxLineCount = 250_000
)

// ErrTooLarge means that a period has more than maxLineCount lines.
var ErrTooLarge = fmt.Errorf("the period has more than %d pairs of a trade and a 5-minute interval", maxLineCount)

// ErrNeedsUpgrade means that a record is not stored, because a voter of an earlier release could not read it.
var ErrNeedsUpgrade = errors.New("it can be stored once every voter is upgraded")

// storedKinds gives each Kind its number in a record's key. Only append to it.
var storedKinds = []Kind{KindOrder, KindSchedule, KindCall, KindSignal, KindAward}

// Line is the result of one trade in one interval. Its spans are limited to the interval, so it can be metered again
// after the control state has dropped the trade.
type Line struct {
	// Version is zero for a line that has not been metered.
	Version int
	Trade
	Requested units.WattHours
	Metering
	// Fingerprint identifies the readings that were stored when the line was metered.
	Fingerprint uint64
	// Amounts are stored only in the month record of a closed month.
	Amounts Amounts `json:",omitzero"`
	// previouslyApplied is Applied from before clearMetering, and the result of Inputs.listRepeatedPeriods.
	previouslyApplied []Period
}

// Metering is the part of a Line that depends on readings.
type Metering struct {
	// RegionEnergy is the trade's metered energy by region index.
	RegionEnergy []units.WattHours
	// Range contains the true sum of RegionEnergy. It is nil in the lines of earlier releases.
	Range     *EnergyRange    `json:",omitempty"`
	Displaced units.WattHours `json:",omitempty"`
	// Applied lists the periods in which no other trade replaced or suspended this one.
	Applied          []Period
	MissingSiteCount int `json:",omitempty"`
	// IslandedGroups has the bit of getSiteGroup set for each site that supplied an island in the interval, or
	// whose energy there is estimated. A list of the sites could exceed the size of a record.
	IslandedGroups uint64 `json:",omitempty"`
	// Uncertainty bounds the error of RegionEnergy. It is zero if the readings of every site are exact.
	Uncertainty units.WattHours `json:",omitempty"`
	// IsProvisional is set if the line was metered within telemetry.MeterLookahead of its end, and may yet change.
	IsProvisional bool `json:",omitempty"`
	// HasGap is set by earlier releases, if any site has a gap in the interval. Its backlog may reveal an island.
	HasGap bool `json:",omitempty"`
	// Awaited is the first gap that a site may yet fill, or nil.
	Awaited *AwaitedReadings `json:",omitempty"`
	// IsFinal is set if sites are missing, and none of them is awaited. Earlier releases set neither it nor Awaited.
	IsFinal bool `json:",omitempty"`
	// RegionPower is each region's rated power, by which the request of a fleet trade without energy is priced.
	RegionPower []units.Watts `json:",omitempty"`
}

// AwaitedReadings is a period whose energy at one site is not final.
type AwaitedReadings struct {
	Site int
	Period
}

// siteGroupCount is the number of bits in Metering.IslandedGroups.
const siteGroupCount = 64

func getSiteGroup(siteIndex int) int { return siteIndex % siteGroupCount }

// isComplete reports whether the line has all readings that its sites took.
func (l *Line) isComplete() bool { return l.Version != 0 && l.MissingSiteCount == 0 }

func (l *Line) getIntervalStart() fleet.UnixMilli {
	return truncateTime(l.Spans[0].Start, intervalLength)
}

func truncateTime(at, step fleet.UnixMilli) fleet.UnixMilli { return at - at%step }

// Align returns the smallest period of whole intervals that contains p.
func (p Period) Align() Period {
	return Period{truncateTime(p.Start, intervalLength), truncateTime(p.End+intervalLength-1, intervalLength)}
}

// intervalLines holds lines by the start of their interval.
type intervalLines map[fleet.UnixMilli][]Line

// addTrades adds a line that is not metered for each trade and interval of period that has none.
// After a clock step back, it adds the later passes of a trade to its line.
func (l intervalLines) addTrades(inputs *Inputs, period Period) {
	type lineKey struct {
		start fleet.UnixMilli
		kind  Kind
		id    uint64
	}
	type storedRun struct{ pass, number int }
	indexes, storedRuns := map[lineKey]int{}, map[lineKey]storedRun{}
	for start, lines := range l {
		for index := range lines {
			key := lineKey{start, lines[index].Kind, lines[index].ID}
			indexes[key], storedRuns[key] = index, storedRun{lines[index].Pass, lines[index].RunNumber}
		}
	}
	for index := range inputs.Trades {
		trade := &inputs.Trades[index]
		extent := trade.getExtent().intersect(period)
		if extent.isEmpty() {
			continue
		}
		for start := extent.Align().Start; start < extent.End; start += intervalLength {
			key := lineKey{start, trade.Kind, trade.ID}
			stored, isStored := storedRuns[key]
			if isStored && trade.Pass <= stored.pass && (stored.number == 0 || trade.RunNumber <= stored.number) {
				continue
			}
			interval, line := extent.intersect(Period{start, start + intervalLength}), Line{Trade: *trade}
			line.Spans = slices.Clone(trade.selectSpans(interval))
			for index, span := range line.Spans {
				line.Spans[index].Period = span.intersect(interval)
				line.Requested += span.getRequested(line.Spans[index].Period)
			}
			line.Spans = inputs.AddReach(&line.Trade)
			switch lineIndex, exists := indexes[key]; {
			case len(line.Spans) == 0:
			case exists:
				l[start][lineIndex] = sumPasses(l[start][lineIndex], line)
			default:
				indexes[key], l[start] = len(l[start]), append(l[start], line)
			}
		}
	}
}

// sumPasses returns a line that is not metered. The powers of a repeated time add up, as its metered energies do.
// An overrun, which requests nothing, yields to a span that is none.
func sumPasses(earlier, later Line) Line {
	sum := Line{Trade: later.Trade, Requested: earlier.Requested + later.Requested}
	sum.Spans = nil
	_, segments := listSegments([]Line{earlier, later})
	for _, segment := range segments {
		spans := slices.Concat(earlier.selectSpans(segment), later.selectSpans(segment))
		if len(spans) == 0 {
			continue
		}
		total := Span{Period: segment, IsOverrun: spans[0].IsOverrun && spans[len(spans)-1].IsOverrun}
		for _, span := range spans {
			if span.IsOverrun == total.IsOverrun {
				total.Power += span.Power
			}
			reachable := span.Reach.LimitPower(span.Power)
			total.Reach.PowerRange = total.Reach.Add(span.Reach.Extend(reachable))
			total.Reach.IsBounded = total.Reach.IsBounded || span.Reach.IsBounded
		}
		if len(spans) == 1 { // The physical reach of one pass does not bound the energy of two.
			total.Reach.Physical = spans[0].Reach.Physical
		}
		if !total.Reach.IsBounded {
			total.Reach = position.Reach{}
		}
		sum.Spans = append(sum.Spans, total)
	}
	return sum
}

func (s Span) getRequested(period Period) units.WattHours {
	if s.IsOverrun {
		return 0
	}
	return s.getEnergy(period)
}

// loadLines returns the stored lines of an aligned period, and new ones for the other trades of inputs.
func (s *Service) loadLines(ctx context.Context, inputs *Inputs, period Period) (intervalLines, error) {
	lines, lineCount := intervalLines{}, 0
	from, to := recordstore.NewKey(int64(period.Start), 0, 0, 0), recordstore.NewKey(int64(period.End), 0, 0, 0)
	var decoder lineDecoder
	var err error
	scanErr := s.records.ScanRecords(ctx, recordstore.Settlement, from, to, func(item recordstore.Item) bool {
		var line *Line
		if line, err = decoder.decodeRecord(item); line != nil {
			lines[line.getIntervalStart()] = append(lines[line.getIntervalStart()], *line)
			lineCount++
		}
		if lineCount > s.maxLineCount {
			err = ErrTooLarge
		}
		return err == nil
	})
	if err := cmp.Or(scanErr, err); err != nil {
		return nil, err
	}
	lines.addTrades(inputs, Period{period.Start, min(period.End, inputs.Horizon)})
	return lines, nil
}

// saveLines stores the other lines even if it returns ErrNeedsUpgrade for one.
func (s *Service) saveLines(ctx context.Context, inputs *Inputs, lines []Line) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var heads, continuations []recordstore.Item
	var upgradeErr error
	for index := range lines {
		items, err := encodeLine(lines[index], inputs.IsUpgrading)
		if err != nil {
			return err
		}
		if len(items) > 1 && inputs.IsUpgrading {
			upgradeErr = fmt.Errorf(
				"%s exceeds one record: %w",
				inputs.formatName(&lines[index].Trade),
				ErrNeedsUpgrade,
			)
			continue
		}
		heads, continuations = append(heads, items[0]), append(continuations, items[1:]...)
	}
	// A head is saved only after the records that it refers to.
	if err := s.records.SaveRecords(ctx, recordstore.Settlement, continuations); err != nil {
		return err
	}
	return cmp.Or(s.records.SaveRecords(ctx, recordstore.Settlement, heads), upgradeErr)
}
