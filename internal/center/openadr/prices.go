package openadr

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
)

const (
	// priceHorizon is how far ahead prices are saved. The saved part of a longer event grows once a day.
	priceHorizon = 32 * 24 * time.Hour
	priceStep    = fleet.UnixMilli(commercial.PriceInterval / time.Millisecond)
)

var marketsByAction = map[string]commercial.Market{
	client.OpenADRDayAheadPrice: commercial.DayAhead, client.OpenADRRealTimePrice: commercial.RealTime,
}

func (e *parsedEvent) hasPrices() bool {
	return len(e.segments[client.OpenADRDayAheadPrice])+len(e.segments[client.OpenADRRealTimePrice]) > 0
}

// listPrices returns the event's prices for action, or an error unless all of them fit the saved resolution.
// A price that starts "now" applies from the start of the current interval.
func (e *savedEvent) listPrices(action string) (claims []claim, _ error) {
	for _, part := range e.segments[action] {
		if part.start == e.ReceivedAt {
			part.start -= part.start % priceStep
		}
		if part.start%priceStep != 0 || part.end%priceStep != 0 {
			return nil, fmt.Errorf("interval %d: prices must start and end on multiples of %s",
				part.intervalID, commercial.PriceInterval)
		}
		claims = append(claims, claim{segment: part, source: e})
	}
	return claims, nil
}

// priceSlot is what the events say about one commercial.PriceInterval.
type priceSlot struct {
	// expected is nil if no event has a price.
	expected *float64
	// isChanged is set if a new, modified or deleted event may replace the saved price.
	isChanged bool
	// correctors are the events with a new price for an interval that has ended.
	correctors []*savedEvent
}

// priceWindow holds consecutive slots from start.
type priceWindow struct {
	start fleet.UnixMilli
	slots []priceSlot
}

func (w priceWindow) getTime(index int) fleet.UnixMilli {
	return w.start + fleet.UnixMilli(index)*priceStep
}

func (w priceWindow) updateSlots(start, end fleet.UnixMilli, update func(*priceSlot)) {
	for index := max(int((start-w.start)/priceStep), 0); index < len(w.slots) && w.getTime(index) < end; index++ {
		update(&w.slots[index])
	}
}

// listPriceVersions returns events and, after a change of the mappings, what each meant before as an earlier version.
func (s *snapshot) listPriceVersions(events []*savedEvent) (versions []*savedEvent) {
	if s.Progress.PricedMappings == nil {
		return events
	}
	for _, current := range events {
		earlier := &savedEvent{Event: current.Event}
		earlier.IsDeleted = true
		earlier.parsedEvent, _ = parseEvent(current.Event, s.Progress.PricedMappings, s.Progress.ProgramUnits...)
		if versions = append(versions, earlier); !current.IsDeleted {
			versions = append(versions, current)
		}
	}
	return versions
}

// markCorrections marks the slots of the event's ended intervals, unless its first version had the same price there.
func (w priceWindow) markCorrections(event, firstVersion *savedEvent, action string, now fleet.UnixMilli) {
	earlierPrices := map[*priceSlot]float64{}
	if firstVersion != event {
		claims, _ := firstVersion.listPrices(action) // An invalid version set no price.
		for _, part := range claims {
			w.updateSlots(part.start, part.end, func(slot *priceSlot) { earlierPrices[slot] = part.value })
		}
	}
	for _, part := range event.listEndedSegments(action, now) {
		w.updateSlots(part.start, part.end, func(slot *priceSlot) {
			if earlier, exists := earlierPrices[slot]; !exists || earlier != part.value {
				slot.correctors = append(slot.correctors, event)
			}
		})
	}
}

// resolvePrices returns the slots of action around now. A past price stays, because it was in force, unless the
// prevailing event changes an interval that has ended. Among equal priorities the latest modification prevails.
func resolvePrices(events []*savedEvent, action string, now fleet.UnixMilli) priceWindow {
	first := now.Time().Add(-retentionTime).Truncate(commercial.PriceInterval)
	last := now.Time().Truncate(24 * time.Hour).Add(priceHorizon)
	window := priceWindow{
		fleet.UnixMilli(first.UnixMilli()),
		make([]priceSlot, last.Sub(first)/commercial.PriceInterval),
	}
	var live []claim
	for _, current := range events {
		claims, _ := current.listPrices(action) // describeProblem reports the error.
		if !current.IsDeleted {
			live = append(live, claims...)
		}
		if current.IsApplied {
			continue
		}
		for _, part := range claims {
			if now < part.end {
				window.updateSlots(max(part.start, now), part.end, func(slot *priceSlot) { slot.isChanged = true })
			}
		}
		if !current.IsDeleted {
			first := slices.IndexFunc(events, func(other *savedEvent) bool { return other.ID == current.ID })
			window.markCorrections(current, events[first], action, now)
		}
	}
	compareModifications := func(a, b claim) int {
		aTime, _ := time.Parse(time.RFC3339, a.source.ModificationDateTime) // An invalid time is the oldest.
		bTime, _ := time.Parse(time.RFC3339, b.source.ModificationDateTime)
		return aTime.Compare(bTime)
	}
	for _, current := range resolveOverlaps(live, compareModifications) {
		window.updateSlots(current.start, current.end, func(slot *priceSlot) {
			slot.expected = &current.selected.value
			slot.isChanged = slot.isChanged || slices.Contains(slot.correctors, current.selected.source)
		})
	}
	return window
}

// listUpdates returns what book lacks, without region and market. It leaves alone an operator's later prices.
func (w priceWindow) listUpdates(book commercial.PriceBook) []commercial.PriceUpdate {
	updates := []commercial.PriceUpdate{
		{
			Interval:   commercial.PriceInterval,
			IsOverride: true,
		},
		{Interval: commercial.PriceInterval, RemovesOverride: true},
	}
	addPrice := func(update *commercial.PriceUpdate, start fleet.UnixMilli, price float64) {
		if update.PerMWh == nil {
			update.Start = start
		}
		gapCount := int((start-update.Start)/priceStep) - len(update.PerMWh)
		update.PerMWh = append(append(update.PerMWh, make([]*float64, gapCount)...), &price)
	}
	for index, slot := range w.slots {
		switch saved, isSaved := book.GetPrice(w.getTime(index).Time(), commercial.PriceInterval); {
		case slot.expected != nil && (!isSaved || slot.isChanged && saved != *slot.expected):
			addPrice(&updates[0], w.getTime(index), *slot.expected)
		case slot.expected == nil && isSaved && slot.isChanged:
			addPrice(&updates[1], w.getTime(index), saved)
		}
	}
	return slices.DeleteFunc(updates, func(update commercial.PriceUpdate) bool { return update.PerMWh == nil })
}

// savePrices makes the prices of every region match the events. A repetition changes nothing.
func (c *Client) savePrices(ctx context.Context, state *snapshot, events []*savedEvent) error {
	events = state.listPriceVersions(events)
	for action, market := range marketsByAction {
		window := resolvePrices(events, action, state.now)
		for index, region := range state.regions {
			for _, update := range window.listUpdates(state.economics.GetMarketPrices(index, market)) {
				if update.RemovesOverride && !state.allowsPriceOverrides {
					continue
				}
				update.Region, update.Market = region, market
				update.IsOverride = update.IsOverride && state.allowsPriceOverrides
				key := fmt.Sprintf("openadr-%s-%d-%d-%d-%t",
					action, state.Progress.Revision, int64(state.now), index, update.RemovesOverride)
				err := c.submitChange(
					ctx,
					fleet.Change{Key: key, Economics: &commercial.Update{SetPrices: &update}},
				)
				if err != nil {
					return fmt.Errorf("save prices: %w", err)
				}
			}
		}
	}
	return nil
}
