package feed

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
)

// restoreTokens gives each voter the tokens, as a snapshot does, and returns the size of the gateway's new settings.
func (c *testCluster) restoreTokens(tokens credential.Tokens) (byteCount int) {
	for _, voter := range c.voters {
		voter.state.Tokens = tokens
		voter.RestoreState(voter.state)
	}
	for end := c.now.Add(returnDelay); c.now < end; c.now = c.now.Add(returnDelay / 100) {
		c.gateways[0].Flush(c.now)
		c.deliverMessages()
		byteCount = max(byteCount, c.countPendingBytes())
	}
	return byteCount
}

func TestFeedDoesNotGrowWithTheSitesOfTokens(t *testing.T) {
	siteIDs := slices.Repeat([]string{"00000000-0000-0000-0000-000000000000"}, 1_000)
	tokens := make(credential.Tokens, 950)
	for index := range tokens {
		tokens[index] = credential.Token{Name: fmt.Sprint(index), Role: "client", SHA256: "00", Sites: siteIDs}
	}
	c := startCluster(t, 1, 1)
	require.Less(t, c.restoreTokens(tokens), 100*len(tokens))
	require.Len(t, c.gateways[0].view.Tokens, len(tokens))
	require.Equal(t, siteIDs, tokens[0].Sites, "the voters' tokens")
}

func TestFeedOmitsOldRevokedTokensThatNoConfigurationHolds(t *testing.T) {
	kept := credential.Tokens{
		{Name: "configured", Role: credential.RoleOperator, IsRevoked: true}, {Name: "valid", Role: "client"},
	}
	tokens := slices.Clone(kept)
	for index := range 3 * recentTokenCount {
		tokens = append(tokens, credential.Token{Name: fmt.Sprint(index), Role: "client", IsRevoked: true})
	}
	c := startCluster(t, 1, 1)
	c.restoreTokens(tokens)
	require.Equal(t, append(kept, tokens[len(tokens)-recentTokenCount:]...), c.gateways[0].view.Tokens)
}
