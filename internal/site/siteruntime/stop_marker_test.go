package siteruntime

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
)

var savedStopKinds = []lease.StopKind{lease.StopByOperator, lease.StopOutOfService, lease.StopUntilAllowance}

// markerFixture is a site with an inverter, whose operations wait for completeWrite.
type markerFixture struct {
	t              *testing.T
	settings       siteconfig.Site
	operations     []func()
	isNewDirectory bool
}

func newMarkerFixture(t *testing.T) *markerFixture {
	return &markerFixture{t: t, settings: siteconfig.Site{
		ID: "north-0", DataDirectory: t.TempDir(),
		SunSpec: &siteconfig.SunSpec{RuntimeDirectory: sunspectest.CreateRuntimeDirectory(t)},
	}}
}

func (f *markerFixture) openMarker() *stopMarker {
	return openStopMarker(f.settings.DataDirectory, f.isNewDirectory, locateStopWitness(f.settings, ""),
		slog.New(slog.DiscardHandler), func(operation func()) error {
			f.operations = append(f.operations, operation)
			return nil
		})
}

func (f *markerFixture) completeWrite() {
	f.t.Helper()
	require.Len(f.t, f.operations, 1)
	f.operations[0]()
	f.operations = nil
}

func (f *markerFixture) saveKind(kind lease.StopKind) {
	f.t.Helper()
	marker := f.openMarker()
	require.False(f.t, marker.Save(kind))
	f.completeWrite()
	require.True(f.t, marker.Save(kind))
}

func (f *markerFixture) requireLoaded(expectedKind lease.StopKind, expectsDoubt bool) {
	f.t.Helper()
	kind, isInDoubt := f.openMarker().Load()
	require.Equal(f.t, expectedKind, kind, "the loaded stop")
	require.Equal(f.t, expectsDoubt, isInDoubt, "the doubt about a stop")
}

func TestStopMarkerIsDurableOnlyAfterItsNewestWrite(t *testing.T) {
	f := newMarkerFixture(t)
	f.settings.DataDirectory = filepath.Join(f.settings.DataDirectory, "data")
	marker := f.openMarker()
	require.True(t, marker.Save(lease.StopNone))
	require.False(t, marker.Save(lease.StopOutOfService))
	f.completeWrite() // It fails without the directory.
	require.NoError(t, os.Mkdir(f.settings.DataDirectory, 0o700))
	require.False(t, marker.Save(lease.StopOutOfService))
	f.completeWrite()
	require.True(t, marker.Save(lease.StopOutOfService))
	f.requireLoaded(lease.StopOutOfService, false)

	require.False(t, marker.Save(lease.StopNone))
	require.False(t, marker.Save(lease.StopOutOfService), "the removal is still queued")
	f.completeWrite()
	f.requireLoaded(lease.StopNone, false)
	require.False(t, marker.Save(lease.StopOutOfService))
	f.completeWrite()
	require.True(t, marker.Save(lease.StopOutOfService))
}

func (f *markerFixture) rebootHost() {
	f.settings.SunSpec.RuntimeDirectory = sunspectest.CreateRuntimeDirectory(f.t)
}

func TestStopIsInDoubtFromANewDirectoryUntilItIsSaved(t *testing.T) {
	for _, kind := range append([]lease.StopKind{lease.StopNone}, savedStopKinds...) {
		f := newMarkerFixture(t)
		f.isNewDirectory = true
		f.requireLoaded(lease.StopNone, true)
		f.isNewDirectory = false
		f.requireLoaded(lease.StopNone, true)
		f.saveKind(kind)
		f.requireLoaded(kind, false)
		f.rebootHost()
		f.requireLoaded(kind, false)
	}
}

func TestOldOrEmptyDataDirectoryDoesNotEndAStop(t *testing.T) {
	for _, kind := range savedStopKinds {
		for _, isNewDirectory := range []bool{false, true} {
			f := newMarkerFixture(t)
			f.saveKind(kind)
			f.settings.DataDirectory, f.isNewDirectory = t.TempDir(), isNewDirectory
			f.requireLoaded(kind, false)
			f.saveKind(kind) // The first step of that boot.
			f.isNewDirectory = false
			f.rebootHost()
			f.requireLoaded(kind, false)
			f.saveKind(lease.StopNone)
			f.requireLoaded(lease.StopNone, false)
		}
	}
}

func TestOnlyAnOperatorStopOfALargeSimulatedFleetIsWrittenLate(t *testing.T) {
	f := newMarkerFixture(t)
	require.Zero(t, drawOperatorStopDelay(f.settings, siteconfig.MaxSiteCount), "an inverter")
	require.Zero(t, drawOperatorStopDelay(siteconfig.Site{}, minDelayedStopSiteCount-1))
	synctest.Test(t, func(t *testing.T) {
		marker := f.openMarker()
		marker.operatorStopDelay = drawOperatorStopDelay(siteconfig.Site{}, minDelayedStopSiteCount)
		for _, kind := range []lease.StopKind{lease.StopByOperator, lease.StopNone} {
			require.False(t, marker.Save(kind))
			require.Empty(t, f.operations)
			time.Sleep(minOperatorStopDelay + operatorStopSpread)
			marker.Save(kind)
			f.completeWrite()
			require.True(t, marker.Save(kind))
		}
		for _, kind := range []lease.StopKind{lease.StopOutOfService, lease.StopUntilAllowance} {
			marker.Save(kind)
			f.completeWrite()
		}
	})
}
