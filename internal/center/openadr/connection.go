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
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/identity/auth"
)

const (
	requestTimeout = 10 * time.Second
	maxObjectSize  = 4 << 20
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
	// unlistedSince holds, by ID, the first of the consecutive polls whose list lacked an ended event.
	unlistedSince map[string]fleet.UnixMilli
	// isRecovered is set if a recovery may have lost events.
	isRecovered bool
	// savesFormerLimits is the result of fleet.State.SavesFormerLimits.
	savesFormerLimits bool
	// programResponses is nil unless a request for the program is pending. programFailure is that of the last one.
	programResponses <-chan programResponse
	programFailure   error
	scan             endedEventScan
	// confirmationCount selects the event that confirmEndedEvent requests.
	confirmationCount int
	refusedLimits     [2]refusedLimit
	// reportDeliveries holds the pending requests for reports, by event ID. A poll waits for them until reportDeadline.
	reportDeliveries map[string]*reportDelivery
	// reportFailures holds the error of each event's last completed delivery.
	reportFailures map[string]error
	reportDeadline time.Time
}

func newConnection(settings openadrstate.Settings, loadKey func() (auth.SecretKey, error)) *connection {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if settings.CACertificate != "" {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM([]byte(settings.CACertificate))
	}
	httpClient := &http.Client{
		Transport: &http.Transport{TLSClientConfig: config, IdleConnTimeout: time.Minute}, Timeout: requestTimeout,
		// A redirect could send the secret to another host, or without TLS.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &connection{
		settings: settings, loadKey: loadKey, httpClient: httpClient,
		reportDeliveries: map[string]*reportDelivery{}, reportFailures: map[string]error{},
	}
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
	cause := strings.ReplaceAll(failure.Error(), "\n", "; ")
	if c.secret != "" {
		// A short secret can occur in the server's address, where a replacement would disclose it.
		host, _, _ := strings.Cut(strings.TrimPrefix(c.settings.URL, "https://"), "/")
		cause = strings.NewReplacer(host, host, c.secret, "(secret)").Replace(cause)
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
	err = c.sendOnce(ctx, http.MethodGet, "/auth/server", nil, decodeInto(&server))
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

// bodyDecoder reads the body of a successful response.
type bodyDecoder func(io.Reader) error

func decodeInto(result any) bodyDecoder {
	return func(body io.Reader) error { return json.NewDecoder(io.LimitReader(body, maxObjectSize)).Decode(result) }
}

// sendRequest renews the token once after status 401 or 403, because servers use either for an invalid token.
func (c *connection) sendRequest(ctx context.Context, method, path string, body []byte, decode bodyDecoder) error {
	if c.token.Valid() {
		err := c.sendOnce(ctx, method, path, body, decode)
		if !errors.Is(err, statusError(http.StatusUnauthorized)) && !errors.Is(err, statusError(http.StatusForbidden)) {
			return err
		}
	}
	if err := c.renewToken(ctx); err != nil {
		// The cause is not wrapped: its status 404 does not mean that the object at path was deleted.
		return errors.New("authenticate: " + err.Error())
	}
	return c.sendOnce(ctx, method, path, body, decode)
}

func (c *connection) sendOnce(ctx context.Context, method, path string, body []byte, decode bodyDecoder) error {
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
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return fmt.Errorf("no connection to the server at %s: %w", request.URL.Host, failure.Err)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	err = statusError(response.StatusCode)
	if response.StatusCode < http.StatusMultipleChoices {
		err = decode(response.Body)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	return nil
}
