package telemetry

import (
	"errors"
	"io"
	"log/slog"

	"zephra.example/zephra/internal/consensus"
)

// ExportDirectory writes the telemetry of a stopped voter. See consensus.ExportDirectory.
func ExportDirectory(directory string, retention Retention, destination io.Writer) (index uint64, err error) {
	err = useOfflineStore(directory, retention, func(machine consensus.StateMachine) (err error) {
		index, err = consensus.ExportDirectory(directory, machine, destination)
		return err
	})
	return index, err
}

// ImportDirectory prepares directory for one voter of a restored cluster. See consensus.ImportDirectory.
func ImportDirectory(directory string, retention Retention, members []consensus.Member, index uint64, source io.Reader) error {
	return useOfflineStore(directory, retention, func(machine consensus.StateMachine) error {
		return consensus.ImportDirectory(directory, machine, members, index, source)
	})
}

func useOfflineStore(directory string, retention Retention, use func(consensus.StateMachine) error) error {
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
