package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const maxTariffCount = 1_000

// Values of Operation for an EconomicsUpdate.
const (
	OperationSetTariff    Operation = "set_tariff"
	OperationDeleteTariff Operation = "delete_tariff"
	OperationSetTerms     Operation = "set_terms"
	OperationSetPrices    Operation = "set_prices"
)

// Economics holds the saved inputs of plans and earnings. Apply replaces its slices instead of changing
// them, so a copy of the struct stays valid without a lock.
type Economics struct {
	// Revision is the version of the newest change that can affect a plan. It is zero if there has been none.
	Revision lease.Version
	Tariffs  []Tariff
	// Terms is indexed by site, and Prices by region. Either may be shorter than the fleet.
	Terms  []Terms
	Prices []PriceBook
	// RealTimePrices settle the imbalance of trades. Everything else uses Prices, which are the day-ahead prices.
	RealTimePrices []PriceBook
	// PastLoads is indexed like Terms.
	PastLoads []SavedPastLoad
}

// Tariff is a named utility rate. Source is URDB JSON that the API has validated.
type Tariff struct{ Name, Source string }

// Terms are the commercial and electrical conditions of a site.
type Terms struct {
	// Tariff is empty for a site whose energy settles at wholesale prices only.
	Tariff, TimeZone       string
	Import, Export         lease.MeterLimit
	Efficiency, WearPerKWh float64
}

// DefaultTerms apply to a site until an operator sets others.
var DefaultTerms = Terms{Efficiency: 0.95, WearPerKWh: 0.02}

// EconomicsUpdate is a change of Economics. Exactly one field is set.
type EconomicsUpdate struct {
	SetTariff    *Tariff         `json:",omitempty"`
	DeleteTariff string          `json:",omitempty"`
	SetTerms     *TermsUpdate    `json:",omitempty"`
	SetPrices    *PriceUpdate    `json:",omitempty"`
	SetPastLoad  *PastLoadUpdate `json:",omitempty"`
}

// TermsUpdate changes the terms of the named sites, or of the unretired sites of Region. A nil field keeps its value.
type TermsUpdate struct {
	Sites                  []string          `json:",omitempty"`
	Region                 string            `json:",omitempty"`
	Tariff, TimeZone       *string           `json:",omitempty"`
	Import, Export         *lease.MeterLimit `json:",omitempty"`
	Efficiency, WearPerKWh *float64          `json:",omitempty"`
}

// GetTerms returns the terms of a site.
func (e *Economics) GetTerms(site units.SiteIndex) Terms {
	if int(site) < len(e.Terms) {
		return e.Terms[site]
	}
	return DefaultTerms
}

// GetPrices returns the day-ahead prices of a region.
func (e *Economics) GetPrices(region int) PriceBook { return e.GetMarketPrices(region, DayAhead) }

// FindTariff returns the index in Tariffs of the tariff called name, or -1.
func (e *Economics) FindTariff(name string) int {
	return slices.IndexFunc(e.Tariffs, func(tariff Tariff) bool { return tariff.Name == name })
}

func (t *transaction) updateEconomics(
	update *EconomicsUpdate, evidence *Evidence, result *Result,
) (operation Operation, refusal *Refusal) {
	switch {
	case update.SetTariff != nil:
		operation, refusal = OperationSetTariff, t.setTariff(*update.SetTariff)
	case update.SetTerms != nil:
		operation, refusal = OperationSetTerms, t.setTerms(update.SetTerms, evidence, result)
	case update.SetPrices != nil:
		operation, refusal = OperationSetPrices, t.setPrices(update.SetPrices)
	case update.SetPastLoad != nil:
		operation, refusal = OperationSetPastLoad, t.setPastLoad(update.SetPastLoad)
	default:
		operation, refusal = OperationDeleteTariff, t.deleteTariff(update.DeleteTariff)
	}
	isRealTime := update.SetPrices != nil && update.SetPrices.Market == RealTime
	if refusal == nil && !isRealTime {
		t.Economics.Revision = t.Version
	}
	return operation, refusal
}

func (t *transaction) setTariff(tariff Tariff) *Refusal {
	others := slices.DeleteFunc(
		slices.Clone(t.Economics.Tariffs),
		func(saved Tariff) bool { return saved.Name == tariff.Name },
	)
	if len(others) >= maxTariffCount {
		return newRefusal(RefusedCapacity, "%d tariffs are saved, which is the limit", len(others))
	}
	t.Economics.Tariffs = append(others, tariff)
	return nil
}

func (t *transaction) deleteTariff(name string) *Refusal {
	index := t.Economics.FindTariff(name)
	if index < 0 {
		return newRefusal(RefusedNotFound, "tariff %q does not exist", name)
	}
	if site := slices.IndexFunc(t.Economics.Terms, func(terms Terms) bool { return terms.Tariff == name }); site >= 0 {
		return newRefusal(RefusedConflict, "site %q has tariff %q", t.Sites[site].ID, name)
	}
	t.Economics.Tariffs = slices.Delete(slices.Clone(t.Economics.Tariffs), index, index+1)
	return nil
}

// setTerms saves the terms of all selected sites, except those whose lowering is refused.
func (t *transaction) setTerms(update *TermsUpdate, evidence *Evidence, result *Result) *Refusal {
	if refusal := t.checkTariffExists(update.Tariff); refusal != nil {
		return refusal
	}
	sites, refusal := t.selectSites(update.Sites, update.Region)
	if refusal == nil {
		refusal = t.checkMeters(update, sites)
	}
	if refusal != nil {
		return refusal
	}
	all := t.Economics.copyTerms(len(t.Sites))
	for _, site := range sites {
		refusal := update.applyTo(&all[site], t.Sites[site].ID)
		if refusal != nil {
			return refusal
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

// copyTerms returns the terms of siteCount sites, which is at least the length of Terms.
func (e *Economics) copyTerms(siteCount int) []Terms {
	return slices.Concat(e.Terms, slices.Repeat([]Terms{DefaultTerms}, siteCount-len(e.Terms)))
}

func (t *transaction) checkTariffExists(name *string) *Refusal {
	if name != nil && *name != "" && t.Economics.FindTariff(*name) < 0 {
		return newRefusal(RefusedNotFound, "tariff %q does not exist", *name)
	}
	return nil
}

func (u *TermsUpdate) applyTo(terms *Terms, siteID string) *Refusal {
	assignIfSet(&terms.Tariff, u.Tariff)
	assignIfSet(&terms.TimeZone, u.TimeZone)
	assignIfSet(&terms.Import, u.Import)
	assignIfSet(&terms.Export, u.Export)
	assignIfSet(&terms.Efficiency, u.Efficiency)
	assignIfSet(&terms.WearPerKWh, u.WearPerKWh)
	if terms.Tariff != "" && terms.TimeZone == "" {
		return newRefusal(RefusedInvalid, "site %q needs a time zone for tariff %q", siteID, terms.Tariff)
	}
	return nil
}

// setInitialTerms saves the terms of the sites that are added next. A refusal changes nothing.
func (t *transaction) setInitialTerms(definitions []SiteDefinition) *Refusal {
	if !slices.ContainsFunc(definitions, func(d SiteDefinition) bool { return d.Terms != nil }) {
		return nil
	}
	all := t.Economics.copyTerms(len(t.Sites) + len(definitions))
	for index, definition := range definitions {
		if update := definition.Terms; update != nil {
			terms := &all[len(t.Sites)+index]
			refusal := cmp.Or(t.checkTariffExists(update.Tariff), update.applyTo(terms, definition.ID))
			if refusal != nil {
				return refusal
			}
		}
	}
	t.Economics.Terms, t.Economics.Revision = all, t.Version
	return nil
}

// selectSites returns the sites with the given IDs, and the unretired sites of regionName unless that is empty.
func (t *transaction) selectSites(ids []string, regionName string) (sites []units.SiteIndex, _ *Refusal) {
	for _, id := range ids {
		site, refusal := t.findActiveSite(id)
		if refusal != nil {
			return nil, refusal
		}
		sites = append(sites, site)
	}
	region := slices.Index(t.Regions, regionName)
	if region < 0 && regionName != "" {
		return nil, newRefusal(RefusedNotFound, "region %q does not exist", regionName)
	}
	for site := range units.SiteIndex(len(t.Sites)) {
		if row := &t.Ledger.Rows[site]; row.Region == region && row.State != escrow.Retired {
			sites = append(sites, site)
		}
	}
	return sites, nil
}
