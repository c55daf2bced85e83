package enrollment_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteruntime"
)

func TestTokenEnrollsOneKeyAtAnyNode(t *testing.T) {
	c := initCluster(t).startFleet()
	var secret string
	for nodeIndex := range nodeCount {
		secret = c.createSecret(siteID)
		settings := c.configureSite()
		files, oneNode := settings.Sites[0], settings
		oneNode.Nodes = settings.Nodes[nodeIndex : nodeIndex+1]

		// A directory at the certificate's path loses the reply after the commit.
		require.NoError(t, os.Mkdir(files.CertificateFile, 0o700))
		c.waitForSuccess(func() error {
			if err := c.enrollSite(oneNode, secret); !errors.As(err, new(*os.LinkError)) {
				return fmt.Errorf("expected a failed rename, actual %w", err)
			}
			return nil
		})
		require.ErrorContains(t, c.enrollSite(c.configureSite(), secret), "already used")
		require.NoError(t, os.Remove(files.CertificateFile))
		require.NoError(t, c.enrollSite(settings, secret))
		require.NoError(t, c.enrollSite(settings, secret))
		c.waitForWelcome(settings, (nodeIndex+1)%nodeCount)
		info, err := os.Stat(files.KeyFile)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}
	c.requireOnlyHashStored(secret)
}

func TestInvalidTokensAreRefused(t *testing.T) {
	c := initCluster(t).startFleet()
	settings := c.configureSite()
	expired := c.createSecret(siteID + " --valid-for 1ms")
	require.ErrorContains(t, c.enrollSite(settings, expired), "expired")
	replaced, valid := c.createSecret("--new"), c.createSecret(siteID)
	for _, secret := range []string{"", "wrong", replaced, c.createSecret("school-3")} {
		require.ErrorContains(t, c.enrollSite(settings, secret), "wrong, replaced or revoked")
	}
	otherCluster := settings
	otherCluster.CAFile = config.GetCAFile(initCluster(t).directory)
	require.ErrorContains(t, c.enrollSite(otherCluster, valid), "unknown authority")
	require.Contains(t, c.requireCommand("sites show "+siteID), "unused")
	c.requireCommand("sites revoke-certificate " + siteID)
	require.ErrorContains(t, c.enrollSite(settings, valid), "wrong, replaced or revoked")
	valid = c.createSecret(siteID)
	c.requireCommand("sites retire " + siteID)
	require.ErrorContains(t, c.enrollSite(settings, valid), "retired")
	require.NoFileExists(t, settings.Sites[0].CertificateFile)
}

func TestRevocationClosesConnectionsOnEveryNode(t *testing.T) {
	c := initCluster(t).startFleet()
	offline := c.configureOfflineSite(siteID)
	var connections []*siteConnection
	for index := range nodeCount {
		connections = append(
			connections,
			c.waitForWelcome(offline, index),
			c.dialNode(offline, index, &wire.Spare{Primary: 9}),
		)
	}
	c.requireCommand("sites revoke-certificate " + siteID)
	for _, connection := range connections {
		c.requireRevocation(connection)
	}

	enrolled := c.configureSite()
	require.NoError(t, c.enrollSite(enrolled, c.createSecret(siteID)))
	for index := range nodeCount {
		connections[index] = c.waitForWelcome(enrolled, index)
		c.requireRevocation(c.dialNode(offline, index, wire.NewHello(siteID)))
	}

	// A new token in the same directory replaces the key, and so closes the old key's connections.
	oldCredentials := c.loadCredentials(enrolled.Sites[0].CertificateFile, enrolled.Sites[0].KeyFile)
	oldKey := oldCredentials.GetCertificate().Leaf.PublicKey
	require.NoError(t, c.enrollSite(enrolled, c.createSecret(siteID)))
	require.NotEqual(
		t,
		oldKey,
		c.loadCredentials(enrolled.Sites[0].CertificateFile, enrolled.Sites[0].KeyFile).GetCertificate().Leaf.PublicKey,
	)
	for _, connection := range connections[:nodeCount] {
		c.requireRevocation(connection)
	}
}

func TestRenewedCertificatesServeWithoutARestart(t *testing.T) {
	c := initCluster(t)
	// The nodes' certificates have expired, so the cluster forms only on renewed ones.
	for index := range nodeCount {
		c.setExpiry(c.loadNode(index).CertificateFile, time.Now().Add(-time.Hour))
	}
	settings := c.startFleet().configureSite()
	files := settings.Sites[0]
	require.NoError(t, c.enrollSite(settings, c.createSecret(siteID)))
	for index := range nodeCount {
		c.waitForWelcome(settings, index)
	}
	c.setExpiry(files.CertificateFile, time.Now().Add(time.Hour))
	process, err := siteruntime.Start(settings, c.logger)
	require.NoError(t, err)
	defer func() { require.NoError(t, process.Close()) }()
	keyPairs := [][2]string{
		{files.CertificateFile, files.KeyFile},
		{c.loadNode(0).CertificateFile, c.loadNode(0).KeyFile},
	}
	for _, paths := range keyPairs {
		c.waitForSuccess(func() error {
			expiresAt := c.loadCredentials(paths[0], paths[1]).GetCertificate().Leaf.NotAfter
			if expiresAt.Before(time.Now().AddDate(0, 11, 0)) {
				return fmt.Errorf("%s expires at %v", paths[0], expiresAt)
			}
			return nil
		})
	}
	api := c.newClient(config.GetProfileFile(c.directory), 0)
	c.waitForSuccess(func() error {
		if state, err := api.GetSite(t.Context(), siteID); state.Lease != client.LeaseLive {
			return fmt.Errorf("lease is %q: %w", state.Lease, err)
		}
		return nil
	})
	expiresAt := c.loadCredentials(files.CertificateFile, files.KeyFile).GetExpiry()
	expected := client.SiteController{SoftwareVersion: "development", CertificateExpiresAt: expiresAt}
	c.waitForSuccess(func() error {
		if state, err := api.GetSite(t.Context(), siteID); state.Controller == nil || *state.Controller != expected {
			return fmt.Errorf("the controller is %+v, expected %+v: %w", state.Controller, expected, err)
		}
		return nil
	})
	date := expiresAt.Format(time.DateOnly)
	require.Regexp(t, `Software +development\n.*\nCertificate expiry +`+date, c.requireCommand("sites show "+siteID))
	list := c.requireCommand("sites list")
	require.Regexp(t, siteID+` .* development +`+date, list)
	require.Regexp(t, ` unknown +unknown `, list, "a site that has never connected")
	c.waitForWelcome(settings, 0)
}

func TestRevokedTokenIsRefusedByEveryNode(t *testing.T) {
	c := initCluster(t).startFleet()
	first, second := config.GetProfileFile(c.directory), filepath.Join(t.TempDir(), "alice.yaml")
	_, err := c.runCommand("tokens revoke operator")
	require.ErrorContains(t, err, "last with role operator")

	// Node index 0 misses the creation and the revocation, and then runs without a quorum.
	c.stopNode[0]()
	c.requireCommand("tokens create alice --role operator --output " + second)
	_, err = c.newClient(second, voterCount).RevokeToken(t.Context(), "operator")
	require.NoError(t, err)
	profile, err := config.LoadProfile(second)
	require.NoError(t, err)
	c.requireOnlyHashStored(profile.Token)
	c.startNode(0)
	outdated := c.newClient(first, 0)
	c.waitForSuccess(func() error { return outdated.Connect(t.Context()) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = outdated.ListTokens(ctx)
	require.Error(t, err)

	for index := 1; index < nodeCount; index++ {
		c.startNode(index)
	}
	for index := range nodeCount {
		revoked := c.newClient(first, index)
		_, err = revoked.ListTokens(t.Context())
		require.ErrorContains(t, err, `token "operator" is revoked`)
		_, err = revoked.PlaceOrder(t.Context(), client.OrderRequest{Power: 1})
		require.ErrorContains(t, err, `token "operator" is revoked`)
		list, err := c.newClient(second, index).ListTokens(t.Context())
		require.NoError(t, err)
		require.Equal(t, []client.Token{
			{
				Name:      "operator",
				Role:      "operator",
				IsRevoked: true,
			},
			{Name: "read-only", Role: "read-only"},
			{Name: "alice", Role: "operator"},
		}, list.Tokens)
	}
}

// The node has the same disk as if there had been no revocation, and must then show its status.
func TestNodeWithoutQuorumShowsOnlyItsStatusToATokenWhoseRevocationItMissed(t *testing.T) {
	c := initCluster(t).startFleet()
	c.stopNode[0]()
	c.requireCommand("tokens revoke read-only")
	for index := 1; index < nodeCount; index++ {
		c.stopNode[index]()
	}
	c.startNode(0)
	outdated := c.newClient(filepath.Join(c.directory, "read-only.yaml"), 0)
	c.waitForSuccess(func() error { return outdated.Connect(t.Context()) })
	_, err := outdated.GetClusterStatus(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err = outdated.GetFleetStatus(ctx)
	require.Error(t, err)

	c.startNode(1)
	c.startNode(2)
	c.waitForSuccess(func() error {
		if _, err := outdated.GetClusterStatus(
			t.Context(),
		); err == nil ||
			!strings.Contains(err.Error(), "is revoked") {
			return errors.Join(errors.New("expected a revocation"), err)
		}
		return nil
	})
}

func TestRepeatedRevocationIgnoresTheConfiguredTokens(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	const revocation = "tokens revoke read-only --idempotency-key revocation"
	c.requireCommand(revocation)
	c.stopAllNodes()
	_, added := config.GenerateToken("added", config.RoleReadOnly)
	for index := range nodeCount {
		node := c.loadNode(index)
		node.Tokens = append(node.Tokens, added)
		c.runNode(index, node)
	}
	c.requireCommand(revocation)
}

func TestOneFileForCertificateAndKeySurvivesEnrollmentAndRenewal(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	settings := c.configureOfflineSite(siteID)
	files := &settings.Sites[0]
	c.setExpiry(files.CertificateFile, time.Now().Add(time.Hour))
	certificate, certificateErr := os.ReadFile(files.CertificateFile)
	key, keyErr := os.ReadFile(files.KeyFile)
	files.KeyFile = files.CertificateFile
	require.NoError(
		t,
		errors.Join(certificateErr, keyErr, os.WriteFile(files.KeyFile, append(key, certificate...), 0o600)),
	)
	require.ErrorContains(t, c.enrollSite(settings, c.createSecret(siteID)), "enrollment needs two files")
	enrollment.StartRenewal(
		t.Context(),
		settings.GetEnrollmentSettings(*files),
		c.loadCredentials(files.KeyFile, files.KeyFile),
		c.logger,
	)
	c.waitForLogLines("certificate renewed", 1)
	c.waitForWelcome(settings, 0)
}
