package commercial

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Terms are the commercial and electrical conditions of a site.
type Terms struct {
	// Tariff is empty for a site whose energy settles at wholesale prices only.
	Tariff, TimeZone       string
	Import, Export         lease.MeterLimit
	Efficiency, WearPerKWh float64
}

// DefaultTerms apply to a site until an operator sets others.
var DefaultTerms = Terms{Efficiency: 0.95, WearPerKWh: 0.02}

// TermsUpdate changes the terms of the named sites, or of the unretired sites of Region. A nil field keeps its value.
type TermsUpdate struct {
	Sites                  []string          `json:",omitempty"`
	Region                 string            `json:",omitempty"`
	Tariff, TimeZone       *string           `json:",omitempty"`
	Import, Export         *lease.MeterLimit `json:",omitempty"`
	Efficiency, WearPerKWh *float64          `json:",omitempty"`
}

// GetTerms returns the terms of a site.
func (i *Inputs) GetTerms(site units.SiteIndex) Terms {
	if int(site) < len(i.Terms) {
		return i.Terms[site]
	}
	return DefaultTerms
}

// ImportBound is the present value of a power limit that bounds the metered import of Site.
type ImportBound struct {
	// LimitName is empty if no limit does.
	LimitName string
	Site      units.SiteIndex
	Import    lease.MeterLimit
}

// GetImportLimit returns the lower of the import limit in the terms of a site and its ImportBound.
func (i *Inputs) GetImportLimit(site units.SiteIndex) (limit lease.MeterLimit) {
	if int(site) < len(i.Terms) {
		limit = i.Terms[site].Import
	}
	if bound := &i.ImportBound; bound.Import.IsSet && bound.Site == site &&
		(!limit.IsSet || bound.Import.Power < limit.Power) {
		return bound.Import
	}
	return limit
}

// CopyTerms returns the terms of siteCount sites, which is at least the length of Terms.
func (i *Inputs) CopyTerms(siteCount int) []Terms {
	return slices.Concat(i.Terms, slices.Repeat([]Terms{DefaultTerms}, siteCount-len(i.Terms)))
}

// Apply returns terms with the fields that the update sets.
func (u *TermsUpdate) Apply(terms Terms) Terms {
	return Terms{
		Tariff:     *cmp.Or(u.Tariff, &terms.Tariff),
		TimeZone:   *cmp.Or(u.TimeZone, &terms.TimeZone),
		Import:     *cmp.Or(u.Import, &terms.Import),
		Export:     *cmp.Or(u.Export, &terms.Export),
		Efficiency: *cmp.Or(u.Efficiency, &terms.Efficiency),
		WearPerKWh: *cmp.Or(u.WearPerKWh, &terms.WearPerKWh),
	}
}

// Validate refuses terms that have a tariff but no time zone. siteID names their site in the error.
func (t Terms) Validate(siteID string) error {
	if t.Tariff != "" && t.TimeZone == "" {
		return refusal.Errorf(refusal.Invalid, "site %q needs a time zone for tariff %q", siteID, t.Tariff)
	}
	return nil
}

// NeedsMeter reports whether the terms depend on the building's load. An export limit is also safe without it.
func (t Terms) NeedsMeter() bool { return t.Tariff != "" || t.Import.IsSet }

// NeedsMeter reports whether the update sets a term that depends on the building's load.
func (u *TermsUpdate) NeedsMeter() bool { return u.Apply(Terms{}).NeedsMeter() }
