package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/atomicfile"
)

// SiteIssuer issues site certificates. It is safe for concurrent use.
type SiteIssuer struct {
	authority *auth.Authority
}

// OpenSiteIssuer loads the certificate authority that InitCluster wrote to directory.
func OpenSiteIssuer(directory string) (*SiteIssuer, error) {
	certificate, certificateErr := os.ReadFile(GetCAFile(directory))
	key, keyErr := os.ReadFile(filepath.Join(directory, caKeyFileName))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, err
	}
	authority, err := auth.ParseAuthority(auth.KeyPair{Certificate: certificate, Key: key})
	if err != nil {
		return nil, fmt.Errorf("certificate authority in %s: %w", directory, err)
	}
	return &SiteIssuer{authority: authority}, nil
}

// Issue writes a new key and a certificate that identifies siteID. The files' directories must exist.
func (i *SiteIssuer) Issue(siteID, certificateFile, keyFile string) error {
	pair, err := i.authority.IssueSite(siteID)
	if err != nil {
		return err
	}
	return writeKeyPair(pair, certificateFile, keyFile)
}

func writeKeyPair(pair auth.KeyPair, certificateFile, keyFile string) error {
	return errors.Join(os.WriteFile(certificateFile, pair.Certificate, 0o644), os.WriteFile(keyFile, pair.Key, 0o600))
}

// saveKeyPair is writeKeyPair for a key that must survive a power loss.
func saveKeyPair(pair auth.KeyPair, certificateFile, keyFile string) error {
	return errors.Join(writeKeyPair(pair, certificateFile, keyFile),
		atomicfile.SyncPath(certificateFile), atomicfile.SyncPath(keyFile), atomicfile.SyncPath(filepath.Dir(keyFile)))
}
