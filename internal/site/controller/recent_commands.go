package controller

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// recentCommands holds the commands that a measurement of the power may still reflect.
type recentCommands struct {
	// maxAge is the time from the end of a command until every measurement is newer than its effect.
	maxAge time.Duration
	// commands holds the power of each, and the latest time at which it may have run.
	commands []observation[units.Watts]
}

func (c *recentCommands) addCommand(power units.Watts, ranUntil units.Instant) {
	index := slices.IndexFunc(c.commands, func(o observation[units.Watts]) bool { return o.value == power })
	if index >= 0 {
		c.commands[index].time = max(c.commands[index].time, ranUntil)
	} else if power != 0 {
		c.commands = append(c.commands, observation[units.Watts]{power, ranUntil})
	}
}

func (c *recentCommands) removeExpired(now units.Instant) {
	c.commands = slices.DeleteFunc(c.commands, func(o observation[units.Watts]) bool {
		return now.Sub(o.time) >= c.maxAge
	})
}

// getRange returns the range of the commands' powers, which includes zero.
func (c *recentCommands) getRange() (powers lease.PowerRange) {
	for _, command := range c.commands {
		powers = extendRange(powers, command.value)
	}
	return powers
}
