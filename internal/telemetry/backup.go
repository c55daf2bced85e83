package telemetry

import (
	"errors"
	"io"
	"log/slog"

	"zephra.example/zephra/internal/consensus"
)

// ExportDirectory writes the telemetry of a stopped voter. See consensus.ExportDirectory.
// siteCount exceeds every site index that has readings.
func ExportDirectory(directory string, retention Retention, destination io.Writer) (index uint64, siteCount int, err error) {
	err = useOfflineStore(directory, retention, func(machine stateMachine) (err error) {
		index, err = consensus.ExportDirectory(directory, machine, destination)
		for site := range machine.sites {
			siteCount = max(siteCount, int(site)+1)
		}
		return err
	})
	return index, siteCount, err
}

// ImportDirectory prepares directory for one voter of a restored cluster. See consensus.ImportDirectory.
func ImportDirectory(directory string, retention Retention, members []consensus.Member, index uint64, source io.Reader) error {
	return useOfflineStore(directory, retention, func(machine stateMachine) error {
		return consensus.ImportDirectory(directory, machine, members, index, source)
	})
}

func useOfflineStore(directory string, retention Retention, use func(stateMachine) error) error {
	retention, err := retention.resolveDefaults()
	if err != nil {
		return err
	}
	opened, err := openOrReplaceStore(Config{Directory: directory, Retention: retention, Logger: slog.Default()}, func(error) {})
	if err != nil {
		return err
	}
	return errors.Join(use(stateMachine{opened, func(batchHeader) {}}), opened.Close())
}
