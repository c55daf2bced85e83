package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.yaml.in/yaml/v3"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/atomicfile"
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

// SaveRecoveryEpoch raises min_recovery_epoch in the profile at path to epoch. It keeps the comments.
func SaveRecoveryEpoch(path string, epoch uint64) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	data, readErr := os.ReadFile(path)
	info, statErr := os.Stat(path)
	var document yaml.Node
	var content profile
	err = errors.Join(readErr, statErr, yaml.Unmarshal(data, &document), yaml.Unmarshal(data, &content))
	if err != nil {
		return err
	}
	if content.Token == "" || content.MinRecoveryEpoch >= epoch { // The command has replaced the profile.
		return nil
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("the file belongs to user %d, who could not read a new one", owner)
	}
	const key = "min_recovery_epoch"
	fields, value := &document.Content[0].Content, &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(epoch)}
	if index := slices.IndexFunc(*fields, func(field *yaml.Node) bool { return field.Value == key }); index%2 == 0 {
		(*fields)[index+1] = value
	} else {
		*fields = append(*fields, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, value)
	}
	if data, err = yaml.Marshal(&document); err != nil {
		return err
	}
	return atomicfile.Replace(path, data)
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
