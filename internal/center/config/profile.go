package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"zephra.example/zephra/client"
)

// profile is the content of an operator's profile file.
type profile struct {
	Version   int      `yaml:"version"`
	Endpoints []string `yaml:"endpoints"`
	CAFile    string   `yaml:"ca_file"`
	Token     string   `yaml:"token"`
	// MinNodeID is the lowest node ID of the newest recovery, or 0.
	MinNodeID uint64 `yaml:"min_node_id,omitempty"`
	// MinRecoveryEpoch is the epoch of that recovery, or 0.
	MinRecoveryEpoch uint64 `yaml:"min_recovery_epoch,omitempty"`
}

// LoadProfile reads the operator profile at path and the CA certificate that it names.
func LoadProfile(path string) (client.Config, error) {
	var content profile
	if err := readYAML(path, &content, &content.Version); err != nil {
		return client.Config{}, err
	}
	if len(content.Endpoints) == 0 || content.CAFile == "" || content.Token == "" {
		return client.Config{}, fmt.Errorf("%s: endpoints, ca_file and token are required", path)
	}
	resolvePaths(path, &content.CAFile)
	certificate, err := os.ReadFile(content.CAFile)
	if err != nil {
		return client.Config{}, fmt.Errorf("%s: ca_file: %w", path, err)
	}
	return client.Config{
		Endpoints: content.Endpoints, CACertificate: certificate, Token: content.Token, MinNodeID: content.MinNodeID,
		MinRecoveryEpoch: content.MinRecoveryEpoch,
	}, nil
}

// DeriveProfile returns the content for a profile at targetPath: the cluster of the profile at sourcePath, and secret.
func DeriveProfile(sourcePath, targetPath, secret string) ([]byte, error) {
	var content profile
	if err := readYAML(sourcePath, &content, &content.Version); err != nil {
		return nil, err
	}
	content.Token = secret
	var pathErr error
	if filepath.Dir(sourcePath) != filepath.Dir(targetPath) {
		resolvePaths(sourcePath, &content.CAFile)
		content.CAFile, pathErr = filepath.Abs(content.CAFile)
	}
	data, err := yaml.Marshal(content)
	return data, errors.Join(pathErr, err)
}
