package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
)

func TestMachineWithoutSourceAddressesRefusesMoreSocketsThanPorts(t *testing.T) {
	checkPorts := func(siteCount int, options Options) error {
		source := scenario.NewDefault()
		source.Fleet.Regions = map[string]int{"north": siteCount}
		plan := scenario.NewSetup(source)
		return (&Deployment{Plan: plan, options: options, siteRelays: make([]*relay.Controller, siteCount)}).checkPorts()
	}
	siteMachine := Options{Cluster: &Cluster{}}
	require.NoError(t, checkPorts(100, siteMachine))
	require.ErrorContains(t, checkPorts(33_000, siteMachine), "need 66000 UDP ports")
	require.NoError(t, checkPorts(33_000, Options{}), "on loopback")
}
