package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"zephra.example/zephra/internal/platform/atomicfile"
)

// SaveFile verifies the backup that write produces, and then moves it to path atomically. It replaces only an empty
// file, or a backup of the same cluster.
func SaveFile(path string, write func(io.Writer) error) (manifest Manifest, err error) {
	if _, err := readReplacedManifest(path); err != nil { // The transfer can take hours.
		return manifest, err
	}
	file, err := renameio.TempFile(filepath.Dir(path), path)
	if err != nil {
		return manifest, err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return manifest, err
	}
	if manifest, err = Verify(file.Name()); err != nil {
		return manifest, err
	}
	replaced, err := readReplacedManifest(path)
	if err != nil {
		return manifest, err
	}
	if replaced != nil && replaced.ClusterID != manifest.ClusterID {
		return manifest, fmt.Errorf(
			"%s is a backup of cluster %d, and this is cluster %d: remove it, or use another name",
			path,
			replaced.ClusterID,
			manifest.ClusterID,
		)
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return manifest, err
	}
	return manifest, atomicfile.SyncPath(filepath.Dir(path))
}

// readReplacedManifest returns nil if path is absent or an empty file, and an error if it is no backup.
func readReplacedManifest(path string) (*Manifest, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s exists and is not a regular file: use another name", path)
	case info.Size() == 0:
		return nil, nil
	}
	manifest, err := readManifest(path)
	if err != nil {
		return nil, fmt.Errorf(
			"%s exists and is not a backup that this release reads: remove it, or use another name (%w)",
			path,
			err,
		)
	}
	return &manifest, nil
}
