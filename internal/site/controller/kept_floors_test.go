package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
)

func TestGrantThatKeepsFloorsRaisesThemButLowersNone(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	initial := f.createEnvelope(testFloor, 0)
	f.grantEnvelope(initial)

	next := f.createEnvelope(testFloor, testPower)
	next.Floors.ClientReserve, next.Floors.Share = 0, initial.Floors.Share+1000
	f.deliverMessage(&wire.Grant{Stamp: f.now, Envelope: next, KeepsFloors: true})
	status := f.getStatus()
	require.True(t, status.KeepsFloors)
	require.Equal(t, testFloor+1000, status.Held)
	require.Equal(t, initial.Floors.Base(), status.KeptShareOffset)
	require.Equal(t, testPower, status.Setpoint)

	f.advanceTime(3 * time.Second)
	renewal := f.createEnvelope(testFloor, testPower)
	renewal.Floors = next.Floors
	f.deliverMessage(&wire.Grant{Stamp: f.now, Envelope: renewal, IsRenewal: true})
	status = f.getStatus()
	require.False(t, status.KeepsFloors)
	require.Zero(t, status.KeptShareOffset)
	require.Equal(t, next.Floors.Total(), status.Held)
}
