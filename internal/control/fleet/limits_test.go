package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/credential"
)

// runAcrossVersion4 calls check with a new state of cluster version 3, and with one of version 4.
func runAcrossVersion4(t *testing.T, check func(s tradingState)) {
	for _, version := range []ClusterVersion{3, 4} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			s := tradingState{NewState(), t}
			s.ClusterVersion = version
			check(s)
		})
	}
}

func TestRevokedTokensLeaveRoomFromVersion4(t *testing.T) {
	runAcrossVersion4(t, func(s tradingState) {
		createToken := func(name string) *Refusal {
			token := &credential.Token{Name: name, SHA256: name, Role: credential.RoleOperator}
			return s.applyChange(1, Change{Tokens: &credential.TokenUpdate{Create: token}}).Refusal
		}
		for index := range 1000 {
			require.Nil(s.t, createToken(fmt.Sprint(index)))
		}
		require.NotNil(s.t, createToken("late"))
		require.Nil(s.t, s.applyChange(1, Change{Tokens: &credential.TokenUpdate{Revoke: "0"}}).Refusal)
		require.Equal(s.t, s.ExemptsRevokedTokens(), createToken("late") == nil)
	})
}

func TestTariffOfARetiredSiteCanBeDeletedFromVersion4(t *testing.T) {
	runAcrossVersion4(t, func(s tradingState) {
		isSaved := func(update commercial.Update) bool {
			return s.applyChange(1, Change{Economics: &update}).Refusal == nil
		}
		require.True(s.t, isSaved(commercial.Update{SetTariff: &commercial.Tariff{Name: "flat"}}))
		terms := &commercial.TermsUpdate{Tariff: new("flat"), TimeZone: new("UTC")}
		site := SiteDefinition{ID: "a", Region: "north", Capacity: 1000, RatedPower: 1, Terms: terms}
		require.Nil(s.t, s.applyChange(1, Change{AddSites: []SiteDefinition{site}}).Refusal)
		require.Nil(s.t, s.applyChange(1, Change{RetireSite: "a"}).Refusal)
		require.False(s.t, isSaved(commercial.Update{DeleteTariff: "flat"}))
		removal := &commercial.TermsUpdate{Sites: []string{"a"}, Tariff: new("")}
		require.Equal(s.t, s.RemovesRetiredTariffs(), isSaved(commercial.Update{SetTerms: removal}))
		require.Equal(s.t, s.RemovesRetiredTariffs(), isSaved(commercial.Update{DeleteTariff: "flat"}))
	})
}
