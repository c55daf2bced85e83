package sunspec

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	reconnectInterval  = 500 * time.Millisecond
	failureLogInterval = time.Minute
)

// ErrDisconnected is the immediate result of each call while the Driver reconnects.
var ErrDisconnected = errors.New("device is disconnected")

// link keeps a connection to one device. Reconnection runs in the background until ctx ends.
type link struct {
	ctx        context.Context
	endpoint   siteconfig.Endpoint
	logger     *slog.Logger
	failureLog rate.Sometimes
	// checkDevice accepts or refuses each new connection. It may run in the background.
	checkDevice func(*connection) error

	// connection is nil from a failed request until reconnected delivers the next one.
	connection  *connection
	reconnected chan *connection
}

func newLink(
	ctx context.Context, endpoint siteconfig.Endpoint, logger *slog.Logger, checkDevice func(*connection) error,
) *link {
	return &link{
		ctx: ctx, endpoint: endpoint, logger: logger.With("address", endpoint.Address, "unit_id", endpoint.UnitID),
		failureLog: rate.Sometimes{Interval: failureLogInterval}, checkDevice: checkDevice,
		reconnected: make(chan *connection),
	}
}

// useConnection repeats operation on new connections for up to maxRetryDuration after a transient error, so that the
// running command is renewed before its timer expires.
func (l *link) useConnection(operation func() error) error {
	if l.connection == nil {
		select {
		case l.connection = <-l.reconnected:
		default:
			return ErrDisconnected
		}
	}
	deadline := time.Now().Add(maxRetryDuration)
	for delay := retryInterval; ; delay *= 2 {
		err := operation()
		if !l.connection.isClosed {
			return l.logFailure(err)
		}
		l.connection = nil
		if !isTransient(err) || time.Until(deadline) < delay {
			go l.restoreConnection(reconnectInterval)
			return l.logFailure(err)
		}
		go l.restoreConnection(delay)
		select {
		case l.connection = <-l.reconnected:
		case <-time.After(time.Until(deadline)):
			return l.logFailure(err)
		}
	}
}

func (l *link) logFailure(err error) error {
	if err != nil {
		l.failureLog.Do(func() { l.logger.Error("device operation failed", "error", err) })
	}
	return err
}

// restoreConnection makes its first attempt after delay, which then doubles up to reconnectInterval.
func (l *link) restoreConnection(delay time.Duration) {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for ; ; delay = min(2*delay, reconnectInterval) {
		select {
		case <-time.After(delay):
		case <-l.ctx.Done():
			return
		}
		opened, err := openConnection(l.endpoint, l.checkDevice)
		if err != nil {
			failureLog.Do(func() { l.logger.Error("device reconnection failed", "error", err) })
			continue
		}
		select {
		case l.reconnected <- opened:
		case <-l.ctx.Done():
			opened.closeSocket()
		}
		return
	}
}

func (l *link) closeConnection() {
	if l.connection != nil {
		l.connection.closeSocket()
	}
}
