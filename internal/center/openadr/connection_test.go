package openadr

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
)

func TestFailureNamesTheAddressAndHidesAShortSecret(t *testing.T) {
	address := loopbacktest.ReserveAddress(t)
	c := newConnection(openadrstate.Settings{URL: "https://" + address + "/api", ClientSecret: "1"}, nil)
	require.Equal(t,
		"the OpenADR poll failed: no connection to the server at "+address+": connect: connection refused",
		c.describeFailure(c.renewToken(t.Context())))
	require.Contains(t, c.describeFailure(errors.New("invalid secret 1")), "invalid secret (secret)")
}
