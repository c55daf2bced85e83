package feed

import (
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// stream is a voter's state of one gateway's subscription.
type stream struct {
	gateway                   units.NodeID
	subscription, number      uint64
	requestCount, updateCount uint64
	requestedAt               units.Instant
	settingsRevision          int
	// changed holds the watches of the sites that the present entry has changed.
	changed []*watch
}

// watch is one gateway's interest in one site, and what that gateway was last sent.
type watch struct {
	level    level
	access   credential.SiteAccess
	envelope lease.Envelope
}

// readSite sets the watch to the site's present state.
func (w *watch) readSite(state *fleet.State, cluster lease.ClusterID, site units.SiteIndex) {
	var isLeased bool
	w.access = state.GetAccess(site)
	if w.level == levelEnvelopes {
		w.envelope, isLeased = state.GetEnvelope(cluster, site)
	}
	if !isLeased {
		w.envelope = lease.Envelope{}
	}
}

func (w *watch) createRecord(state *fleet.State) siteRecord {
	return siteRecord{
		siteID:       state.Sites[w.access.Index].ID,
		isRegistered: true,
		access:       w.access,
		envelope:     w.envelope,
	}
}

// watchLink is an element of a site's list of watches.
type watchLink struct {
	stream *stream
	watch  *watch
	next   *watchLink
}

// watchTable holds the first link of each site, by site index, so that the pass over an entry's sites is sequential.
type watchTable []watchLink

func (t watchTable) markChanged(sites []units.SiteIndex) {
	for _, site := range sites {
		if int(site) >= len(t) || t[site].stream == nil {
			continue
		}
		for link := &t[site]; link != nil; link = link.next {
			link.stream.changed = append(link.stream.changed, link.watch)
		}
	}
}

// setInterests changes the watches of s, and returns the answers.
func (t *watchTable) setInterests(
	s *stream, interests []interest, state *fleet.State, cluster lease.ClusterID,
) []siteRecord {
	*t = append(*t, make(watchTable, max(len(state.Sites)-len(*t), 0))...)
	records := make([]siteRecord, 0, len(interests))
	for _, interest := range interests {
		site, isRegistered := state.FindSite(interest.siteID)
		if isRegistered {
			t.removeWatch(s, site)
		}
		switch {
		case interest.level == levelNone:
		case isRegistered:
			added := t.addWatch(s, site, interest.level)
			added.readSite(state, cluster, site)
			records = append(records, added.createRecord(state))
		default:
			records = append(records, siteRecord{siteID: interest.siteID})
		}
	}
	return records
}

func (t watchTable) addWatch(s *stream, site units.SiteIndex, level level) *watch {
	link := watchLink{stream: s, watch: &watch{level: level}}
	if t[site].stream != nil {
		link.next = new(t[site])
	}
	t[site] = link
	return link.watch
}

func (t watchTable) removeWatch(s *stream, site units.SiteIndex) {
	var previous *watchLink
	for link := &t[site]; link != nil; previous, link = link, link.next {
		switch {
		case link.stream != s:
			continue
		case link.next != nil:
			*link = *link.next
		case previous != nil:
			previous.next = nil
		default:
			*link = watchLink{}
		}
		return
	}
}

func (t watchTable) removeStream(s *stream) {
	for site := range units.SiteIndex(len(t)) {
		t.removeWatch(s, site)
	}
}

// prefetchWatches prefetches a later element of watches, and the site of one that an earlier call has prefetched.
func prefetchWatches(watches []*watch, state *fleet.State) {
	const distance = prefetch.Distance / 2
	if len(watches) > 2*distance {
		prefetch.Value(watches[2*distance])
		state.PrefetchEnvelope(watches[distance].access.Index)
	}
}

// encodeChanges brings watches up to date, and returns the update that does the same on their gateway.
func encodeChanges(watches []*watch, state *fleet.State, cluster lease.ClusterID) *update {
	const typicalChangeSize = 8
	var result update
	var lastSite units.SiteIndex
	result.changes = string(codec.Append(make([]byte, 0, typicalChangeSize*len(watches)), func(c *codec.Codec) {
		for position, w := range watches {
			prefetchWatches(watches[position:], state)
			previous := *w
			w.readSite(state, cluster, w.access.Index)
			if w.access == previous.access && w.envelope.Version == previous.envelope.Version {
				continue
			}
			fields, isComplete := compareEnvelopes(&previous.envelope, &w.envelope)
			if !isComplete || w.access != previous.access || w.envelope.Version != state.Version {
				result.records = append(result.records, w.createRecord(state))
				continue
			}
			lastSite = codeSite(c, lastSite, w.access.Index)
			codeFields(c, fields, &w.envelope, state.Version)
			result.changeCount++
		}
	}))
	return &result
}
