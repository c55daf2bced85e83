package telemetry

import (
	"iter"
	"maps"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

const sitePageLength = 64

// siteTable holds a value for each site, in pages of consecutive indexes. Its map stays small enough for the CPU's
// cache, and a large index allocates only one page. Sites that share a page with a used one have the zero value.
type siteTable[V any] map[units.SiteIndex][]V

// findValue returns nil if the page of site does not exist.
func (t siteTable[V]) findValue(site units.SiteIndex) *V {
	if page := t[site/sitePageLength]; page != nil {
		return &page[site%sitePageLength]
	}
	return nil
}

func (t siteTable[V]) getOrCreate(site units.SiteIndex) *V {
	page := t[site/sitePageLength]
	if page == nil {
		page = make([]V, sitePageLength)
		t[site/sitePageLength] = page
	}
	return &page[site%sitePageLength]
}

// iterateValues yields the values of all pages, in ascending order of site.
func (t siteTable[V]) iterateValues() iter.Seq2[units.SiteIndex, *V] {
	return func(yield func(units.SiteIndex, *V) bool) {
		for _, number := range slices.Sorted(maps.Keys(t)) {
			page := t[number]
			for offset := range page {
				if !yield(number*sitePageLength+units.SiteIndex(offset), &page[offset]) {
					return
				}
			}
		}
	}
}
