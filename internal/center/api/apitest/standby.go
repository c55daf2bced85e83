package apitest

import (
	"context"
	"time"

	"zephra.example/zephra/internal/center/standby"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/storage/recordstore"
)

// ObserveReserve advances the clocks by duration, and saves the standby records that a leader would save meanwhile.
func (c *Cluster) ObserveReserve(duration time.Duration) {
	var tracker standby.Tracker
	observe := func(view *round.View) { tracker.ObserveView(view) }
	c.UpdateView(observe)
	for range duration / time.Second {
		c.AdvanceTime(time.Second)
		c.UpdateView(observe)
	}
	var records []recordstore.Item
	for _, span := range tracker.Spans {
		records = append(records, span.EncodeRecord(1, 1))
	}
	_ = c.records.SaveRecords(context.Background(), recordstore.Standby, records) // Memory does not fail.
}
