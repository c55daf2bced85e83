package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// downloadReadTimeout is the longest wait for the next bytes of a download.
	downloadReadTimeout = time.Minute
	// downloadRetryDelay is the pause after every endpoint has refused a download.
	downloadRetryDelay = 250 * time.Millisecond
)

// WriteBackup streams a backup of everything saved before the call. Only ctx limits its total duration.
// It waits up to Config.Timeout for a voter to catch up. After an error, discard what was written.
func (c *Client) WriteBackup(ctx context.Context, destination io.Writer) error {
	return c.downloadBody(ctx, request{method: http.MethodPost, path: "/v1/cluster/backup"}, destination)
}

// downloadBody copies a large response to destination. Unlike other requests, it goes to one node at a time.
func (c *Client) downloadBody(ctx context.Context, download request, destination io.Writer) error {
	for deadline := time.Now().Add(c.timeout); ; {
		isRetryable, err := c.requestDownload(ctx, download, destination)
		if !isRetryable || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(downloadRetryDelay):
		}
	}
}

// requestDownload tries each endpoint once. isRetryable means that nothing was written, and one answered CodeNoQuorum.
func (c *Client) requestDownload(
	ctx context.Context,
	download request,
	destination io.Writer,
) (isRetryable bool, _ error) {
	var failures []error
	for _, endpoint := range c.endpoints {
		response, err := c.sendHTTPRequest(ctx, c.newDownloadTransport(downloadReadTimeout), endpoint, download)
		if err == nil && response.StatusCode == http.StatusOK {
			_, err = io.Copy(destination, response.Body)
			return false, errors.Join(err, response.Body.Close())
		}
		if err == nil {
			body, readErr := io.ReadAll(response.Body)
			failure := ParseError(response.StatusCode, body)
			isRetryable = isRetryable || failure.Code == CodeNoQuorum
			err = errors.Join(failure, readErr, response.Body.Close())
			if failure.Final {
				return false, err
			}
		}
		failures = append(failures, fmt.Errorf("endpoint %s: %w", endpoint, err))
	}
	return isRetryable, errors.Join(failures...)
}

// newDownloadTransport returns a transport for HTTP/1.1, which sends a large body at over twice the rate of HTTP/2.
func (c *Client) newDownloadTransport(readTimeout time.Duration) *http.Transport {
	transport := c.transport.Clone()
	transport.Protocols = new(http.Protocols)
	transport.TLSClientConfig.NextProtos, transport.DisableKeepAlives = nil, true
	transport.Protocols.SetHTTP1(true)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := c.transport.DialContext(ctx, network, address)
		return readTimeoutConn{connection, readTimeout}, err
	}
	return transport
}

// readTimeoutConn applies timeout to each read, because HTTP/1.1 has no ping that detects a paused node.
type readTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c readTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}
