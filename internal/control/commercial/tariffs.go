package commercial

import (
	"slices"

	"zephra.example/zephra/internal/control/refusal"
)

const maxTariffCount = 1_000

// Tariff is a named utility rate. Source is URDB JSON that the API has validated.
type Tariff struct{ Name, Source string }

// FindTariff returns the index in Tariffs of the tariff called name, or -1.
func (i *Inputs) FindTariff(name string) int {
	return slices.IndexFunc(i.Tariffs, func(tariff Tariff) bool { return tariff.Name == name })
}

// SetTariff adds tariff, or replaces the one of its name.
func (i *Inputs) SetTariff(tariff Tariff) error {
	others := slices.DeleteFunc(slices.Clone(i.Tariffs), func(saved Tariff) bool { return saved.Name == tariff.Name })
	if len(others) >= maxTariffCount {
		return refusal.Errorf(refusal.Capacity, "%d tariffs are saved, which is the limit", len(others))
	}
	i.Tariffs = append(others, tariff)
	return nil
}

// DeleteTariff removes a tariff that no site has. getSiteID names such a site in the error.
func (i *Inputs) DeleteTariff(name string, getSiteID func(site int) string) error {
	index := i.FindTariff(name)
	if index < 0 {
		return newUnknownTariffError(name)
	}
	if site := slices.IndexFunc(i.Terms, func(terms Terms) bool { return terms.Tariff == name }); site >= 0 {
		return refusal.Errorf(refusal.Conflict, "site %q has tariff %q", getSiteID(site), name)
	}
	i.Tariffs = slices.Delete(slices.Clone(i.Tariffs), index, index+1)
	return nil
}

// CheckTariffExists refuses an update that names an unknown tariff.
func (i *Inputs) CheckTariffExists(update *TermsUpdate) error {
	if name := update.Tariff; name != nil && *name != "" && i.FindTariff(*name) < 0 {
		return newUnknownTariffError(*name)
	}
	return nil
}

func newUnknownTariffError(name string) error {
	return refusal.Errorf(refusal.NotFound, "tariff %q does not exist", name)
}
