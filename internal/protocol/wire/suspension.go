package wire

import "time"

const (
	// MaxSuspension is the time for which a site with a Watch keeps the connection to a silent node, and that node its
	// session. A session that resumes needs no handshake. See docs/protocol.md.
	MaxSuspension = 5 * time.Minute
	// ResumptionEchoAge is the age of its echo from which a Status gets a Receipt. A site suspends no sooner.
	ResumptionEchoAge = 5 * time.Second
)
