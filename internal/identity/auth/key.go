package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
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

// HashPublicKey returns the fingerprint of certificate's key, which a renewal does not change.
func HashPublicKey(certificate *x509.Certificate) string {
	return HashSecret(string(certificate.RawSubjectPublicKeyInfo))
}

// HashCertificate returns the SHA-256 fingerprint of certificate, in lowercase hexadecimal.
func HashCertificate(certificate *x509.Certificate) string {
	return HashSecret(string(certificate.Raw))
}
