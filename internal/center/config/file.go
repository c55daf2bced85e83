package config

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"zephra.example/zephra/internal/platform/atomicfile"
)

const (
	// formatVersion is the only supported version of node.yaml and of profiles.
	formatVersion = 1
	maxFileSize   = 1 << 20
)

// readYAML decodes the file at path into target and rejects unknown fields. version points into target.
func readYAML(path string, target any, version *int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return err
	}
	if len(data) == 0 || len(data) > maxFileSize {
		return fmt.Errorf("%s: the file is empty or exceeds %d bytes", path, maxFileSize)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version != formatVersion {
		return fmt.Errorf("%s: version: expected %d, actual %d", path, formatVersion, *version)
	}
	return nil
}

// writeYAML replaces the file at path atomically and durably. Only its owner can read a new file.
func writeYAML(path string, value any) error {
	data, err := yaml.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, data)
}

// resolvePaths makes each relative path start at the directory of filePath.
func resolvePaths(filePath string, paths ...*string) {
	for _, path := range paths {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(filePath), *path)
		}
	}
}
