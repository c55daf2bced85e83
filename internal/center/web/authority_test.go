package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/identity/auth"
)

func TestFleetPageShowsTheReplacementOfTheAuthority(t *testing.T) {
	f := startFixture(t)
	operator := f.cluster.NewClient(t, 1)
	status, err := operator.GetAuthority(t.Context())
	require.NoError(t, err)
	successor, err := f.cluster.Authority.CreateSuccessor()
	require.NoError(t, err)
	certificate, err := successor.CertifyNode(1, 0, status.Nodes[0].Certificate)
	require.NoError(t, err)
	_, err = operator.ReplaceAuthority(t.Context(), client.AuthorityRequest{
		Replacement: successor.GetReplacement().Encode(), Phase: client.AuthorityPreparing,
		SHA256:           auth.HashCertificate(successor.GetReplacement().GetRoot()),
		NodeCertificates: []client.NodeCertificate{{ID: 1, Certificate: certificate}},
	})
	require.NoError(t, err)
	f.signIn(1, "/", f.cluster.ReadOnlyToken)
	f.WaitForText(`Certificate authority Generation 1 · Preparing .* 0 of \d+ sites have confirmed it\. ` +
		`Pending: site-0 .* Node 1 1 Preparing`)
}
