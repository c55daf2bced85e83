package siteruntime

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// maxCheckpointAge admits an automatic restart, and excludes a checkpoint from before a period of operation
// with another host or configuration.
const maxCheckpointAge = 30 * time.Second

// checkpointSpool is a site.Spool that saves each valid meter reading before it leaves the process, as the
// site.Config.PreviousReading of the next boot. The file is on tmpfs, which unlike a disk never returns old
// content and never stalls. See journal/sunspec-driver.md.
type checkpointSpool struct {
	controller.Spool
	logger    *slog.Logger
	path      string
	hasFailed bool
}

// takeReading sets the path and removes the previous checkpoint. It returns nil unless that is complete and recent.
func (c *checkpointSpool) takeReading(directory, siteID string, now units.Instant) (*wire.Reading, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return nil, fmt.Errorf("sunspec.runtime_directory %s: %w", directory, err)
	}
	if filesystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf(
			"sunspec.runtime_directory %s has file system type %#x, expected tmpfs",
			directory,
			filesystem.Type,
		)
	}
	c.path = filepath.Join(directory, url.PathEscape(siteID)+".meter.v1")
	data, err := os.ReadFile(c.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err := errors.Join(err, os.Remove(c.path)); err != nil {
		return nil, err
	}
	var reading wire.Reading
	_, err = binary.Decode(data, binary.LittleEndian, &reading)
	if err != nil || reading.SampledAt > now || now.Sub(reading.SampledAt) > maxCheckpointAge {
		return nil, nil
	}
	return &reading, nil
}

func (c *checkpointSpool) AppendReading(reading wire.Reading) {
	if !c.hasFailed && reading.Flags&wire.FlagMeterInvalid == 0 {
		data, err := binary.Append(nil, binary.LittleEndian, &reading)
		err = errors.Join(err, os.WriteFile(c.path, data, 0o600))
		if err != nil {
			c.hasFailed = true
			c.logger.Error(
				"meter checkpoint failed: the next boot starts a meter epoch",
				"error",
				errors.Join(err, os.Remove(c.path)),
			)
		}
	}
	c.Spool.AppendReading(reading)
}
