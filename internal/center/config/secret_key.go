package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/atomicfile"
)

// getSecretKeyFile returns a path beside the node's own key, which no backup contains.
func (n *Node) getSecretKeyFile() string { return filepath.Join(filepath.Dir(n.KeyFile), "secret.key") }

// LoadSecretKey reads the key's file on each call, so that adding the file needs no restart.
func (n *Node) LoadSecretKey() (auth.SecretKey, error) {
	content, err := os.ReadFile(n.getSecretKeyFile())
	if err == nil && len(content) != len(auth.SecretKey{}) {
		err = fmt.Errorf("%s has %d bytes, expected %d", n.getSecretKeyFile(), len(content), len(auth.SecretKey{}))
	}
	if err != nil {
		return auth.SecretKey{}, fmt.Errorf("node %d cannot read its secret key: %w; write the file with "+
			"`zephra cluster write-secret-key`, and copy it to every voter", n.ID, err)
	}
	return auth.SecretKey(content), nil
}

// WriteSecretKey writes the key that the voters' directories hold as secret.key.
func (i *SiteIssuer) WriteSecretKey(path string) error { return writeSecretKey(i.authority, path) }

func writeSecretKey(authority *auth.Authority, path string) error {
	key, err := authority.DeriveSecretKey()
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, key[:], 0o600),
		atomicfile.SyncPath(path), atomicfile.SyncPath(filepath.Dir(path)))
}
