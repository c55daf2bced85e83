package config

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// Role is the permission of an operator token.
type Role string

// Values of Role.
const (
	RoleReadOnly Role = "read-only"
	RoleOperator Role = "operator"
)

// Token is a node's record of an operator token. It holds a hash, never the secret.
type Token struct {
	Name   string `yaml:"name"`
	Role   Role   `yaml:"role"`
	SHA256 string `yaml:"sha256"`
}

// GenerateToken returns a secret with at least 128 random bits, and its record.
func GenerateToken(name string, role Role) (secret string, token Token) {
	secret = "zephra_" + rand.Text()
	return secret, Token{Name: name, Role: role, SHA256: hashSecret(secret)}
}

func hashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

func (t Token) validate() error {
	if t.Name == "" || t.Role != RoleReadOnly && t.Role != RoleOperator {
		return fmt.Errorf("expected a name and role %s or %s, actual name %q and role %q", RoleReadOnly, RoleOperator, t.Name, t.Role)
	}
	if hash, err := hex.DecodeString(t.SHA256); err != nil || len(hash) != sha256.Size {
		return fmt.Errorf("sha256 of token %q is not 64 hexadecimal digits", t.Name)
	}
	return nil
}

// FindToken returns the token with the given secret, or nil. It compares hashes, so its timing reveals nothing about a secret.
func (n *Node) FindToken(secret string) *Token {
	hash := hashSecret(secret)
	index := slices.IndexFunc(n.Tokens, func(token Token) bool { return strings.EqualFold(token.SHA256, hash) })
	if index < 0 || secret == "" {
		return nil
	}
	return &n.Tokens[index]
}
