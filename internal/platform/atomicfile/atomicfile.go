// Package atomicfile replaces files so that a reader sees either the old or the new content.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Replace writes data to path. After it returns, the content survives a power loss. Only its owner can read a new file.
func Replace(path string, data []byte) error {
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// ReplaceWithoutSync is Replace without durability, for a file that has one writer.
func ReplaceWithoutSync(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// SyncPath makes the content of a file, or the entries of a directory, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
