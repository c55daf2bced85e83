package telemetry

import (
	"iter"
	"maps"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	sitePageLength = 64
	// densePageCount covers the indexes of 16 million sites.
	densePageCount = 1 << 18
)

// siteTable holds a value for each site, in pages of consecutive indexes. A large index allocates only one page. Sites
// that share a page with a used one have the zero value. The zero siteTable is empty.
type siteTable[V any] struct {
	// dense holds the pages below densePageCount, and sparse the others.
	dense     []*[sitePageLength]V
	sparse    map[units.SiteIndex]*[sitePageLength]V
	pageCount int
}

func (t *siteTable[V]) findPage(number units.SiteIndex) *[sitePageLength]V {
	if int(number) < len(t.dense) {
		return t.dense[number]
	}
	return t.sparse[number]
}

// findValue returns nil if the page of site does not exist.
func (t *siteTable[V]) findValue(site units.SiteIndex) *V {
	if page := t.findPage(site / sitePageLength); page != nil {
		return &page[site%sitePageLength]
	}
	return nil
}

// getOrCreate changes t only if the page of site does not exist.
func (t *siteTable[V]) getOrCreate(site units.SiteIndex) *V {
	page := t.findPage(site / sitePageLength)
	if page == nil {
		page = t.createPage(site / sitePageLength)
	}
	return &page[site%sitePageLength]
}

func (t *siteTable[V]) createPage(number units.SiteIndex) *[sitePageLength]V {
	page := new([sitePageLength]V)
	t.pageCount++
	if number < densePageCount {
		t.dense = append(t.dense, make([]*[sitePageLength]V, max(int(number)+1-len(t.dense), 0))...)
		t.dense[number] = page
		return page
	}
	if t.sparse == nil {
		t.sparse = map[units.SiteIndex]*[sitePageLength]V{}
	}
	t.sparse[number] = page
	return page
}

// iterateValues yields the values of all pages, in ascending order of site.
func (t *siteTable[V]) iterateValues() iter.Seq2[units.SiteIndex, *V] {
	return func(yield func(units.SiteIndex, *V) bool) {
		var numbers []units.SiteIndex
		for number, page := range t.dense {
			if page != nil {
				numbers = append(numbers, units.SiteIndex(number))
			}
		}
		for _, number := range append(numbers, slices.Sorted(maps.Keys(t.sparse))...) {
			page := t.findPage(number)
			for offset := range page {
				if !yield(number*sitePageLength+units.SiteIndex(offset), &page[offset]) {
					return
				}
			}
		}
	}
}
