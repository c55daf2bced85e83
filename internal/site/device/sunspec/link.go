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

// link keeps a connection to one device. An operation ends at its first failed request, and reconnection runs in the
// background until ctx ends.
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

func (l *link) useConnection(operation func() error) error {
	if l.connection == nil {
		select {
		case l.connection = <-l.reconnected:
		default:
			return ErrDisconnected
		}
	}
	err := operation()
	if isDropped(err) { // The device is up, so a new connection saves the running command.
		if opened, openErr := openConnection(l.endpoint, l.checkDevice); openErr == nil {
			l.connection = opened
			err = operation()
		}
	}
	if err != nil {
		l.failureLog.Do(func() { l.logger.Error("device operation failed", "error", err) })
	}
	if l.connection.isClosed {
		l.connection = nil
		go l.restoreConnection()
	}
	return err
}

func (l *link) restoreConnection() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		select {
		case <-time.After(reconnectInterval):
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
