package feed

import (
	"slices"
	"sync"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Lookup is the state of a gateway's question about a site.
type Lookup int

// Values of Lookup.
const (
	LookupPending Lookup = iota
	LookupFound
	LookupNotRegistered
)

// heldSite is a gateway's copy of one site.
type heldSite struct {
	siteID string
	level  level
	// lookup is LookupPending until the present subscription has answered: an older answer may lack a revocation.
	lookup Lookup
	// hasAccess is set while the site is in SiteTable.byIndex.
	hasAccess bool
	// isUsed is set by each use, and cleared by each sweep, so that no site is dropped during its admission.
	isUsed   bool
	access   credential.SiteAccess
	envelope lease.Envelope
}

// SiteTable holds the sites of one gateway. It is safe for concurrent use, and never waits for a voter.
type SiteTable struct {
	requestFlush func()

	// mutex protects the fields below, and the sites.
	mutex sync.Mutex
	// sites is in the order of admission. It also holds the sites that were dropped since the last sweep.
	sites   []*heldSite
	byID    map[string]*heldSite
	byIndex map[units.SiteIndex]*heldSite
	// interests holds the changes of levels that have yet to be sent.
	interests []interest
}

// FindAccess returns the access of the site with the given ID. After LookupPending, Gateway.RetryAdmissions follows.
func (t *SiteTable) FindAccess(siteID string) (credential.SiteAccess, Lookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	site := t.byID[siteID]
	if site == nil {
		site = &heldSite{siteID: siteID}
		t.sites, t.byID[siteID] = append(t.sites, site), site
		t.setLevel(site, levelEnvelopes)
	}
	if site.lookup == LookupNotRegistered {
		t.setLevel(site, levelNone) // The voter will not report its registration, so the next attempt asks again.
	}
	site.isUsed = true
	return site.access, site.lookup
}

// GetEnvelope returns the newest envelope of a site that has a session. If it is not yet known, a later call of
// Gateway.DeliverChanges names the site.
func (t *SiteTable) GetEnvelope(index units.SiteIndex) (lease.Envelope, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	site := t.byIndex[index]
	if site == nil {
		return lease.Envelope{}, false
	}
	site.isUsed = true
	t.setLevel(site, levelEnvelopes)
	return site.envelope, site.lookup == LookupFound && hasEnvelope(&site.envelope)
}

func (t *SiteTable) setLevel(site *heldSite, level level) {
	if site.level == level {
		return
	}
	site.level, t.interests = level, append(t.interests, interest{siteID: site.siteID, level: level})
	if level == levelNone {
		delete(t.byID, site.siteID)
		t.removeIndex(site)
	}
	t.requestFlush()
}

func (t *SiteTable) removeIndex(site *heldSite) {
	if !site.hasAccess {
		return
	}
	site.hasAccess = false
	if t.byIndex[site.access.Index] == site { // After a restore, another site may have taken the index.
		delete(t.byIndex, site.access.Index)
	}
}

func (t *SiteTable) takeInterests() (interests []interest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	interests, t.interests = t.interests, nil
	return interests
}

// restartLookups distrusts every site, and queues all of them for the next subscription.
func (t *SiteTable) restartLookups() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.markPending()
	t.interests = nil
	for _, site := range t.sites {
		if site.level != levelNone {
			t.interests = append(t.interests, interest{siteID: site.siteID, level: site.level})
		}
	}
}

func (t *SiteTable) markPending() {
	for _, site := range t.sites {
		site.lookup = LookupPending
	}
}

// sweepSites lowers each site that was not used since the last call to the level that its connections need.
func (t *SiteTable) sweepSites(getConnections func(units.SiteIndex) (hasSession, hasSpare bool)) {
	t.mutex.Lock()
	t.sites = slices.DeleteFunc(t.sites, func(site *heldSite) bool { return site.level == levelNone })
	sites := slices.Clone(t.sites)
	t.mutex.Unlock()
	for _, site := range sites {
		// Only the Subscriber, which is the caller, changes these two fields. Sessions take their lock before this one.
		hasSession, hasSpare := false, false
		if site.hasAccess {
			hasSession, hasSpare = getConnections(site.access.Index)
		}
		t.mutex.Lock()
		switch {
		case site.isUsed || hasSession || site.level == levelNone:
		case hasSpare:
			t.setLevel(site, levelAccess)
		default:
			t.setLevel(site, levelNone)
		}
		site.isUsed = false
		t.mutex.Unlock()
	}
}

// applyUpdate returns the sites that have a new envelope, and those whose connections must close.
func (t *SiteTable) applyUpdate(received *update) (updated, revoked []units.SiteIndex, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	updated = make([]units.SiteIndex, 0, len(received.records)+min(max(received.changeCount, 0), maxChangeCount))
	for index := range received.records {
		record := &received.records[index]
		site := t.byID[record.siteID]
		if site == nil {
			continue
		}
		if site.hasAccess && isRevocation(site.access, record) {
			revoked = append(revoked, site.access.Index)
		}
		t.removeIndex(site)
		site.lookup, site.access, site.envelope = LookupNotRegistered, record.access, record.envelope
		if record.isRegistered {
			site.lookup, site.hasAccess, t.byIndex[site.access.Index] = LookupFound, true, site
			updated = append(updated, site.access.Index)
		}
	}
	err = codec.Decode([]byte(received.changes), func(c *codec.Codec) {
		var index units.SiteIndex
		var dropped lease.Envelope
		for range min(received.changeCount, maxChangeCount) {
			index = codeSite(c, index, index)
			envelope := &dropped
			if site := t.byIndex[index]; site != nil && hasEnvelope(&site.envelope) {
				envelope, updated = &site.envelope, append(updated, index)
			}
			codeFields(c, 0, envelope, received.header.Version)
		}
	})
	if err != nil {
		t.markPending() // Some envelopes are now partly decoded.
		return nil, revoked, err
	}
	return updated, revoked, nil
}

// isRevocation reports whether record ends the connections that previous admitted.
func isRevocation(previous credential.SiteAccess, record *siteRecord) bool {
	next := &record.access
	return !record.isRegistered || next.Index != previous.Index || next.Key != previous.Key || next.IsRetired
}
