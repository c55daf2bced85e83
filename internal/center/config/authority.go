package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/units"
)

// GetAuthority returns the newest authority of the directory.
func (i *NodeIssuer) GetAuthority() *auth.Authority { return i.authority }

// SaveAuthority makes a successor the directory's authority. ca.pem, which the directory's profiles name, changes only
// once every node has a certificate from it.
func (i *NodeIssuer) SaveAuthority(successor *auth.Authority) error {
	if err := atomicfile.Replace(filepath.Join(i.directory, caKeyFileName), successor.Key); err != nil {
		return err
	}
	if i.authority = successor; !successor.GetReplacement().IsForSites() {
		return nil
	}
	return atomicfile.Replace(GetCAFile(i.directory), successor.Certificate)
}

// UpdateNodeCertificates brings the directory's copies of nodes, which have saved its phase, to that phase too. A node
// that loses its disk is installed from its copy again. A copy that is absent, or has no key, is skipped.
func (i *NodeIssuer) UpdateNodeCertificates(nodes []client.AuthorityNode) error {
	var failures []error
	for _, reported := range nodes {
		var node Node
		node.setDefaultPaths()
		node.resolvePaths(GetNodeFile(i.directory, units.NodeID(reported.ID)))
		credentials, err := auth.LoadCredentials(node.CAFile, node.CertificateFile, node.KeyFile)
		if err == nil {
			err = credentials.AdoptReplacement(node.CertificateFile, i.authority.GetReplacement(), reported.Certificate)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, fmt.Errorf(
				"every node has saved the phase, but %s is outdated; copy it from node %d, and repeat the command: %w",
				node.CertificateFile, reported.ID, err))
		}
	}
	return errors.Join(failures...)
}

// SaveProfileAuthority replaces the content of the ca_file of the profile at path, and returns that file's path.
func SaveProfileAuthority(path string, certificate []byte) (caFile string, _ error) {
	var content profile
	if err := readYAML(path, &content, &content.Version); err != nil {
		return "", err
	}
	resolvePaths(path, &content.CAFile)
	return content.CAFile, atomicfile.Replace(content.CAFile, certificate)
}
