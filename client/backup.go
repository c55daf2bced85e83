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

// backupReadTimeout is the longest wait for the next bytes of a backup.
const backupReadTimeout = time.Minute

// WriteBackup streams a backup of everything saved before the call. Only ctx limits its total duration.
// After an error, discard what was written.
func (c *Client) WriteBackup(ctx context.Context, destination io.Writer) error {
	var failures []error
	for _, endpoint := range c.endpoints {
		response, err := c.sendHTTPRequest(
			ctx,
			c.newBackupTransport(),
			endpoint,
			request{method: http.MethodPost, path: "/v1/cluster/backup"},
		)
		if err == nil && response.StatusCode == http.StatusOK {
			_, err = io.Copy(destination, response.Body)
			return errors.Join(err, response.Body.Close())
		}
		if err == nil {
			body, readErr := io.ReadAll(response.Body)
			err = errors.Join(ParseError(response.StatusCode, body), readErr, response.Body.Close())
		}
		failures = append(failures, fmt.Errorf("endpoint %s: %w", endpoint, err))
	}
	return errors.Join(failures...)
}

// newBackupTransport returns a transport for HTTP/1.1, which sends a large body at over twice the rate of HTTP/2.
func (c *Client) newBackupTransport() *http.Transport {
	transport := c.transport.Clone()
	transport.Protocols = new(http.Protocols)
	transport.TLSClientConfig.NextProtos, transport.DisableKeepAlives = nil, true
	transport.Protocols.SetHTTP1(true)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := c.transport.DialContext(ctx, network, address)
		return readTimeoutConn{connection}, err
	}
	return transport
}

// readTimeoutConn applies backupReadTimeout to each read, because HTTP/1.1 has no ping that detects a paused node.
type readTimeoutConn struct{ net.Conn }

func (c readTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(backupReadTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}
