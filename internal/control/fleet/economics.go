package fleet

import (
	"cmp"
	"reflect"
	"slices"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Values of Operation for the state of package commercial.
const (
	OperationSetTariff    Operation = "set_tariff"
	OperationDeleteTariff Operation = "delete_tariff"
	OperationSetTerms     Operation = "set_terms"
	OperationSetPrices    Operation = "set_prices"
	OperationSetPastLoad  Operation = "set_past_load"
	OperationCloseMonth   Operation = "close_month"
)

func (t *transaction) updateEconomics(
	update *commercial.Update, evidence *Evidence, result *Result,
) (operation Operation, refusal *Refusal) {
	switch {
	case update.SetTariff != nil:
		operation, refusal = OperationSetTariff, convertRefusal(t.Economics.SetTariff(*update.SetTariff))
	case update.SetTerms != nil:
		operation, refusal = OperationSetTerms, t.setTerms(update.SetTerms, evidence, result)
	case update.SetPrices != nil:
		operation, refusal = OperationSetPrices, t.setPrices(update.SetPrices)
	case update.SetPastLoad != nil:
		operation, refusal = OperationSetPastLoad, t.setPastLoad(update.SetPastLoad)
	default:
		err := t.Economics.DeleteTariff(update.DeleteTariff, func(site int) string { return t.Sites[site].ID })
		operation, refusal = OperationDeleteTariff, convertRefusal(err)
	}
	isRealTime := update.SetPrices != nil && update.SetPrices.Market == commercial.RealTime
	if refusal == nil && !isRealTime {
		t.Economics.Revision = t.Version
	}
	return operation, refusal
}

// setTerms saves the terms of all selected sites, except those whose lowering is refused.
func (t *transaction) setTerms(update *commercial.TermsUpdate, evidence *Evidence, result *Result) *Refusal {
	if err := t.Economics.CheckTariffExists(update); err != nil {
		return convertRefusal(err)
	}
	sites, refusal := t.selectTermsSites(update)
	if refusal == nil {
		refusal = t.checkMeters(update, sites)
	}
	if refusal != nil {
		return refusal
	}
	all := t.Economics.CopyTerms(len(t.Sites))
	for _, site := range sites {
		all[site] = update.Apply(all[site])
		if err := all[site].Validate(t.Sites[site].ID); err != nil {
			return convertRefusal(err)
		}
	}
	var savedSites []units.SiteIndex
	var siteRefusals []Refusal
	for _, site := range sites {
		refusal := t.lowerDelivery(update, site, evidence)
		if refusal != nil {
			refusal.Site = t.Sites[site].ID
			all[site], siteRefusals = t.Economics.GetTerms(site), append(siteRefusals, *refusal)
			continue
		}
		savedSites = append(savedSites, site)
	}
	result.SiteRefusals = siteRefusals
	if len(savedSites) == 0 && len(siteRefusals) > 0 {
		return &siteRefusals[0]
	}
	t.Economics.Terms, result.Sites = all, savedSites
	for _, site := range savedSites {
		t.issueEnvelope(site)
	}
	return nil
}

// selectTermsSites is selectSites, except that the tariff of a retired site may be removed, so that it can be deleted.
func (t *transaction) selectTermsSites(update *commercial.TermsUpdate) ([]units.SiteIndex, *Refusal) {
	removal := &commercial.TermsUpdate{Sites: update.Sites, Tariff: new("")}
	if t.RemovesRetiredTariffs() && len(update.Sites) == 1 && reflect.DeepEqual(update, removal) {
		if site, exists := t.FindSite(update.Sites[0]); exists {
			return []units.SiteIndex{site}, nil
		}
	}
	return t.selectSites(update.Sites, update.Region)
}

// setInitialTerms saves the terms of the sites that are added next. A refusal changes nothing.
func (t *transaction) setInitialTerms(definitions []SiteDefinition) *Refusal {
	if !slices.ContainsFunc(definitions, func(d SiteDefinition) bool { return d.Terms != nil }) {
		return nil
	}
	all := t.Economics.CopyTerms(len(t.Sites) + len(definitions))
	for index, definition := range definitions {
		if update := definition.Terms; update != nil {
			terms := &all[len(t.Sites)+index]
			*terms = update.Apply(*terms)
			if err := cmp.Or(t.Economics.CheckTariffExists(update), terms.Validate(definition.ID)); err != nil {
				return convertRefusal(err)
			}
		}
	}
	t.Economics.Terms, t.Economics.Revision = all, t.Version
	return nil
}

// selectSites returns the sites with the given IDs, and the unretired sites under path unless that is empty.
func (t *transaction) selectSites(ids []string, path string) (sites []units.SiteIndex, _ *Refusal) {
	for _, id := range ids {
		site, refusal := t.findActiveSite(id)
		if refusal != nil {
			return nil, refusal
		}
		sites = append(sites, site)
	}
	scope, refusal := t.FindScope(path)
	if refusal != nil {
		return nil, refusal
	}
	if path == "" {
		return sites, nil
	}
	for site := range t.ListScopeSites(scope) {
		if t.Ledger.Rows[site].State != escrow.Retired {
			sites = append(sites, site)
		}
	}
	return sites, nil
}

func (t *transaction) setPrices(update *commercial.PriceUpdate) *Refusal {
	scope, refusal := t.FindScope(update.Region)
	if scope == scopetree.Fleet {
		refusal = newRefusal(RefusedNotFound, "region %q does not exist", update.Region)
	}
	if refusal != nil {
		return refusal
	}
	return convertRefusal(t.Economics.SetPrices(update, scope, len(t.Regions), t.command.Time))
}

func (t *transaction) setPastLoad(update *commercial.PastLoadUpdate) *Refusal {
	site, refusal := t.findActiveSite(update.Site)
	if refusal == nil {
		t.Economics.SetPastLoad(site, len(t.Sites), commercial.SavedPastLoad{Revision: t.Version, Load: update.Load})
	}
	return refusal
}

// BoundsHashSamples reports whether nested slices, such as prices, share one budget in a hash of the state.
func (s *State) BoundsHashSamples() bool { return s.hasVersion7() }
