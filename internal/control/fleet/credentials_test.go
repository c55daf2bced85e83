package fleet

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSnapshotKeepsUsedTokensAndRevocations(t *testing.T) {
	state := NewState()
	applyChange := func(change Change) *Refusal {
		change.Key = fmt.Sprint(state.Version.Index)
		return state.Apply(state.Version.Index+1, 1, &Command{Requests: []Request{{Change: change}}}).Results[0].Refusal
	}
	copyState := func() *State {
		var buffer bytes.Buffer
		require.NoError(t, state.WriteSnapshot(&buffer))
		restored, err := ReadSnapshot(&buffer)
		require.NoError(t, err)
		return restored
	}
	require.Nil(
		t,
		applyChange(
			Change{
				AddSites: []SiteDefinition{
					{ID: "a", Capacity: 1000},
					{ID: "b", Capacity: 1000},
					{ID: "c", Capacity: 1000},
				},
			},
		),
	)
	outdated, token := copyState(), credential.EnrollmentToken{Site: "a", TokenHash: "hash"}
	require.Nil(
		t,
		applyChange(
			Change{
				EnrollmentTokens: &credential.EnrollmentTokens{
					Tokens:   []credential.EnrollmentToken{token},
					Lifetime: time.Hour,
				},
			},
		),
	)
	require.Nil(t, applyChange(Change{EnrollSite: &credential.Enrollment{EnrollmentToken: token, KeyHash: "first"}}))
	require.Nil(t, applyChange(Change{RevokeCertificate: "c"}))

	state = copyState()
	require.Equal(t, []units.SiteIndex{0, 2}, state.ListRevokedSites(outdated))
	require.Contains(
		t,
		applyChange(Change{EnrollSite: &credential.Enrollment{EnrollmentToken: token, KeyHash: "second"}}).Reason,
		"already used",
	)
	require.Nil(t, applyChange(Change{EnrollSite: &credential.Enrollment{EnrollmentToken: token, KeyHash: "first"}}))
	require.True(t, state.Credentials.Get(0).AdmitsKey("first"))
	require.False(t, state.Credentials.Get(0).AdmitsKey("second"))
	require.False(t, state.Credentials.Get(2).AdmitsKey("first"))

	token.Site = "b"
	require.Nil(
		t,
		applyChange(
			Change{
				EnrollmentTokens: &credential.EnrollmentTokens{
					Tokens:   []credential.EnrollmentToken{token},
					Lifetime: time.Hour,
				},
			},
		),
	)
	state.StartEpoch(2)
	require.NotNil(t, applyChange(Change{EnrollSite: &credential.Enrollment{EnrollmentToken: token, KeyHash: "first"}}))
}

func TestSiteThatARecoveryRevokedIsAddedAsRevoked(t *testing.T) {
	state := NewState()
	require.Equal(t, []string{"late"}, state.RevokeSiteKeys([]string{"late"}))
	state.RevokeSiteKeys(nil) // A second recovery keeps it.
	state, err := ReadSnapshot(bytes.NewReader(state.EncodeSnapshot()))
	require.NoError(t, err)
	sites := []SiteDefinition{{ID: "late", Capacity: 1000}, {ID: "other", Capacity: 1000}}
	state.Apply(1, 1, &Command{Requests: []Request{{Change: Change{Key: "a", AddSites: sites}}}})
	require.False(t, state.Credentials.Get(0).AdmitsKey("any"))
	require.True(t, state.Credentials.Get(1).AdmitsKey("any"))
}
