package relay

import (
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

// Controller commands a relay over the streams given to Serve. It is safe for concurrent use.
type Controller struct {
	// Address is the relay's SOCKS5 listen address.
	Address string

	lastID atomic.Uint64
	// mutex pairs each command on encoder with its reply on decoder.
	mutex   sync.Mutex
	encoder *json.Encoder
	decoder *json.Decoder
}

// NewController waits until the relay listens.
func NewController(commands io.Writer, replies io.Reader) (*Controller, error) {
	controller := &Controller{encoder: json.NewEncoder(commands), decoder: json.NewDecoder(replies)}
	if err := controller.decoder.Decode(&controller.Address); err != nil {
		return nil, fmt.Errorf("read relay address: %w", err)
	}
	return controller, nil
}

// AddRule returns once rule is in effect. The returned function removes the rule.
func (c *Controller) AddRule(rule Rule) (remove func() error, err error) {
	id := c.lastID.Add(1)
	if err := c.sendCommand(command{ID: id, Rule: &rule}); err != nil {
		return nil, err
	}
	return func() error { return c.sendCommand(command{ID: id}) }, nil
}

func (c *Controller) sendCommand(next command) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.encoder.Encode(next)
	if err == nil {
		err = c.decoder.Decode(new(uint64))
	}
	if err != nil {
		return fmt.Errorf("relay %s: rule %d: %w", c.Address, next.ID, err)
	}
	return nil
}
