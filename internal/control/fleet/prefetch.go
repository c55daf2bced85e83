package fleet

import (
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/units"
)

// prefetchSetpoints prefetches the fields that a change of a site's setpoints uses. It is no method of Site, because
// the nil check of that receiver would wait for the memory.
func (s *State) prefetchSetpoints(index units.SiteIndex) {
	prefetch.Value(&s.Sites[index].Version)
	prefetch.Value(&s.Sites[index].Setpoint)
	prefetch.Value(&s.Sites[index].Changes)
	prefetch.Value(&s.Sites[index].Lapse)
}

// PrefetchEnvelope prefetches what GetEnvelope and GetAccess read of every site.
func (s *State) PrefetchEnvelope(index units.SiteIndex) {
	prefetch.Value(&s.Sites[index])
	prefetch.Value(&s.Ledger.Rows[index])
}
