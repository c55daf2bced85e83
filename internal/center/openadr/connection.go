package openadr

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/identity/auth"
)

const (
	requestTimeout  = 10 * time.Second
	maxResponseSize = 4 << 20
	pageSize        = 50
	maxObjectCount  = 100_000
)

// statusError is an HTTP status outside 2xx. It omits the response body, which may quote a credential.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// connection sends authenticated requests to one server.
type connection struct {
	settings openadrstate.Settings
	loadKey  func() (auth.SecretKey, error)
	// secret is empty until the first token request.
	secret     string
	httpClient *http.Client
	token      *oauth2.Token
}

func newConnection(settings openadrstate.Settings, loadKey func() (auth.SecretKey, error)) *connection {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if settings.CACertificate != "" {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM([]byte(settings.CACertificate))
	}
	return &connection{settings: settings, loadKey: loadKey, httpClient: &http.Client{
		Transport: &http.Transport{TLSClientConfig: config, IdleConnTimeout: time.Minute}, Timeout: requestTimeout,
		// A redirect could send the secret to another host, or without TLS.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// openSecret returns the client secret. Settings that cluster version 2 saved hold it as plain text.
func (c *connection) openSecret() (string, error) {
	if c.settings.EncryptedSecret == nil {
		return c.settings.ClientSecret, nil
	}
	key, err := c.loadKey()
	if err != nil {
		return "", err
	}
	secret, err := key.Decrypt(c.settings.EncryptedSecret)
	if err != nil {
		return "", errors.New("the client secret was encrypted with another secret.key; run `zephra openadr set` again")
	}
	return secret, nil
}

func (c *connection) describeFailure(failure error) string {
	cause := failure.Error()
	if c.secret != "" {
		cause = strings.ReplaceAll(cause, c.secret, "(secret)")
	}
	return fmt.Sprintf("the OpenADR poll failed: %.500s", cause)
}

func (c *connection) renewToken(ctx context.Context) (err error) {
	c.token = nil
	c.secret, err = c.openSecret()
	if err != nil {
		return err
	}
	var server struct{ TokenURL string }
	err = c.sendOnce(ctx, http.MethodGet, "/auth/server", nil, &server)
	if err != nil {
		return err
	}
	if !strings.HasPrefix(server.TokenURL, "https://") {
		return errors.New("the tokenURL of /auth/server is not an https URL")
	}
	config := clientcredentials.Config{
		ClientID: c.settings.ClientID, ClientSecret: c.secret,
		TokenURL: server.TokenURL, AuthStyle: oauth2.AuthStyleInParams,
	}
	c.token, err = config.Token(context.WithValue(ctx, oauth2.HTTPClient, c.httpClient))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return fmt.Errorf("the token request was refused with HTTP status %d", refusal.Response.StatusCode)
	}
	return err
}

// sendRequest renews the token once after status 401 or 403, because servers use either for an invalid token.
func (c *connection) sendRequest(ctx context.Context, method, path string, body []byte, result any) error {
	if c.token.Valid() {
		err := c.sendOnce(ctx, method, path, body, result)
		if !errors.Is(err, statusError(http.StatusUnauthorized)) && !errors.Is(err, statusError(http.StatusForbidden)) {
			return err
		}
	}
	if err := c.renewToken(ctx); err != nil {
		// The cause is not wrapped: its status 404 does not mean that the object at path was deleted.
		return errors.New("authenticate: " + err.Error())
	}
	return c.sendOnce(ctx, method, path, body, result)
}

func (c *connection) sendOnce(ctx context.Context, method, path string, body []byte, result any) error {
	address := strings.TrimSuffix(c.settings.URL, "/") + path
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.token != nil {
		c.token.SetAuthHeader(request)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	err = statusError(response.StatusCode)
	if response.StatusCode < http.StatusMultipleChoices {
		err = json.NewDecoder(io.LimitReader(response.Body, maxResponseSize)).Decode(result)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	return nil
}

// visitObjects calls visit for each object of a collection, until a page fails.
func visitObjects[Object any](
	ctx context.Context, c *connection, path string, query url.Values, visit func(Object),
) error {
	query.Set("limit", strconv.Itoa(pageSize))
	for objectCount := 0; objectCount < maxObjectCount; {
		query.Set("skip", strconv.Itoa(objectCount))
		var page []Object
		if err := c.sendRequest(ctx, http.MethodGet, path+"?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		for _, object := range page {
			visit(object)
		}
		if len(page) < pageSize {
			return nil
		}
		objectCount += len(page)
	}
	return fmt.Errorf("%s lists %d objects or more", path, maxObjectCount)
}
