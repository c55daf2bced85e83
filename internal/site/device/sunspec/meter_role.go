package sunspec

import "time"

const (
	// secondaryTimeoutOffset moves the idle timers of a secondary controller above those of a primary one.
	secondaryTimeoutOffset = maxIdleTimeout - idleTimeout + time.Second
	// maxElectionDelay bounds the time for which a controller stays primary in a new conflict. That time is its
	// uptime, so that the one that was there first keeps reporting.
	maxElectionDelay = 10 * time.Second
)

// isSecondary reports whether another controller of the inverter reports its energy (P6).
func (d *Driver) isSecondary() bool { return d.now() < d.secondaryUntil }

// updateMeterRole elects one of the controllers in a conflict to report the energy. WSetRvrtTms holds only the last
// write, so one controller reads the other's idle timer first. It becomes secondary, and its own timers then say so.
func (d *Driver) updateMeterRole() {
	if d.controls == nil { // A grid-forming inverter may refuse every write, which hides the other controller.
		if d.isSecondary() {
			d.secondaryUntil = d.now().Add(conflictDuration)
		}
		return
	}
	actual := d.blocks[modelControls]
	written, present := getReversionTimeout(d.controls), getReversionTimeout(actual)
	setpoint, _ := actual.getValue(pointSetpoint)
	electionAt := d.conflictStart.Add(min(d.conflictStart.Sub(d.openedAt), maxElectionDelay))
	isElecting := electionAt <= d.now() && d.now() < d.conflictEnd
	switch {
	case !isElecting && !d.isSecondary(), present == written, setpoint != 0,
		actual.comparePoints(d.controls, pointEnable, pointMode, pointReversionSetpoint, pointReversionEnable) != nil:
	case present == advanceIdleTimeout(written):
		d.secondaryUntil = d.now().Add(conflictDuration)
	case present > maxIdleTimeout && present <= maxIdleTimeout+secondaryTimeoutOffset:
		d.secondaryUntil = 0
	}
}
