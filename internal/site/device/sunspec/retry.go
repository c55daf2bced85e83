package sunspec

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/simonvetter/modbus"
)

const (
	// retryInterval is the pause before a request is repeated.
	retryInterval = 25 * time.Millisecond
	// maxRetryDuration is the margin between the period of commands and their timer.
	maxRetryDuration = time.Second
	// maxReadBackDelay is the time that SunSpec gives a device to show a write, plus that of the read.
	maxReadBackDelay = time.Second + 100*time.Millisecond
	// readBackPause is the time after a write that was never shown in which no other write of its model is awaited. A
	// device that retains nothing would otherwise take half of the controller's time.
	readBackPause = 10 * time.Second
)

func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// asksForRetry reports whether the device is busy.
func asksForRetry(err error) bool {
	return isAnyError(err, modbus.ErrServerDeviceBusy, modbus.ErrAcknowledge)
}

// isAmbiguousException reports whether err is an exception that may be either transient or permanent.
func isAmbiguousException(err error) bool {
	return isAnyError(err, modbus.ErrServerDeviceFailure, modbus.ErrMemoryParityError,
		modbus.ErrGWPathUnavailable, modbus.ErrGWTargetFailedToRespond)
}

// isTransient reports whether the request that failed with err may succeed on a new connection.
func isTransient(err error) bool {
	return asksForRetry(err) || isAmbiguousException(err) ||
		isAnyError(err, modbus.ErrRequestTimedOut, io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE)
}

// retryRequest repeats request for up to maxDuration while the device asks for that. It repeats it once after an
// ambiguous exception.
func retryRequest(maxDuration time.Duration, request func() error) error {
	deadline := time.Now().Add(maxDuration - retryInterval)
	for attemptCount := 1; ; attemptCount++ {
		err := request()
		if !asksForRetry(err) && (!isAmbiguousException(err) || attemptCount > 1) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(retryInterval)
	}
}

// readBack reads model id until check accepts it, for at most maxDelay. check receives the time since the first read.
// The block is nil only if a read has failed.
func (c *connection) readBack(
	id uint16, maxDelay time.Duration, check func(actual block, elapsed time.Duration) error,
) (block, error) {
	for start := time.Now(); ; time.Sleep(retryInterval) {
		isLast := time.Since(start) >= maxDelay
		actual, err := c.readRegisters(id, maxBlockSize)
		if err != nil {
			return nil, err
		}
		if err := check(actual, time.Since(start)); err == nil || isLast {
			return actual, err
		}
	}
}

// verifyWrite is readBack for values that the device must retain.
func (c *connection) verifyWrite(id uint16, check func(actual block, elapsed time.Duration) error) (block, error) {
	maxDelay := maxReadBackDelay
	if time.Since(c.unverifiedAt[id]) < readBackPause {
		maxDelay = 0
	}
	actual, err := c.readBack(id, maxDelay, check)
	if err != nil && maxDelay > 0 {
		c.unverifiedAt[id] = time.Now()
	}
	return actual, err
}
