package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
)

// GenerateSecret returns a token's secret, which has at least 128 random bits.
func GenerateSecret() string { return "zephra_" + rand.Text() }

// HashSecret returns the SHA-256 of secret in lowercase hexadecimal. Nodes store only this hash.
func HashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}
