package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
)

func TestTokenChangePrunesTheSitesOfInvalidTokens(t *testing.T) {
	for _, version := range []ClusterVersion{6, 7} {
		state, now := NewState(), UnixMilli(1_800_000_000_000)
		applyChange := func(change Change) {
			change.Key = fmt.Sprint(state.Version.Index)
			command := &Command{Time: now, ClusterVersion: version, Requests: []Request{{Change: change}}}
			require.Nil(t, state.Apply(state.Version.Index+1, 1, command).Results[0].Refusal)
		}
		applyChange(Change{AddSites: []SiteDefinition{{ID: "a", Capacity: 1000}}})
		lifetimes := []time.Duration{0, 0, time.Hour, 47 * time.Hour}
		for index, name := range []string{"valid", "revoked", "expired", "just-expired"} {
			token := credential.Token{Name: name, SHA256: name, Sites: []string{"a"}, Lifetime: lifetimes[index]}
			applyChange(Change{Tokens: &credential.TokenUpdate{Create: &token}})
		}
		now = now.Add(48 * time.Hour)
		operators := credential.Tokens{{Name: "operator", Role: credential.RoleOperator}}
		applyChange(Change{Tokens: &credential.TokenUpdate{Configured: operators, Revoke: "revoked"}})
		for index, keepsSites := range []bool{true, version == 6, version == 6, true} {
			token := state.Tokens[index]
			require.Equal(t, keepsSites, token.Sites != nil, "token %s at version %d", token.Name, version)
		}
	}
}
