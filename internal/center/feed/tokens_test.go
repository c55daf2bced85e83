package feed

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/platform/expectedfailure"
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

func TestKnownIssueFeedGrowsWithTheSitesOfTokens(t *testing.T) {
	siteIDs := slices.Repeat([]string{"00000000-0000-0000-0000-000000000000"}, 100)
	tokens := make(credential.Tokens, 950)
	for index := range tokens {
		tokens[index] = credential.Token{Name: fmt.Sprint(index), Role: "client", SHA256: "00", Sites: siteIDs}
	}
	c := startCluster(t, 1, 1)
	byteCount := c.restoreTokens(tokens)
	expectedfailure.Run(t, "is not less than", func(t require.TestingT) { require.Less(t, byteCount, 100*len(tokens)) })
}
