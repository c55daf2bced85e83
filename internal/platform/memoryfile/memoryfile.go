// Package memoryfile opens files that outlive a process, but not the host's boot, and that no copy of a disk includes.
package memoryfile

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// GetDefaultDirectory returns the runtime directory that systemd provides, or else /dev/shm.
func GetDefaultDirectory() string { return cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm") }

// OpenPrivate opens or creates a file. It fails unless path is in memory and no other user can have written it.
func OpenPrivate(path string) (*os.File, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &fileSystem); err != nil {
		return nil, fmt.Errorf("inspect the directory of %s: %w", path, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s is on a file system of type %#x, expected tmpfs", path, fileSystem.Type)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &status)
	if err == nil && (int(status.Uid) != os.Geteuid() || status.Mode != unix.S_IFREG|0o600) {
		err = fmt.Errorf("%s has owner %d and mode %o, expected a private file of this user",
			path, status.Uid, status.Mode)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
