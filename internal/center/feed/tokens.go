package feed

import (
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/protocol/units"
)

// recentTokenCount is the number of the newest tokens that a gateway gets even if they are revoked or expired.
const recentTokenCount = 5_000

// selectGatewayTokens returns the part of tokens that a gateway needs at the calendar time now. It omits Sites, which
// only the leader checks. It also omits an old invalid token, because a gateway asks the leader about an unknown one,
// unless the gateway's own configuration could make that token valid again.
func selectGatewayTokens(tokens credential.Tokens, now units.UnixMilli) (selected credential.Tokens) {
	for index, token := range tokens {
		if index >= len(tokens)-recentTokenCount || token.IsValid(now) || token.MayBeConfigured() {
			token.Sites = nil
			selected = append(selected, token)
		}
	}
	return selected
}
