package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// UnixMilli is the calendar time of the replicated state.
type UnixMilli = units.UnixMilli

// OrderID numbers orders from 1, in the order in which they were saved.
type OrderID uint64

// OrderState is the stage of an order.
type OrderState string

// Values of OrderState.
const (
	OrderScheduled OrderState = "scheduled"
	OrderActive    OrderState = "active"
	OrderReplaced  OrderState = "replaced"
	OrderCancelled OrderState = "cancelled"
	OrderCompleted OrderState = "completed"
)

const (
	maxScheduledOrderCount = 1_000
	maxClosedOrderCount    = 10_000
	// reorderWindow is the number of closed orders that are searched for a client's newer order.
	reorderWindow = 64
)

// OrderRequest asks for a summed battery power in one scope.
type OrderRequest struct {
	// Region is the path of a region or a group. It is empty for the fleet.
	Region string `json:",omitempty"`
	Power  units.Watts
	// Start is zero for an immediate order.
	Start UnixMilli `json:",omitempty"`
	// Duration is zero for an order that lasts until it is replaced or cancelled.
	Duration time.Duration `json:",omitempty"`
	// Source and Sequence keep a client's delayed order from replacing its newer one.
	Source   string `json:",omitempty"`
	Sequence uint64 `json:",omitempty"`

	Price TradePrice `json:",omitzero"`
	// TakesSoldEnergy lets the order spend the energy of open schedules (D4).
	TakesSoldEnergy bool `json:",omitempty"`
}

// Order is a saved OrderRequest. Start is always set.
type Order struct {
	OrderRequest
	ID      OrderID
	Actor   string
	Version lease.Version
	State   OrderState
	// Scope is the index of Region, or dispatch.FleetRegion.
	Scope int
	// ClosedAt and FinalPower are the time at which the order ended and the power that its scope then delivered.
	ClosedAt   UnixMilli
	FinalPower units.Watts
	// MissCause is the newest cause for which the order was missed. It needs State.KeepsMissCauses.
	MissCause string
	// SavedAt is the time of the entry that saved the order. It and Run are zero for an entry in format 1.
	SavedAt UnixMilli
	Run     OrderRun
	// EarlierRuns has a period for each accepted clock step back and, from cluster version 4, forward.
	EarlierRuns EarlierRuns
	// StepCount counts those steps from cluster version 4 on. SkippedTime is the sum of the steps forward.
	StepCount   int
	SkippedTime time.Duration
	// ReplacedAt is the start of the order that replaced this one. Sites switch then, even if no leader saves an entry
	// until ClosedAt. It is zero before cluster version 4.
	ReplacedAt UnixMilli
}

// GetEnd returns the time at which the order completes, or 0 if it has no duration.
func (o *Order) GetEnd() UnixMilli {
	if o.Duration == 0 {
		return 0
	}
	return o.Start + UnixMilli(o.Duration.Milliseconds())
}

// OrderBook holds the scheduled and active orders by start time, and the newest closed ones by closing time.
type OrderBook struct {
	Open, Closed []Order
	LastID       OrderID
	// DefersEviction is set from cluster version 4. Only a SettlementUpdate then shortens Closed.
	DefersEviction bool
}

// Find returns the order with the given ID, or nil.
func (b *OrderBook) Find(id OrderID) *Order {
	for _, orders := range [][]Order{b.Open, b.Closed} {
		for index := len(orders) - 1; index >= 0; index-- {
			if orders[index].ID == id {
				return &orders[index]
			}
		}
	}
	return nil
}

// GetTargets returns the active orders as dispatch targets.
func (b *OrderBook) GetTargets() (targets []dispatch.Target) {
	for index := range b.Open {
		if order := &b.Open[index]; order.State == OrderActive {
			targets = append(targets, dispatch.Target{Region: order.Scope, Power: order.Power})
		}
	}
	return targets
}

// GetNextTransition returns the earliest time at which an order starts or completes, or 0 if none will.
func (b *OrderBook) GetNextTransition() (next UnixMilli) {
	for index := range b.Open {
		order := &b.Open[index]
		transition := order.GetEnd()
		if order.State == OrderScheduled {
			transition = order.Start
		}
		if transition != 0 && (next == 0 || transition < next) {
			next = transition
		}
	}
	return next
}

func (b *OrderBook) countActive() (count int) {
	for index := range b.Open {
		if b.Open[index].State == OrderActive {
			count++
		}
	}
	return count
}

func (b *OrderBook) getRecentlyClosed() []Order {
	return b.Closed[max(len(b.Closed)-reorderWindow, 0):]
}

// closeOrders moves the open orders that match to Closed.
func (b *OrderBook) closeOrders(command *Command, state OrderState, matches func(*Order) bool) {
	openCount := 0
	for index := range b.Open { // An Order is too large to copy for each test.
		order := &b.Open[index]
		if !matches(order) {
			if openCount < index {
				b.Open[openCount] = *order
			}
			openCount++
			continue
		}
		if order.State == OrderActive {
			order.FinalPower = command.getPowers().Sum(order.Scope)
		}
		order.State, order.ClosedAt = state, command.Time
		b.Closed = append(b.Closed, *order)
		if !b.DefersEviction {
			b.Closed = b.Closed[max(len(b.Closed)-maxClosedOrderCount, 0):]
		}
	}
	b.Open = slices.Delete(b.Open, openCount, len(b.Open))
}

// advanceOrders starts and completes orders up to the command's time. A starting order replaces the active one of its
// scope.
func (s *State) advanceOrders(command *Command) {
	b := &s.Orders
	for {
		index := 0
		for index < len(b.Open) && b.Open[index].State != OrderScheduled {
			index++
		}
		if index == len(b.Open) || b.Open[index].Start > command.Time {
			break
		}
		b.Open[index].State = OrderActive
		started := b.Open[index]
		isReplaced := func(order *Order) bool {
			return order.State == OrderActive && order.Scope == started.Scope && order.ID != started.ID
		}
		for openIndex := range b.Open {
			if order := &b.Open[openIndex]; isReplaced(order) && s.SavesOrderEnds() {
				order.ReplacedAt = max(started.GetRunStart(), order.GetRunStart())
			}
		}
		b.closeOrders(command, OrderReplaced, isReplaced)
	}
	b.closeOrders(
		command,
		OrderCompleted,
		func(order *Order) bool { return order.Duration != 0 && order.GetEnd() <= command.Time },
	)
}

func (t *transaction) placeOrder(change *Change, result *Result) *Refusal {
	book := &t.Orders
	scope, refusal := t.findTradeScope(change.PlaceOrder.Region)
	if refusal != nil {
		return refusal
	}
	order := Order{
		OrderRequest: *change.PlaceOrder, Actor: change.Actor, Version: t.Version, State: OrderScheduled, Scope: scope,
	}
	isImmediate := order.Start == 0
	order.Start = cmp.Or(order.Start, t.command.Time)
	if end := order.GetEnd(); end != 0 && end <= t.command.Time {
		return newRefusal(RefusedInvalid, "the order ends at %s, which has passed", end.Time().Format(time.RFC3339))
	}
	if order.Start > t.command.Time && len(book.Open) >= maxScheduledOrderCount {
		return newRefusal(RefusedCapacity, "%d orders are open, which is the limit", len(book.Open))
	}
	isNewer := func(other Order) bool {
		// Start alone does not decide, because calendar time can step back.
		hasStarted := other.State != OrderScheduled && other.State != OrderCancelled ||
			other.Start <= max(order.Start, other.ClosedAt)
		return other.Source == order.Source && other.Scope == order.Scope && other.Sequence > order.Sequence &&
			hasStarted && (isImmediate || other.GetRunStart() >= order.Start) // Without a delay, other would follow it.
	}
	isSuperseded := (isImmediate || t.SupersedesDelayedOrders()) && order.Source != "" &&
		(slices.ContainsFunc(book.Open, isNewer) || slices.ContainsFunc(book.getRecentlyClosed(), isNewer))
	if t.keepsHistory() {
		order.SavedAt = t.command.Time
	}
	book.LastID++
	order.ID, result.Order = book.LastID, book.LastID
	book.Open = append(book.Open, order)
	slices.SortStableFunc(book.Open, func(a, b Order) int { return cmp.Compare(a.Start, b.Start) })
	if isSuperseded {
		book.closeOrders(t.command, OrderReplaced, func(open *Order) bool { return open.ID == order.ID })
	}
	t.advanceOrders(t.command)
	if t.keepsHistory() {
		result.Interruption = book.FindInterruption(&order)
	}
	return nil
}

func (t *transaction) cancelOrder(id OrderID, result *Result) *Refusal {
	switch order := t.Orders.Find(id); {
	case order == nil:
		return newRefusal(RefusedNotFound, "order %d does not exist", id)
	case order.ClosedAt != 0:
		return newRefusal(RefusedConflict, "order %d is already %s", id, order.State)
	}
	result.Order = id
	t.Orders.closeOrders(t.command, OrderCancelled, func(order *Order) bool { return order.ID == id })
	return nil
}
