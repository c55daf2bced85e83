package siteruntime

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"zephra.example/zephra/internal/platform/memoryfile"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/siteconfig"
)

// checkpointSpool is a site.Spool that saves each valid meter reading before it leaves the process, as the
// site.Config.PreviousReading of the next boot. The file is on tmpfs, which unlike a disk never returns old
// content and never stalls. See journal/sunspec-driver.md.
type checkpointSpool struct {
	controller.Spool
	logger    *slog.Logger
	file      *os.File
	hasFailed bool
	// balances is the site's Config.Balances.
	balances controller.MeterBalances
	// expiredReading is the site's Config.ExpiredReading.
	expiredReading *wire.Reading
	// diskCopy may be nil.
	diskCopy *checkpointCopy
}

// checkpointContent is the layout of the file.
type checkpointContent struct {
	Reading  wire.Reading
	Balances controller.MeterBalances
}

// openCheckpointFile opens the site's file in sunspec.runtime_directory, or else in the host's shared directory.
func openCheckpointFile(settings siteconfig.Site) (*os.File, error) {
	if directory := settings.SunSpec.RuntimeDirectory; directory != "" {
		return memoryfile.OpenPrivate(filepath.Join(directory, url.PathEscape(settings.ID)+".meter.v1"))
	}
	dataDirectory, err := filepath.Abs(settings.DataDirectory)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("zephra-%x.meter.v1", sha256.Sum256([]byte(filepath.Join(dataDirectory, settings.ID))))
	return memoryfile.OpenPrivate(filepath.Join(memoryfile.GetDefaultDirectory(), name))
}

// loadReading returns the checkpoint and sets balances. It returns nil unless the reading is complete and recent.
// A reading older than controller.MaxPreviousReadingAge becomes expiredReading.
func (c *checkpointSpool) loadReading(now units.Instant) *wire.Reading {
	var reading wire.Reading
	content := io.NewSectionReader(c.file, 0, int64(binary.Size(checkpointContent{})))
	err := binary.Read(content, binary.LittleEndian, &reading)
	if err != nil || reading.SampledAt > now {
		if c.diskCopy != nil {
			c.expiredReading, c.balances = c.diskCopy.loadContent(now)
		}
		return nil
	}
	if binary.Read(content, binary.LittleEndian, &c.balances) != nil { // An earlier release saved none.
		c.balances.Charged.IsIncomplete, c.balances.Discharged.IsIncomplete = true, true
	}
	if now.Sub(reading.SampledAt) > controller.MaxPreviousReadingAge {
		c.expiredReading = &reading
		return nil
	}
	return &reading
}

func (c *checkpointSpool) discardReading() {
	if err := c.file.Truncate(0); err != nil {
		c.logger.Error("meter checkpoint was not discarded: a restart may count energy twice", "error", err)
	}
}

// AppendReading replaces the checkpoint with one system call within one page, which a signal cannot leave half done.
func (c *checkpointSpool) AppendReading(reading wire.Reading) {
	if !c.hasFailed && reading.Flags&wire.FlagMeterInvalid == 0 {
		content := checkpointContent{reading, c.balances}
		if c.diskCopy != nil {
			c.diskCopy.saveIfLagging(content)
		}
		if err := binary.Write(io.NewOffsetWriter(c.file, 0), binary.LittleEndian, &content); err != nil {
			c.hasFailed = true
			c.logger.Error(
				"meter checkpoint failed: the next boot starts a meter epoch",
				"error",
				errors.Join(err, c.file.Truncate(0)),
			)
		}
	}
	c.Spool.AppendReading(reading)
}
