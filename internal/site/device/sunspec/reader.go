package sunspec

import (
	"errors"
	"log/slog"
	"time"

	"github.com/simonvetter/modbus"
	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// retryDelayFactor is the ratio of the delay before a retry to the duration of the failed attempt. It bounds the part
// of the controller's time that a silent unit takes.
const retryDelayFactor = 20

// optionalRetryDelay replaces that delay for a silent optional unit that can block the inverter's gateway.
const optionalRetryDelay = 5 * time.Minute

var (
	errRetryPending = errors.New("unit failed recently")
	// errGatewayBusy is no failure of the unit: its gateway may still be waiting for another one.
	errGatewayBusy = errors.New("gateway is busy")
)

// modelSelector chooses the model that a powerReader reads.
type modelSelector func(*connection) (chainEntry, error)

// powerReader reads the power of one unit. Its failures leave a link open that belongs to another device.
type powerReader struct {
	link     *link
	ownsLink bool
	// isOptional is true if the power is only displayed.
	isOptional  bool
	unitID      uint8
	selectModel modelSelector
	logger      *slog.Logger
	failureLog  rate.Sometimes

	// unit is nil after a failure, so that the next discovery finds a model that has appeared or moved.
	unit    *connection
	model   chainEntry
	retryAt time.Time
	// hasFailed describes the newest attempt.
	hasFailed bool
}

func newPowerReader(endpoint siteconfig.Endpoint, logger *slog.Logger, selectModel modelSelector) *powerReader {
	return &powerReader{
		unitID: endpoint.UnitID, selectModel: selectModel, failureLog: rate.Sometimes{Interval: failureLogInterval},
		logger: logger.With("address", endpoint.Address, "unit_id", endpoint.UnitID),
	}
}

func (r *powerReader) readPower() (power units.Watts, err error) {
	start := time.Now()
	if start.Before(r.retryAt) || r.link.connection != nil && r.link.connection.isBusy() && !r.ownsLink {
		return 0, errRetryPending
	}
	linkErr := r.link.useConnection(func() error {
		owner := r.link.connection
		power, err = r.readUnit(owner)
		switch isTimeout := errors.Is(err, modbus.ErrRequestTimedOut); {
		case err == nil:
			owner.busyUntil = time.Time{}
		case isTimeout && owner.isBusy():
			err = errGatewayBusy
		case r.ownsLink:
			owner.closeSocket()
		case isTimeout:
			owner.busyUntil = time.Now().Add(maxGatewayTimeout)
		}
		return nil
	})
	if errors.Is(err, errGatewayBusy) {
		return 0, err
	}
	r.hasFailed = err != nil
	if err != nil {
		r.failureLog.Do(func() { r.logger.Error("device operation failed", "error", err) })
		r.unit, r.retryAt = nil, time.Now().Add(retryDelayFactor*min(time.Since(start), requestTimeout))
		if r.isOptional && !r.ownsLink && errors.Is(err, modbus.ErrRequestTimedOut) {
			r.retryAt = time.Now().Add(optionalRetryDelay)
		}
	}
	return power, errors.Join(linkErr, err)
}

func (r *powerReader) readUnit(owner *connection) (units.Watts, error) {
	if r.unit == nil || r.unit.client != owner.client {
		unit, err := owner.openSharedConnection(r.unitID)
		if err != nil {
			return 0, err
		}
		r.model, err = r.selectModel(unit)
		if err != nil {
			return 0, err
		}
		r.unit = unit
	}
	return allSources.findSource(r.model.id).readPower(r.unit, r.model)
}
