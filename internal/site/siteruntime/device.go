package siteruntime

import (
	"errors"
	"fmt"
	"os"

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
	r.directoryLock, err = lockDirectory(r.settings.DataDirectory)
	if err != nil {
		return err
	}
	if settings.RuntimeDirectory != "" {
		checkpoint := &checkpointSpool{Spool: config.Spool, logger: r.logger}
		config.PreviousReading, err = checkpoint.takeReading(settings.RuntimeDirectory, r.settings.ID, r.clock.Now())
		if err != nil {
			return err
		}
		config.Spool = checkpoint
	}
	r.inverter, err = sunspec.Open(*settings, r.clock.Now, r.logger)
	config.Battery = r.inverter
	return err
}

// lockDirectory excludes a second controller of the same inverter, which would count its energy again (P6).
func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(
			fmt.Errorf("data_directory %s is locked by another process: %w", path, err),
			directory.Close(),
		)
	}
	return directory, nil
}
