package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
)

// SendRequest sends a JSON body to the path and query of target, with the failover of the typed methods, and
// returns the undecoded response. A change with an empty idempotencyKey gets a random one. The Outcome covers
// only this call: unless the refusal is Final, an earlier call with the same key may still be saved.
func (c *Client) SendRequest(
	ctx context.Context,
	method string,
	target *url.URL,
	idempotencyKey string,
	body []byte,
) ([]byte, *Error) {
	r := request{
		method: method,
		path:   (&url.URL{Path: "/", RawQuery: target.RawQuery}).JoinPath(target.EscapedPath()).RequestURI(),
		body:   body,
	}
	if method != http.MethodGet {
		r.idempotencyKey = cmp.Or(idempotencyKey, rand.Text())
		r.fingerprint, _ = ctx.Value(fingerprintContextKey{}).(string)
	}
	return c.sendWithRetries(ctx, r)
}
