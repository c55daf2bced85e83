package session

import (
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/units"
)

// PrefetchCount is the number of sessions whose memory fits the CPU's cache together.
const PrefetchCount = 8

// PrefetchSessions prefetches what a packet of each of at most PrefetchCount sessions uses. Each loop follows the
// pointers that the previous one has loaded. The caller must be the one that may call the sessions' methods.
func (t *Table) PrefetchSessions(sessions []*Session) {
	for _, s := range sessions {
		prefetch.Value(s)
	}
	var sites [PrefetchCount]units.SiteIndex
	for index, s := range sessions {
		prefetch.Value(s.channel)
		prefetch.Slice(s.record.Status.Statement.Power.Changes)
		sites[index] = s.site.Index
	}
	t.config.Handler.PrefetchRecords(sites)
	for _, s := range sessions {
		if s.channel != nil {
			s.channel.PrefetchBuffers()
		}
	}
	for _, s := range sessions {
		if s.channel != nil {
			s.channel.PrefetchBodies()
		}
	}
}
