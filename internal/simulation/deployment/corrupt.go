package deployment

import (
	"io/fs"
	"os"
	"path/filepath"
)

// corruptionStride is prime and below a disk sector, so every sector is damaged, each at another offset.
const corruptionStride = 509

// corruptFiles inverts one byte in every corruptionStride, in the second half of each file under directory.
func corruptFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := len(data) / 2; offset < len(data); offset += corruptionStride {
			data[offset] = ^data[offset]
		}
		return os.WriteFile(path, data, 0o600)
	})
}
