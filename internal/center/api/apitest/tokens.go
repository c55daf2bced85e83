package apitest

import (
	"testing"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
)

// CreateToken creates a token that is named after its role, and returns its secret.
func (c *Cluster) CreateToken(t testing.TB, role config.Role, siteIDs ...string) string {
	t.Helper()
	secret, hash := client.GenerateSecret()
	request := client.TokenRequest{Name: string(role), Role: string(role), SHA256: hash, SiteIDs: siteIDs}
	if _, err := c.NewClient(t, 1).CreateToken(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	return secret
}
