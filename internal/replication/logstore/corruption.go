package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// OpenPebble opens a store whose failed writes end the process. It changes options, and wraps ErrCorrupt in an error
// that damaged contents caused. Pebble has no typed error for a table of the wrong size or a damaged OPTIONS file, so
// they are tested for.
func OpenPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	exitOnDiskFailure(directory, options)
	db, err := pebble.Open(directory, options)
	if err == nil {
		return db, nil
	}
	options = options.Clone()
	options.EnsureDefaults()
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if IsPebbleCorruption(err) ||
		!isSystemError && (hasDamagedOptions(directory, options) || hasInconsistentTables(directory, options)) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, err
}

// IsPebbleCorruption reports whether err from Pebble means damaged contents. Pebble does not mark a missing file as
// corruption, although a copy of a running store can lack one. Without its format marker, a store is not pristine.
func IsPebbleCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
}

// hasDamagedOptions reports whether a readable OPTIONS file in directory contradicts options.
func hasDamagedOptions(directory string, options *pebble.Options) bool {
	names, _ := options.FS.List(directory) // An unreadable directory is no evidence of damage.
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		file, err := options.FS.Open(options.FS.PathJoin(directory, name))
		if err != nil {
			continue
		}
		content, err := io.ReadAll(file)
		_ = file.Close()
		if err == nil && options.CheckCompatibility(directory, string(content)) != nil {
			return true
		}
	}
	return false
}

// hasInconsistentTables reports whether the store opens only without Pebble's comparison of its tables with its
// manifest, or shows further damage without it. It changes options, and no file.
func hasInconsistentTables(directory string, options *pebble.Options) bool {
	options.ReadOnly, options.DisableTableStats = true, true
	openStore := func(skipsComparison bool) error {
		options.DisableConsistencyCheck = skipsComparison
		db, err := pebble.Open(directory, options)
		if err != nil {
			return err
		}
		return db.Close()
	}
	err := openStore(true)
	return IsPebbleCorruption(err) || err == nil && openStore(false) != nil
}
