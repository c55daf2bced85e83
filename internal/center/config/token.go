package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/identity/auth"
)

// Role is the permission of an operator token.
type Role string

// Values of Role.
const (
	RoleReadOnly Role = credential.RoleReadOnly
	RoleOperator Role = credential.RoleOperator
	// A node's configuration cannot hold tokens with the restricted roles. The API creates them.
	RoleTrader Role = "trader"
	RoleClient Role = "client"
)

// Token is a node's record of an operator token. It holds a hash, never the secret.
type Token struct {
	Name   string `yaml:"name"`
	Role   Role   `yaml:"role"`
	SHA256 string `yaml:"sha256"`
}

// GenerateToken returns a secret with at least 128 random bits, and its record.
func GenerateToken(name string, role Role) (secret string, token Token) {
	secret = auth.GenerateSecret()
	return secret, Token{Name: name, Role: role, SHA256: auth.HashSecret(secret)}
}

// ListTokens returns the node's tokens in the form of the replicated state.
func (n *Node) ListTokens() credential.Tokens {
	tokens := make(credential.Tokens, len(n.Tokens))
	for index, token := range n.Tokens {
		tokens[index] = credential.Token{
			Name:   token.Name,
			Role:   string(token.Role),
			SHA256: strings.ToLower(token.SHA256),
		}
	}
	return tokens
}

func (t Token) validate() error {
	if t.Name == "" || t.Role != RoleReadOnly && t.Role != RoleOperator {
		return fmt.Errorf(
			"expected a name and role %s or %s, actual name %q and role %q",
			RoleReadOnly,
			RoleOperator,
			t.Name,
			t.Role,
		)
	}
	if hash, err := hex.DecodeString(t.SHA256); err != nil || len(hash) != sha256.Size {
		return fmt.Errorf("sha256 of token %q is not 64 hexadecimal digits", t.Name)
	}
	return nil
}
