package siteruntime

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
)

func createRunner(siteID, dataDirectory string) *runner {
	return &runner{
		process:  &Process{diskSlots: make(chan struct{}, 1), clockTag: readClockTag()},
		settings: siteconfig.Site{ID: siteID, DataDirectory: dataDirectory},
		logger:   slog.New(slog.DiscardHandler), clock: new(clock.Clock),
	}
}

func TestDataDirectoryOfAnotherSiteIsRefused(t *testing.T) {
	directory := t.TempDir()
	clinic := createRunner("clinic", directory)
	require.NoError(t, clinic.openSpool(false))
	clinic.spool.AppendReading(wire.Reading{BootID: 1, Sequence: 1})
	clinic.spool.completeOperations()
	require.ErrorContains(t, createRunner("depot", directory).openSpool(false), `holds the readings of site "clinic"`)
	require.NoError(t, createRunner("clinic", directory).openSpool(false))
}

func TestCorruptOwnerFilePreventsNoStart(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeOwner(directory, "clinic", false))
	path := filepath.Join(directory, ownerFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[0] ^= 1 // The result is another valid site ID.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, createRunner("clinic", directory).openSpool(false))
}

func TestBacklogFromAnotherBootOfTheHostIsFlagged(t *testing.T) {
	r := createRunner("clinic", t.TempDir())
	require.NoError(t, r.openSpool(false))
	r.spool.callSite = func(call func(controller.Time)) { call(controller.Time{}) }
	r.spool.AppendReading(wire.Reading{BootID: createBootID(readClockTag() ^ clockTagMask), Sequence: 1})
	r.spool.AppendReading(wire.Reading{BootID: createBootID(readClockTag()), Sequence: 1})
	var flags []wire.Flags
	require.NoError(t, r.spool.LoadBacklog(nil, func(_ controller.Time, readings []wire.Reading, _ error) {
		for _, reading := range readings {
			flags = append(flags, reading.Flags)
		}
	}))
	r.spool.completeOperations()
	require.Equal(t, []wire.Flags{wire.FlagTimeEstimated, 0}, flags)
}

// On a full disk, spool.Open cannot create the data directory.
func TestInverterWithoutADataDirectoryStartsAndHasOneController(t *testing.T) {
	server := sunspectest.StartServer(t, clock.Now, sunspectest.Capacity/2, sunspec.ScaleFactors{})
	settings := &siteconfig.SunSpec{Address: server.Address, RuntimeDirectory: sunspectest.CreateRuntimeDirectory(t)}
	directory := filepath.Join(t.TempDir(), "absent")
	first, second := createRunner("clinic", directory), createRunner("clinic", directory)
	first.settings.SunSpec, second.settings.SunSpec = settings, settings
	defer first.releaseLocks()
	defer second.releaseLocks()
	require.NoError(t, first.openDevice(new(controller.Config)))
	defer first.inverter.Close()
	require.ErrorContains(t, second.openDevice(new(controller.Config)), "locked by another process")
}
