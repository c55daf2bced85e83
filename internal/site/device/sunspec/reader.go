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

var errRetryPending = errors.New("unit failed recently")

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
		if err != nil && r.ownsLink {
			owner.closeSocket()
		} else if errors.Is(err, modbus.ErrRequestTimedOut) {
			owner.busyUntil = time.Now().Add(maxGatewayTimeout)
		}
		return nil
	})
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

func (r *powerReader) readUnit(owner *connection) (power units.Watts, err error) {
	if r.unit == nil || r.unit.client != owner.client {
		r.unit, err = owner.openSharedConnection(r.unitID)
		if err != nil {
			return 0, err
		}
		r.model, err = r.selectModel(r.unit)
		if err != nil {
			return 0, err
		}
	}
	// The owner of a link waits for a gateway that another unit has blocked.
	r.unit.busyUntil, owner.busyUntil = owner.busyUntil, time.Time{}
	return allSources.findSource(r.model.id).readPower(r.unit, r.model)
}
