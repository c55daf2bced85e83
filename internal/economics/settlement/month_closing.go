package settlement

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/commercial"
)

const (
	// pageLineCount is the number of lines in a LinePage.
	pageLineCount = 20_000
	// closingReuseTime is the time for which the result of a request that timed out waits for its repetition.
	closingReuseTime = time.Minute
)

// MonthLines is the part of a month record that holds the trades.
type MonthLines struct {
	Lines []Line
	Pages []LinePage
	Sites ClosedSites
	// Gap names the first readings or price that are missing, if any.
	Gap string
}

// closingKey holds what a repeated request must share with the first to get its result.
type closingKey struct {
	period           Period
	allowsIncomplete bool
	priceHash        uint64
}

// monthClosing is one run of collectLines. Its result is valid once done is closed.
type monthClosing struct {
	closingKey
	cancel context.CancelFunc
	done   chan struct{}
	result MonthLines
	err    error
}

// PrepareMonth meters and prices the trades of a month that has ended, and stores the pages of a large one. Unless
// allowsIncomplete is set, it stops at a gap. The work continues after ctx ends, so that a repeated call succeeds.
func (s *Service) PrepareMonth(ctx context.Context, inputs *Inputs, month Period, allowsIncomplete bool,
) (MonthLines, error) {
	closing := s.startClosing(ctx, inputs, closingKey{month, allowsIncomplete, hashPrices(inputs, month)})
	select {
	case <-ctx.Done():
		return MonthLines{}, ctx.Err()
	case <-closing.done:
		s.forgetClosing(closing)
		return closing.result, closing.err
	}
}

func (s *Service) startClosing(ctx context.Context, inputs *Inputs, key closingKey) *monthClosing {
	s.closingMutex.Lock()
	defer s.closingMutex.Unlock()
	if s.closing != nil && s.closing.closingKey == key {
		return s.closing
	}
	if s.closing != nil {
		s.closing.cancel()
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	closing := &monthClosing{closingKey: key, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer cancel()
		closing.err = s.collectLines(ctx, inputs, key.period, closing)
		close(closing.done)
		time.AfterFunc(closingReuseTime, func() { s.forgetClosing(closing) })
	}()
	s.closing = closing
	return closing
}

func (s *Service) forgetClosing(closing *monthClosing) {
	s.closingMutex.Lock()
	defer s.closingMutex.Unlock()
	if s.closing == closing {
		s.closing = nil
	}
}

func hashPrices(inputs *Inputs, period Period) uint64 {
	hash, data := fnv.New64a(), make([]byte, 8)
	books := slices.Concat(inputs.Economics.Prices, inputs.Economics.RealTimePrices)
	for _, group := range inputs.Economics.GroupPrices {
		books = append(books, group.Prices, group.RealTimePrices)
	}
	for _, book := range books {
		for start := period.Start; start < period.End; start += intervalLength {
			price, exists := book.GetPrice(start.Time(), commercial.PriceInterval)
			if !exists {
				price = math.Inf(1)
			}
			binary.BigEndian.PutUint64(data, math.Float64bits(price))
			hash.Write(data)
		}
	}
	return hash.Sum64()
}

// collectLines adds the lines of period to the result of closing. It halves a period that has too many.
func (s *Service) collectLines(ctx context.Context, inputs *Inputs, period Period, closing *monthClosing) error {
	result := &closing.result
	if result.Gap != "" && !closing.allowsIncomplete {
		return nil
	}
	var lines []Line
	err := s.RecordPeriod(ctx, inputs, period)
	if err == nil {
		lines, err = s.listOpenLines(ctx, inputs, period)
	}
	if errors.Is(err, ErrTooLarge) && inputs.IsUpgrading {
		return fmt.Errorf("the month has more than %d lines: %w", s.maxLineCount, ErrNeedsUpgrade)
	}
	middle := truncateTime((period.Start+period.End)/2, intervalLength)
	if errors.Is(err, ErrTooLarge) && middle > period.Start {
		if err := s.collectLines(ctx, inputs, Period{period.Start, middle}, closing); err != nil {
			return err
		}
		return s.collectLines(ctx, inputs, Period{middle, period.End}, closing)
	}
	if err == nil {
		err = s.addClosedGaps(ctx, inputs, lines, &result.Sites)
	}
	result.Gap = cmp.Or(result.Gap, describeGap(inputs, lines))
	if err != nil || period == closing.period || result.Gap != "" && !closing.allowsIncomplete {
		result.Lines = lines
		return err
	}
	for page := range slices.Chunk(lines, pageLineCount) {
		closure, err := s.SaveMonthRecord(ctx, period.Start.Time().Format(MonthLayout), MonthRecord{Lines: page})
		if err != nil {
			return err
		}
		extent := Period{page[0].getIntervalStart(), page[len(page)-1].getIntervalStart() + intervalLength}
		result.Pages = append(result.Pages, LinePage{extent, closure.Digest})
	}
	return nil
}
