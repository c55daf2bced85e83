package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
)

// generateKey returns a new key and its PEM encoding.
func generateKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}

// GenerateSecret returns a token's secret, which has at least 128 random bits.
func GenerateSecret() string { return "zephra_" + rand.Text() }

// HashSecret returns the SHA-256 of secret in lowercase hexadecimal. Nodes store only this hash.
func HashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// HashPublicKey returns the fingerprint of certificate's key, which a renewal does not change.
func HashPublicKey(certificate *x509.Certificate) string {
	return HashSecret(string(certificate.RawSubjectPublicKeyInfo))
}
