package siteserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	const descriptorLimit, connectionLimit = 20, 18
	f := startLimitedFixture(t, descriptorLimit)
	credentials := f.issuer.IssueSite(siteIDs[subjectIndex])
	var newest *testSite
	for range connectionLimit - 1 { // The control site has the first connection.
		newest = f.dialServer(credentials)
		require.NoError(t, newest.Handshake())
	}
	for range descriptorLimit {
		require.Error(t, f.dialServer(credentials).Handshake())
	}
	f.requireControlIsServed()

	require.NoError(t, newest.Close())
	require.Eventually(
		t,
		func() bool { return f.dialServer(credentials).Handshake() == nil },
		10*time.Second,
		20*time.Millisecond,
	)
	require.Error(t, f.dialServer(credentials).Handshake())
}
