package siteruntime

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/device/sunspec"
)

// openDevice opens the configured battery or inverter, and sets the fields of config that depend on it.
func (r *runner) openDevice(config *controller.Config) (err error) {
	settings := r.settings.SunSpec
	if settings == nil {
		r.battery, err = r.process.batteries.OpenBattery(simulated.Config{
			SiteID: r.settings.ID, Parameters: r.settings.Battery, Recorder: r.recorder,
			Now: clock.Now, ConvertToTrue: r.clock.ConvertToHost, ReadWall: r.clock.ReadWall,
		})
		config.Battery = r.battery
		return err
	}
	// The directory is absent only if spool.Open found the disk full.
	if directory, err := os.Open(r.settings.DataDirectory); !errors.Is(err, os.ErrNotExist) {
		if err == nil {
			err = r.lockFile(directory)
		}
		if err != nil {
			return fmt.Errorf("data_directory: %w", err)
		}
	}
	file, err := openCheckpointFile(r.settings)
	switch {
	case err == nil:
		if err := r.lockFile(file); err != nil {
			return err
		}
	case settings.RuntimeDirectory != "":
		return fmt.Errorf("sunspec.runtime_directory: %w", err)
	default:
		r.logger.Warn("each restart misses metered energy: set sunspec.runtime_directory", "error", err)
	}
	r.inverter, err = sunspec.Open(*settings, r.clock.Now, r.logger)
	if err != nil {
		return err
	}
	config.Battery, config.DefersSteps = r.inverter, true
	if file != nil {
		checkpoint := &checkpointSpool{Spool: config.Spool, logger: r.logger, file: file}
		checkpoint.diskCopy = &checkpointCopy{
			path: filepath.Join(
				r.settings.DataDirectory,
				checkpointCopyName,
			),
			meterError:   r.inverter.GetNameplate().MeterError,
			ratedPower:   r.inverter.GetNameplate().RatedPower,
			enqueueWrite: r.spool.enqueueWrite,
		}
		config.Spool, config.DiscardCheckpoint = checkpoint, checkpoint.discardReading
		config.PreviousReading, config.Balances = checkpoint.loadReading(r.clock.Now()), &checkpoint.balances
		config.ExpiredReading = checkpoint.expiredReading
		if config.PreviousReading != nil {
			r.inverter.ResumeReporting()
		}
	}
	return nil
}

// lockFile excludes a second controller of the same inverter, which would count its energy again (P6).
func (r *runner) lockFile(file *os.File) error {
	r.lockedFiles = append(r.lockedFiles, file)
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("%s is locked by another process: %w", file.Name(), err)
	}
	return nil
}

func (r *runner) releaseLocks() {
	for _, file := range r.lockedFiles {
		_ = file.Close()
	}
}
