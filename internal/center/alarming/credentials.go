package alarming

import (
	"fmt"
	"strings"
	"time"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// The conditions of these two rules come from Recorder.readAuthority.
	authorityExpiringName    = "authority_expiring"
	authorityReplacementName = "authority_replacement"
	// authorityNotice leaves time for every site to change to a new authority.
	authorityNotice = 365 * 24 * time.Hour
	// A token is announced for the last tenth of its lifetime, but at most for maxTokenNotice.
	maxTokenNotice     = 14 * 24 * time.Hour
	tokenNoticeDivisor = 10
	maxAlarmTokenCount = 20
)

func hasOverdueRenewal(view *round.View, site units.SiteIndex) bool {
	return view.Records[site].Status.Faults&wire.FaultRenewalOverdue != 0
}

// readAuthority may wait for the log, so it must not run inside a view.
func (r *Recorder) readAuthority() (expiry time.Time, replacementMessage string) {
	if r.GetAuthorityExpiry != nil {
		expiry = r.GetAuthorityExpiry()
	}
	if r.DescribeReplacement != nil {
		replacementMessage = r.DescribeReplacement()
	}
	return expiry, replacementMessage
}

func describeExpiringAuthority(view *round.View, expiry time.Time) string {
	if expiry.IsZero() || expiry.Sub(view.Time) > authorityNotice {
		return ""
	}
	return fmt.Sprintf("the certificate authority expires at %s, after which no node or site can connect",
		expiry.UTC().Format(time.RFC3339))
}

func describeExpiringTokens(view *round.View) string {
	now := units.UnixMilli(view.Time.UnixMilli())
	var messages []string
	for _, token := range view.State.Tokens {
		notice := min(token.Lifetime/tokenNoticeDivisor, maxTokenNotice)
		if token.IsValid(now) && !token.IsValid(now.Add(notice)) {
			messages = append(
				messages,
				fmt.Sprintf("token %q expires at %s", token.Name, token.ExpiresAt.FormatRFC3339()),
			)
		}
	}
	if excessCount := len(messages) - maxAlarmTokenCount; excessCount > 0 {
		messages = append(messages[:maxAlarmTokenCount], fmt.Sprintf("and %d more", excessCount))
	}
	return strings.Join(messages, "; ")
}
