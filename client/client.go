// Package client is the Go client of the Zephra operator API, and defines the API's JSON types.
//
// A Client sends each request to the leader, retries on other nodes, and gives each change an idempotency
// key, so that a change is saved at most once. GetOutcome tells whether it was saved, refused or is unknown.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
)

// DefaultTimeout bounds a call, retries included, unless Config.Timeout is set.
const DefaultTimeout = 15 * time.Second

// Config describes a cluster and the caller's credentials.
type Config struct {
	// Endpoints are the HOST:PORT API addresses of the nodes.
	Endpoints []string
	// CACertificate is the cluster's certificate authority, in PEM.
	CACertificate []byte
	// MinNodeID, unless 0, refuses the certificates of nodes with a lower ID, which a recovery has removed.
	MinNodeID uint64
	// MinRecoveryEpoch, unless 0, refuses the nodes from before the recovery with that epoch, whatever their IDs.
	MinRecoveryEpoch uint64
	Token            string
	// Timeout bounds each call, retries included.
	Timeout time.Duration
}

// Client calls the operator API. It is safe for concurrent use.
type Client struct {
	endpoints []string
	token     string
	timeout   time.Duration
	transport *http.Transport
	// caCertificate is Config.CACertificate.
	caCertificate []byte
	// preferredIndex is the index of the endpoint that gets the first attempt.
	preferredIndex atomic.Int64
	orderSource    string
	orderSequence  atomic.Uint64
	retries        retryPacer
	// minRecoveryEpoch starts at Config.MinRecoveryEpoch, and rises with each node that answers.
	minRecoveryEpoch *atomic.Uint64
}

// New returns a Client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("endpoints is empty: expected at least one HOST:PORT")
	}
	for _, endpoint := range config.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("endpoint %q is not HOST:PORT: %w", endpoint, err)
		}
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(config.CACertificate) {
		return nil, errors.New("CA certificate contains no PEM certificate")
	}
	minRecoveryEpoch := new(atomic.Uint64)
	minRecoveryEpoch.Store(config.MinRecoveryEpoch)
	return &Client{
		minRecoveryEpoch: minRecoveryEpoch,

		endpoints:     slices.Clone(config.Endpoints),
		token:         config.Token,
		timeout:       cmp.Or(config.Timeout, DefaultTimeout),
		orderSource:   rand.Text(),
		caCertificate: slices.Clone(config.CACertificate),
		transport: &http.Transport{
			TLSClientConfig: &tls.Config{
				RootCAs: roots, MinVersion: tls.VersionTLS13,
				VerifyConnection: newNodeVerifier(config.MinNodeID, minRecoveryEpoch),
			},
			DialContext:         (&net.Dialer{Timeout: DefaultTimeout}).DialContext,
			TLSHandshakeTimeout: DefaultTimeout,
			// Without a limit, every request that waited for a restarting node starts its own TLS handshake.
			MaxConnsPerHost: 4,
			// With HTTP/2, cancelling a hedged attempt leaves its connection open.
			ForceAttemptHTTP2: true,
			HTTP2:             &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 5 * time.Second},
		},
	}, nil
}

// Connect opens a connection to every endpoint, so that a later failover needs no TLS handshake.
// It is optional. The error lists the endpoints that failed, and the Client remains usable.
func (c *Client) Connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	failures := make([]error, len(c.endpoints))
	var group sync.WaitGroup
	for index := range c.endpoints {
		group.Go(func() {
			result := c.sendAttempt(ctx, index, request{method: http.MethodGet, path: "/v1/cluster"})
			if result.failure != nil {
				failures[index] = result.failure
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

type (
	idempotencyContextKey struct{}
	fingerprintContextKey struct{}
)

// contextKey is an idempotency key in a context. isUnused is set until a new key is first sent.
type contextKey struct {
	text     string
	isUnused atomic.Bool
}

// WithIdempotencyKey returns a context under which a change uses key instead of a random one.
// Repeating a change under the same key resolves an unknown outcome. Use each key for one change only.
// An earlier call with key may still be saved, so only a final refusal has OutcomeRefused.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, idempotencyContextKey{}, &contextKey{text: key})
}

// WithNewIdempotencyKey is WithIdempotencyKey with a random key, which it also returns. The first call under the
// context has no earlier call, so its refusal need not be final.
func WithNewIdempotencyKey(ctx context.Context) (context.Context, string) {
	key := &contextKey{text: rand.Text()}
	key.isUnused.Store(true)
	return context.WithValue(ctx, idempotencyContextKey{}, key), key.text
}

// WithFingerprint returns a context for a change whose body is derived from the present time or state. A repetition
// under the same idempotency key returns the first result if it has the same inputs, although its body differs.
// inputs must include everything else that determines the body.
func WithFingerprint(ctx context.Context, inputs []byte) context.Context {
	return context.WithValue(ctx, fingerprintContextKey{}, fmt.Sprintf("%x", sha256.Sum256(inputs)))
}

// parameters are query parameters. Zero values are omitted.
type parameters map[string]any

func getResource[Body any](ctx context.Context, c *Client, path string, query parameters) (Body, error) {
	return callOperation[Body](ctx, c, newGetRequest(path, query))
}

func newGetRequest(path string, query parameters) request {
	values := url.Values{}
	for name, value := range query {
		if reflect.ValueOf(value).IsZero() {
			continue
		}
		if timestamp, ok := value.(time.Time); ok {
			value = timestamp.Format(time.RFC3339Nano)
		}
		values.Set(name, fmt.Sprint(reflect.Indirect(reflect.ValueOf(value))))
	}
	if len(values) > 0 {
		path += "?" + values.Encode()
	}
	return request{method: http.MethodGet, path: path}
}

func (c *Client) submitChange(ctx context.Context, method, path string, body any) (Change, error) {
	change := request{method: method, path: path, idempotencyKey: rand.Text()}
	if key, ok := ctx.Value(idempotencyContextKey{}).(*contextKey); ok && key.text != "" {
		change.idempotencyKey, change.mayBeRepetition = key.text, !key.isUnused.Swap(false)
	}
	change.fingerprint, _ = ctx.Value(fingerprintContextKey{}).(string)
	if body != nil {
		var err error
		change.body, err = json.Marshal(body)
		if err != nil {
			return Change{}, &Error{Code: CodeInvalid, Reason: err.Error(), Outcome: OutcomeRefused, Final: true}
		}
	}
	return callOperation[Change](ctx, c, change)
}

func callOperation[Body any](ctx context.Context, c *Client, r request) (Body, error) {
	var body Body
	data, failure := c.sendWithRetries(ctx, r)
	if failure != nil {
		return body, failure
	}
	if err := jsonv2.Unmarshal(data, &body); err != nil {
		return body, &Error{
			Code:    CodeInternal,
			Reason:  fmt.Sprintf("decode response to %s: %v", r.path, err),
			Outcome: OutcomeUnknown,
		}
	}
	return body, nil
}
