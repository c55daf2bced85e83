package siteconfig

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"zephra.example/zephra/internal/platform/atomicfile"
)

// Load reads and validates the file at path, applies defaults and resolves relative paths.
func Load(path string) (Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return Config{}, err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	var config Config
	if err := decoder.Decode(&config); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	paths := []*string{&config.CAFile, &config.BatteryStateFile, &config.HistoryFile}
	for index := range config.Sites {
		site := &config.Sites[index]
		paths = append(paths, &site.CertificateFile, &site.KeyFile, &site.DataDirectory)
		if site.SunSpec == nil {
			site.Battery = site.Battery.WithDefaults()
		} else {
			paths = append(paths, &site.SunSpec.RuntimeDirectory)
		}
	}
	for _, field := range paths {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Save replaces the file at path atomically, so that a running process never reads part of it.
// It sets the Version field.
func Save(path string, config Config) error {
	config.Version = FormatVersion
	data, err := json.MarshalIndent(config, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.ReplaceWithoutSync(path, data)
}

// WithDefaults returns the parameters with each unset optional field at its default.
func (b Battery) WithDefaults() Battery {
	b.Efficiency = cmp.Or(b.Efficiency, DefaultEfficiency)
	b.SelfDischargePercentPerDay = cmp.Or(b.SelfDischargePercentPerDay, DefaultSelfDischargePercentPerDay)
	return b
}
