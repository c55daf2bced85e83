package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The check of P2 counts nothing at a site that may not export, so the others must hold the whole commitment.
func TestCommitmentIsHeldWithinExportLimits(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: time.Hour}, 0, nil, func(s *simulation) {
		s.regionCount = 1
		var definitions []fleet.SiteDefinition
		for index := range 6 {
			h := s.drawSiteHost()
			h.definition.Terms = &commercial.TermsUpdate{Export: &lease.MeterLimit{IsSet: index > 2}}
			s.startSite(h, siteconfig.Battery{InitialCharge: h.definition.Capacity, Efficiency: 1})
			definitions = append(definitions, h.definition)
		}
		commitment := s.sites[0].definition.Capacity / 4
		s.submitChange(fleet.Change{AddSites: definitions})
		s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: &commitment, Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		s.runFor(30 * time.Second)
		require.Equal(t, commitment, s.reserve.published.ActiveCommitment)
	})
	require.NoError(t, err)
}
