package api

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
)

func TestRelayedRefusalIsFinalUnlessAnOldLeaderLacksTheFeature(t *testing.T) {
	const unknownField = "body.scope: unexpected property"
	for name, test := range map[string]struct {
		status                int
		reason, leaderVersion string
		isFinal               bool
	}{
		"old leader, unknown operation": {status: 404, reason: `no operation POST "/v1/stops"`},
		"old leader, unknown field":     {status: 422, reason: unknownField},
		"old leader, unknown region":    {status: 404, reason: `region "west" does not exist`, isFinal: true},
		"new leader, unknown field": {
			status: 422, reason: unknownField, leaderVersion: fmt.Sprint(fleet.SupportedVersion), isFinal: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			header := http.Header{}
			header.Set(headerSupportedVersion, test.leaderVersion)
			body := fmt.Appendf(nil, `{"code":"invalid","reason":%q,"outcome":"refused","final":true}`, test.reason)
			var audited auditedRequest
			ctx := context.WithValue(t.Context(), auditedKey{}, &audited)
			_, failure := parseLeaderResponse(ctx, test.status, header, body)
			require.Equal(t, test.reason, failure.Reason)
			require.Equal(t, test.isFinal, failure.Final)
			require.True(t, audited.isAudited)
		})
	}
}
