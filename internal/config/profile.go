package config

import (
	"fmt"
	"os"

	"zephra.example/zephra/client"
)

// profile is the content of an operator's profile file.
type profile struct {
	Version   int      `yaml:"version"`
	Endpoints []string `yaml:"endpoints"`
	CAFile    string   `yaml:"ca_file"`
	Token     string   `yaml:"token"`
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
	return client.Config{Endpoints: content.Endpoints, CACertificate: certificate, Token: content.Token}, nil
}
