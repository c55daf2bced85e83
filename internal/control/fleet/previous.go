package fleet

import (
	"encoding/json"

	"zephra.example/zephra/internal/control/commercial"
)

// readPreviousValues returns the present values of what change names, as the changes that would restore them.
// An order is a change with both PlaceOrder and, for its ID, CancelOrder.
func (t *transaction) readPreviousValues(change *Change) []Change {
	switch {
	case !t.keepsHistory():
		return nil
	case change.IsDispatch():
		return t.readPreviousTrade(change)
	case len(change.SetReserves) > 0:
		return []Change{{SetReserves: t.readReserves(change.SetReserves)}}
	case change.SetSettings != nil:
		return []Change{{SetSettings: selectFields(change.SetSettings, t.Ledger.Policy, SettingsUpdate{
			SplitFleetPercent: &t.Split.FleetPercent, SplitRegionPercent: &t.Split.RegionPercent,
			CallDuration: new(t.Standby.GetCallDuration()), AllowsCallInSplit: &t.Standby.AllowsCallInSplit,
		})}}
	case t.Stops.Find(change.Resume) != nil:
		return []Change{{Stop: new(t.Stops.Find(change.Resume).StopRequest)}}
	case change.SetLimit != nil && t.FindLimit(change.SetLimit.Name) != nil:
		return []Change{{SetLimit: new(t.FindLimit(change.SetLimit.Name).Limit)}}
	case t.FindLimit(change.RemoveLimit) != nil:
		return []Change{{SetLimit: new(t.FindLimit(change.RemoveLimit).Limit)}}
	case change.EditSite != nil:
		return []Change{{EditSite: selectFields(change.EditSite, t.readRegistration(change.EditSite.Site))}}
	case len(change.SetGroups) > 0:
		return []Change{{SetGroups: t.readGroups(change.SetGroups)}}
	case change.Rebalance != nil:
		weights := t.readWeights(change.Rebalance.ListWeights())
		return []Change{{Rebalance: NewRebalanceStart(weights, change.Rebalance.Packed != nil)}}
	case change.Economics != nil && change.Economics.SetTerms != nil:
		return t.readTerms(change.Economics.SetTerms)
	default:
		return nil
	}
}

// readPreviousOrder returns the order that change cancels, or that it replaces at once.
func (t *transaction) readPreviousOrder(change *Change) []Change {
	placed := change.PlaceOrder
	startsNow := placed != nil && placed.Start <= t.command.Time
	for _, order := range t.Orders.Open {
		if order.ID == change.CancelOrder || startsNow && order.State == OrderActive && order.Region == placed.Region {
			return []Change{{PlaceOrder: new(order.OrderRequest), CancelOrder: order.ID}}
		}
	}
	return nil
}

func (t *transaction) readReserves(updates []ReserveUpdate) (reserves []ReserveUpdate) {
	for _, update := range updates {
		index, exists := t.FindSite(update.Site)
		if !exists {
			continue
		}
		if update.ClientReserve != nil {
			update.ClientReserve = &Amount{Energy: t.GetRegularReserve(index)}
		}
		if update.MakerMinimum != nil {
			update.MakerMinimum = &Amount{Energy: t.Ledger.Rows[index].MakerMinimum}
		}
		reserves = append(reserves, update)
	}
	return reserves
}

func (t *transaction) readWeights(updates []SiteWeight) []SiteWeight {
	weights := make([]SiteWeight, 0, len(updates))
	for _, update := range updates {
		if index, exists := t.FindSite(update.Site); exists {
			weights = append(weights, SiteWeight{Site: update.Site, Weight: t.Sites[index].Weight})
		}
	}
	return weights
}

// readTerms returns one change for each group of the update's sites that have equal terms.
func (t *transaction) readTerms(update *commercial.TermsUpdate) (changes []Change) {
	sites, _ := t.selectSites(update.Sites, update.Region) // An unknown site or region has no terms.
	groups := map[commercial.Terms]*commercial.TermsUpdate{}
	for _, site := range sites {
		terms := t.Economics.GetTerms(site)
		if groups[terms] == nil {
			groups[terms] = selectFields(update, terms)
			changes = append(changes, Change{Economics: &commercial.Update{SetTerms: groups[terms]}})
		}
		groups[terms].Sites = append(groups[terms].Sites, t.Sites[site].ID)
	}
	return changes
}

// selectFields returns an update with the fields that update sets, and the values of equal name in sources.
func selectFields[Update any](update *Update, sources ...any) *Update {
	fields, values := encodeFields(update), encodeFields(sources...)
	for name := range fields {
		fields[name] = values[name]
	}
	selected := new(Update)
	convertThroughJSON(fields, selected)
	return selected
}

// encodeFields returns the JSON fields of structs. An update omits the fields that it does not set.
func encodeFields(structs ...any) (fields map[string]json.RawMessage) {
	for _, value := range structs {
		convertThroughJSON(value, &fields)
	}
	return fields
}

// convertThroughJSON ignores errors, because every value of a change or a setting was decoded from JSON.
func convertThroughJSON(source, target any) {
	encoded, _ := json.Marshal(source)
	_ = json.Unmarshal(encoded, target)
}
