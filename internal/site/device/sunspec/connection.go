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
	// maxModelCount ends the discovery of a model chain that has no end marker.
	maxModelCount = 100
)

// connection is one Modbus TCP connection. The first failed request closes it, so that no write is
// queued behind a request that the device has not answered.
type connection struct {
	client   *modbus.ModbusClient
	models   map[uint16]registerRange
	isClosed bool
}

type registerRange struct{ address, count uint16 }

// newDiscardLogger keeps the Modbus library from printing to standard output.
func newDiscardLogger() *log.Logger { return log.New(io.Discard, "", 0) }

// openConnection connects, discovers the models and reads the ratings.
func openConnection(settings siteconfig.SunSpec) (*connection, ratings, error) {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + settings.Address, Timeout: requestTimeout, Logger: newDiscardLogger()})
	if err != nil {
		return nil, ratings{}, err
	}
	if err := errors.Join(client.SetUnitId(settings.UnitID), client.Open()); err != nil {
		return nil, ratings{}, err
	}
	c := &connection{client: client, models: map[uint16]registerRange{}}
	var found ratings
	if err = c.discoverModels(); err == nil {
		found, err = c.readRatings()
	}
	if err != nil {
		c.closeSocket()
		return nil, ratings{}, err
	}
	return c, found, nil
}

func (c *connection) closeSocket() {
	c.isClosed = true
	_ = c.client.Close()
}

func (c *connection) findMarker() (uint16, error) {
	failures := []error{errors.New(`no marker "SunS" at register 40000, 0 or 50000`)}
	for _, address := range []uint16{defaultBaseAddress, 0, 50000} {
		marker, err := c.client.ReadRegisters(address, headerSize, modbus.HOLDING_REGISTER)
		if slices.Equal(marker, []uint16{markerHigh, markerLow}) {
			return address, nil
		}
		failures = append(failures, err)
	}
	return 0, errors.Join(slices.Compact(failures)...)
}

// discoverModels records the first instance of each model.
func (c *connection) discoverModels() error {
	address, err := c.findMarker()
	if err != nil {
		return err
	}
	address += headerSize
	for range maxModelCount {
		header, err := c.client.ReadRegisters(address, headerSize, modbus.HOLDING_REGISTER)
		if err != nil {
			return fmt.Errorf("read the model header at register %d: %w", address, err)
		}
		id, length := header[0], header[1]
		if id == modelEnd {
			return nil
		}
		if int(address)+headerSize+int(length) > math.MaxUint16 {
			return fmt.Errorf("model %d at register %d has length %d, which exceeds the address space", id, address, length)
		}
		if !c.hasModel(id) {
			c.models[id] = registerRange{address, min(headerSize+length, maxBlockSize)}
		}
		address += headerSize + length
	}
	return fmt.Errorf("no end marker within %d models", maxModelCount)
}

func (c *connection) hasModel(id uint16) bool { return c.models[id].count > 0 }

// readBlock reads a model's values and their scale factors in one request.
func (c *connection) readBlock(id uint16) (block, error) {
	if !c.hasModel(id) {
		return nil, fmt.Errorf("device has no model %d", id)
	}
	registers, err := c.client.ReadRegisters(c.models[id].address, c.models[id].count, modbus.HOLDING_REGISTER)
	if err == nil && registers[0] != id {
		err = fmt.Errorf("model ID has changed to %d", registers[0])
	}
	if err != nil {
		c.closeSocket()
		return nil, fmt.Errorf("read model %d: %w", id, err)
	}
	return registers, nil
}

// writePoints writes the points of source from first to last in one request, and reads the model back.
func (c *connection) writePoints(source block, first, last point) (block, error) {
	id := source[0]
	if err := c.client.WriteRegisters(c.models[id].address+first.offset, source[first.offset:last.offset+last.size]); err != nil {
		c.closeSocket()
		return nil, fmt.Errorf("write model %d from %s: %w", id, first.name, err)
	}
	return c.readBlock(id)
}
