package recordstore

import (
	"bytes"
	"context"
	"slices"
)

// Compare orders keys by their time.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Overlay is a Reader of one kind of record: those of Base, and Items, which replace any with the same key.
type Overlay struct {
	Base  Reader
	Items []Item
}

// ScanRecords implements Reader.
func (o Overlay) ScanRecords(ctx context.Context, kind Kind, from, to Key, visit func(Item) bool) error {
	items := slices.DeleteFunc(slices.Clone(o.Items), func(item Item) bool { return item.Key.Compare(to) >= 0 })
	slices.SortFunc(items, func(a, b Item) int { return b.Key.Compare(a.Key) })
	needsMore := true
	// visitItems visits the remaining items down to last, and reports whether one has that key.
	visitItems := func(last Key) (hasKey bool) {
		for ; needsMore && len(items) > 0 && items[0].Key.Compare(last) >= 0; items = items[1:] {
			hasKey = items[0].Key == last
			needsMore = visit(items[0])
		}
		return hasKey
	}
	err := o.Base.ScanRecords(ctx, kind, from, to, func(stored Item) bool {
		isReplaced := visitItems(stored.Key)
		if needsMore && !isReplaced {
			needsMore = visit(stored)
		}
		return needsMore
	})
	if err == nil {
		visitItems(from)
	}
	return err
}
