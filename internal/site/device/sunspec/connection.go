package sunspec

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	requestTimeout = 500 * time.Millisecond
	// maxGatewayTimeout is the longest time for which a gateway's wait for a silent unit may delay other requests.
	maxGatewayTimeout = 5 * time.Second
	// maxModelCount ends the discovery of a model chain that has no end marker.
	maxModelCount = 100
)

// connection is one unit on a Modbus TCP connection. An unanswered write or a second unanswered read closes it, so
// that no write is queued behind that request.
type connection struct {
	client *modbus.ModbusClient
	unitID uint8
	// chain lists the unit's models in order, and models holds the first instance of each.
	chain  []chainEntry
	models map[uint16]registerRange
	// chainEnd is the address after the last model of chain.
	chainEnd uint16
	isClosed bool
	// sharesSocket is true if client belongs to another connection, which alone may close its socket.
	sharesSocket bool
	// busyUntil is set from a timeout of another unit on this socket until the next answer.
	busyUntil time.Time
	// unverifiedAt holds, by model, the end of the newest wait for a write that the device never showed.
	unverifiedAt map[uint16]time.Time
}

type chainEntry struct {
	id uint16
	registerRange
}

type registerRange struct{ address, count uint16 }

// newDiscardLogger keeps the Modbus library from printing to standard output.
func newDiscardLogger() *log.Logger { return log.New(io.Discard, "", 0) }

// openConnection connects, discovers the models and lets checkDevice accept the device.
func openConnection(endpoint siteconfig.Endpoint, checkDevice func(*connection) error) (*connection, error) {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{
		URL: "tcp://" + endpoint.Address, Timeout: requestTimeout, Logger: newDiscardLogger(),
	})
	if err != nil {
		return nil, err
	}
	if err := client.Open(); err != nil {
		return nil, err
	}
	c := &connection{
		client:       client,
		unitID:       endpoint.UnitID,
		models:       map[uint16]registerRange{},
		unverifiedAt: map[uint16]time.Time{},
	}
	err = c.discoverModels()
	if err == nil {
		err = checkDevice(c)
	}
	if err != nil {
		c.closeSocket()
		return nil, err
	}
	return c, nil
}

// openSharedConnection discovers the models of unitID over the socket of c.
func (c *connection) openSharedConnection(unitID uint8) (*connection, error) {
	shared := &connection{client: c.client, unitID: unitID, models: map[uint16]registerRange{}, sharesSocket: true}
	return shared, shared.discoverModels()
}

func (c *connection) readRange(address, count uint16) ([]uint16, error) {
	if err := c.client.SetUnitId(c.unitID); err != nil {
		return nil, err
	}
	// A lost answer interrupts the battery only at the inverter, and each timeout of another unit delays a command.
	for mayRepeat := !c.sharesSocket; ; mayRepeat = false {
		var registers []uint16
		// The library skips the late answers to earlier requests. Every write follows an answered read.
		err := retryRequest(maxRetryDuration, func() (err error) {
			registers, err = c.client.ReadRegisters(address, count, modbus.HOLDING_REGISTER)
			return err
		})
		if !errors.Is(err, modbus.ErrRequestTimedOut) || !c.isBusy() && !mayRepeat {
			c.busyUntil = time.Time{}
			return registers, err
		}
	}
}

func (c *connection) isBusy() bool { return time.Now().Before(c.busyUntil) }

// isException reports whether the device answered a request with a refusal.
func isException(err error) bool {
	return isAnyError(err, modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue,
		modbus.ErrServerDeviceFailure)
}

func (c *connection) closeUnlessAnswered(err error) {
	if !isException(err) {
		c.closeSocket()
	}
}

func (c *connection) closeSocket() {
	c.isClosed = true
	if !c.sharesSocket {
		_ = c.client.Close()
	}
}

func (c *connection) findMarker() (uint16, error) {
	failures := []error{errors.New(`no marker "SunS" at register 40000, 0 or 50000`)}
	for _, address := range []uint16{defaultBaseAddress, 0, 50000} {
		marker, err := c.readRange(address, headerSize)
		if slices.Equal(marker, []uint16{markerHigh, markerLow}) {
			return address, nil
		}
		failures = append(failures, err)
		if c.sharesSocket && errors.Is(err, modbus.ErrRequestTimedOut) {
			break // Each timeout delays the next command.
		}
	}
	return 0, errors.Join(slices.Compact(failures)...)
}

// discoverModels records the chain of models. Some devices have no end marker: their chain ends at a
// model ID of zero, or with their last register.
func (c *connection) discoverModels() error {
	address, err := c.findMarker()
	if err != nil {
		return err
	}
	c.chainEnd = address + headerSize
	return c.extendChain()
}

// extendChain records the models from chainEnd on.
func (c *connection) extendChain() error {
	for len(c.chain) < maxModelCount {
		address := c.chainEnd
		header, err := c.readRange(address, headerSize)
		if isException(err) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read the model header at register %d: %w", address, err)
		}
		id, length := header[0], header[1]
		if id == modelEnd || id == 0 {
			return nil
		}
		if int(address)+headerSize+int(length) > math.MaxUint16 {
			return fmt.Errorf(
				"model %d at register %d has length %d, which exceeds the address space",
				id,
				address,
				length,
			)
		}
		c.chain = append(c.chain, chainEntry{id, registerRange{address, headerSize + length}})
		if !c.hasModel(id) {
			c.models[id] = registerRange{address, headerSize + length}
		}
		c.chainEnd += headerSize + length
	}
	return fmt.Errorf("no end marker within %d models", maxModelCount)
}

func (c *connection) hasModel(id uint16) bool { return c.models[id].count > 0 }

// readRegisters reads up to count registers of the first instance of a model.
func (c *connection) readRegisters(id, count uint16) (block, error) {
	if !c.hasModel(id) {
		return nil, fmt.Errorf("device has no model %d", id)
	}
	return c.readEntry(chainEntry{id, c.models[id]}, count)
}

// readEntry reads up to count registers of a model. The first request holds each value with its scale factor.
func (c *connection) readEntry(entry chainEntry, count uint16) (block, error) {
	var registers block
	id, count := entry.id, min(count, entry.count)
	for offset := uint16(0); offset < count; offset += maxBlockSize {
		part, err := c.readRange(entry.address+offset, min(count-offset, maxBlockSize))
		registers = append(registers, part...)
		if err == nil && registers[0] != id {
			err = fmt.Errorf("model ID has changed to %d", registers[0])
		}
		if err != nil {
			c.closeUnlessAnswered(err)
			return nil, fmt.Errorf("read model %d: %w", id, err)
		}
	}
	return registers, nil
}

// readBlocks stores one request's registers of each model in blocks. Only modelBattery may be absent.
func (c *connection) readBlocks(blocks modelBlocks, ids ...uint16) error {
	for _, id := range ids {
		if id == modelBattery && !c.hasModel(id) {
			delete(blocks, id)
			continue
		}
		registers, err := c.readRegisters(id, maxBlockSize)
		if err != nil {
			c.closeSocket() // The next discovery finds a model that has moved.
			return err
		}
		blocks[id] = registers
	}
	return nil
}

// pointRange is the registers of consecutive points.
type pointRange struct{ first, last point }

// writePoints writes each range of source in one request. No request is repeated later than requestTimeout from now,
// because a timer in source was computed for that.
func (c *connection) writePoints(source block, ranges ...pointRange) error {
	id, deadline := source[0], time.Now().Add(requestTimeout)
	if err := c.client.SetUnitId(c.unitID); err != nil {
		return err
	}
	for _, points := range ranges {
		values := source[points.first.offset : points.last.offset+points.last.size]
		err := retryRequest(time.Until(deadline), func() error {
			err := c.client.WriteRegisters(c.models[id].address+points.first.offset, values)
			if errors.Is(err, modbus.ErrAcknowledge) {
				return nil // The device is still executing the write, which the read-back awaits.
			}
			return err
		})
		if err != nil {
			c.closeUnlessAnswered(err)
			return fmt.Errorf("write model %d from %s: %w", id, points.first.name, err)
		}
	}
	return nil
}
