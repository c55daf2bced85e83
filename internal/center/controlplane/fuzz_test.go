package controlplane

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
)

// maxFieldCount exceeds the number of integer and boolean fields in any message of these tests.
const maxFieldCount = 100

// listFields returns the exported integers and booleans in value, at any depth.
func listFields(value reflect.Value) (fields []reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fields = append(fields, listFields(value.Field(index))...)
		}
	case kind == reflect.Array || kind == reflect.Slice:
		for index := range min(value.Len(), 1) {
			fields = append(fields, listFields(value.Index(index))...)
		}
	case value.CanSet() && (value.CanInt() || value.CanUint() || kind == reflect.Bool):
		fields = append(fields, value)
	}
	return fields
}

// corruptField adds offset to one field of the struct that message points to.
func corruptField(t *testing.T, message any, fieldIndex uint8, offset int64) {
	fields := listFields(reflect.ValueOf(message).Elem())
	require.Less(t, len(fields), maxFieldCount)
	switch field := fields[int(fieldIndex)%len(fields)]; {
	case field.CanInt():
		field.SetInt(field.Int() + offset)
	case field.CanUint():
		field.SetUint(field.Uint() + uint64(offset))
	default:
		field.SetBool(field.Bool() != (offset != 0))
	}
}

func addSeeds(f *testing.F) {
	for fieldIndex := range uint8(maxFieldCount) {
		for _, offset := range []int64{1 << 30, 1 << 62, math.MinInt64} {
			f.Add(fieldIndex, offset, uint8(0), int64(0))
		}
	}
}

// requireRecovery checks that the bad input has harmed at most site 0, and that none of it outlasts that site's honest
// reports (R5). The site is silent at first, so that the leader plans with the bad status and saves its statement.
func requireRecovery(t *testing.T, c *testCenter) {
	subject, ledger := c.sites[0], &c.node.State.Ledger
	subject.isSilent = true
	c.advanceTime(8 * time.Second)
	for _, row := range ledger.Rows[1:] {
		require.True(t, row.Counted)
		require.Positive(t, row.Confirmed)
	}
	subject.isSilent, subject.hasFailed = false, true
	c.advanceTime(10 * time.Second)
	const orderPower = 90 * units.Kilowatt
	c.node.Submit(fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{Power: orderPower}})
	c.advanceTime(4 * time.Second)

	require.NoError(t, c.node.State.CheckInvariants())
	require.Zero(t, ledger.Rows[0].Confirmed, "the share of a failed battery")
	require.InDelta(t, subject.status.Anchor.Sequence, ledger.Rows[0].Anchor.Sequence, 4, "the renewed anchor")
	require.GreaterOrEqual(t, ledger.Confirmed, testCommitment)
	var power units.Watts
	for _, site := range c.sites[1:] {
		power += site.status.Power
	}
	require.InEpsilon(t, orderPower.KW(), power.KW(), 0.01)
	require.LessOrEqual(t, len(c.node.Contacts.Records), testSiteCount+maxUnappliedSiteCount)
}

func FuzzSiteReport(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, firstField uint8, firstOffset int64, secondField uint8, secondOffset int64) {
		c := startCenter(t)
		report := c.sites[0].createReport()
		report.Status.Held-- // The ledger saves only an acknowledgement that changes it.
		corruptField(t, report, firstField, firstOffset)
		corruptField(t, report, secondField, secondOffset)
		c.sites[0].sendMessage(report)
		requireRecovery(t, c)
	})
}

func FuzzPeerBatch(f *testing.F) {
	addSeeds(f)
	for fieldIndex := range uint8(maxFieldCount / 4) {
		for _, offset := range []int64{1 << 30, 1 << 62, math.MinInt64} {
			f.Add(uint8(0), int64(0), fieldIndex, offset)
		}
	}
	f.Fuzz(func(t *testing.T, firstField uint8, firstOffset int64, secondField uint8, secondOffset int64) {
		c := startCenter(t)
		record := contact.NewStatusRecord(0, 2, &c.sites[0].createReport().Status, c.now)
		record.Status.Held--
		exchange, outbox := contact.NewExchange(2, 2), &contact.Outbox{}
		streams := contact.NewStreams(exchange, outbox)
		exchange.SetVoters([]units.NodeID{1, 2})
		createBatch := func() *contact.Batch {
			return &streams.FillBatches(exchange.Publish(0, c.ReadClocks()))[0].Batch
		}
		c.node.HandleBatches(Incoming{From: 2, Batch: createBatch(), ReceivedAt: c.now})
		request := &c.node.streams.FillBatches(c.node.Contacts.Publish(0, c.ReadClocks()))[0].Batch
		_, err := streams.DecodeBatch(1, request, c.now)
		require.NoError(t, err)
		exchange.Receive(1, request, c.now)

		corruptField(t, &record, firstField, firstOffset)
		record.Site = min(record.Site, 1<<24) // The sender allocates a table up to that index.
		outbox.AddRecord(&record)
		sent := createBatch()
		require.NotEmpty(t, sent.Part.Chunk)
		corruptField(t, sent, secondField, secondOffset)
		received := &contact.Batch{}
		if codec.Decode(codec.Append(nil, sent.Code), received.Code) == nil {
			c.node.HandleBatches(Incoming{From: 2, Batch: received, ReceivedAt: c.now})
		}
		requireRecovery(t, c)
	})
}
