package fleet

import (
	"maps"
	"slices"

	"zephra.example/zephra/internal/control/commercial"
)

// Write names values that a change set, so that a later change of the same values is known to supersede it.
type Write struct {
	Field string
	// Items are ascending, disjoint ranges of site indexes or price intervals. A field with one value has item 0.
	Items []ItemRange
}

// ItemRange holds the items from First up to, but without, End.
type ItemRange struct{ First, End uint32 }

// writeSet holds the items of each written field, in any order.
type writeSet map[string][]uint32

func (w writeSet) addValue(field string) { w[field] = []uint32{0} }

// listWrites returns the values that an executed change set. The order book tracks orders itself.
func (t *transaction) listWrites(change *Change, result *Result) (writes []Write) {
	if result.Refusal != nil || !t.keepsHistory() {
		return nil
	}
	written := writeSet{}
	t.addSiteWrites(written, change, result)
	switch {
	case change.SetSettings != nil:
		for field := range encodeFields(change.SetSettings) {
			written.addValue("setting " + field)
		}
	case change.Rebalance != nil:
		written.addValue("rebalance")
	case change.Tokens != nil && change.Tokens.Create != nil:
		written.addValue("token " + change.Tokens.Create.Name)
	case change.Tokens != nil:
		written.addValue("token " + change.Tokens.Revoke)
	case change.SetOpenADR != nil && t.ListsOpenADRWrites():
		written.addValue("openadr")
	case change.Economics != nil:
		written.addEconomics(change.Economics, result)
	}
	for _, field := range slices.Sorted(maps.Keys(written)) {
		writes = append(writes, Write{Field: field, Items: groupItems(written[field])})
	}
	return writes
}

// addSiteWrites adds the values of the sites that change names and that were not refused.
func (t *transaction) addSiteWrites(written writeSet, change *Change, result *Result) {
	isRefused := map[string]bool{}
	for _, refusal := range result.SiteRefusals {
		isRefused[refusal.Site] = true
	}
	addSite := func(field, id string) {
		if index, exists := t.FindSite(id); exists && !isRefused[id] {
			written[field] = append(written[field], uint32(index))
		}
	}
	for _, update := range change.SetReserves {
		if update.ClientReserve != nil {
			addSite("client reserve", update.Site)
		}
		if update.MakerMinimum != nil {
			addSite("maker minimum", update.Site)
		}
	}
	for _, update := range change.SetGroups {
		addSite("registration Group", update.Site)
	}
	for _, site := range change.AddSites {
		addSite("membership", site.ID)
	}
	switch {
	case change.SetService != nil:
		addSite("service", change.SetService.Site)
	case change.EditSite != nil:
		for field := range encodeFields(change.EditSite) {
			if field != "Site" {
				addSite("registration "+field, change.EditSite.Site)
			}
		}
	case change.RetireSite != "":
		addSite("membership", change.RetireSite)
	case change.Rebalance != nil:
		for _, weight := range change.Rebalance.ListWeights() {
			addSite("weight", weight.Site)
		}
	case change.EnrollmentTokens != nil:
		for _, token := range change.EnrollmentTokens.Tokens {
			addSite("enrollment token", token.Site)
		}
	case change.EnrollSite != nil:
		addSite("key", change.EnrollSite.Site)
	case change.RevokeCertificate != "":
		addSite("key", change.RevokeCertificate)
		addSite("enrollment token", change.RevokeCertificate)
	}
}

func (w writeSet) addEconomics(update *commercial.Update, result *Result) {
	switch {
	case update.SetTariff != nil:
		w.addValue("tariff " + update.SetTariff.Name)
	case update.SetTerms != nil:
		terms := *update.SetTerms
		terms.Sites, terms.Region = nil, ""
		sites := make([]uint32, len(result.Sites))
		for index, site := range result.Sites {
			sites[index] = uint32(site)
		}
		for field := range encodeFields(terms) {
			w["terms "+field] = sites
		}
	case update.SetPrices != nil:
		prices := update.SetPrices
		var intervals []uint32
		prices.VisitPrices(func(interval int64, _ float64) { intervals = append(intervals, uint32(interval)) })
		w[string(prices.Market)+"prices "+prices.Region] = intervals
	case update.SetPastLoad != nil:
		w.addValue("past load " + update.SetPastLoad.Site)
	case update.DeleteTariff != "":
		w.addValue("tariff " + update.DeleteTariff)
	}
}

// groupItems sorts items and merges neighbors into ranges.
func groupItems(items []uint32) (ranges []ItemRange) {
	slices.Sort(items)
	for _, item := range items {
		if len(ranges) == 0 || item > ranges[len(ranges)-1].End {
			ranges = append(ranges, ItemRange{First: item})
		}
		ranges[len(ranges)-1].End = item + 1
	}
	return ranges
}

// Overwrite states how many of the values that a change set were set again by later changes.
type Overwrite struct {
	ValueCount, OverwrittenCount int
	// Key is that of the newest change that was the first to overwrite one of the values.
	Key string
	// current holds, for each field of the change, the items that no later change has set.
	current map[string]*itemSet
}

// CoversItem reports whether later changes overwrote all that the change set for one of its items.
func (o *Overwrite) CoversItem(item uint32) bool {
	for _, items := range o.current {
		if items.containsItem(item) {
			return false
		}
	}
	return o.OverwrittenCount > 0
}

// FindOverwrite compares result with all later results, which the log keeps at least as long as result. Its time grows
// with the items of result and the ranges of the others.
func (l *ResultLog) FindOverwrite(result *Result) Overwrite {
	overwrite := Overwrite{current: map[string]*itemSet{}}
	for _, write := range result.Writes {
		items := newItemSet(write)
		overwrite.current[write.Field] = items
		overwrite.ValueCount += len(items.items)
	}
	if overwrite.ValueCount == 0 {
		return overwrite
	}
	for _, later := range l.Results[slices.Index(l.Results, result)+1:] {
		for _, write := range later.Writes {
			if removedCount := overwrite.current[write.Field].removeRanges(write.Items); removedCount > 0 {
				overwrite.OverwrittenCount += removedCount
				overwrite.Key = later.Key
			}
		}
	}
	return overwrite
}
