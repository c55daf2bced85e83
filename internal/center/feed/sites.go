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

// slotCount is the number of subscriptions that can update a SiteTable. Each has a slot in [0, slotCount).
const slotCount = 2

// heldSite is a gateway's copy of one site.
type heldSite struct {
	siteID string
	level  level
	// lookup is LookupPending until a present subscription has answered: an older answer may lack a revocation.
	lookup     Lookup
	isAnswered [slotCount]bool
	// hasAccess is set while the site is in SiteTable.byIndex.
	hasAccess bool
	// isUsed is set by each use, and cleared by each sweep, so that no site is dropped during its admission.
	isUsed bool
	// version is that of the update that has set access and newestSlot. Before one, it is the table's at the admission.
	version    lease.Version
	newestSlot int
	access     credential.SiteAccess
	// envelopes holds the last one of each subscription, to which its next change refers.
	envelopes [slotCount]lease.Envelope
}

func (s *heldSite) getEnvelope() *lease.Envelope { return &s.envelopes[s.newestSlot] }

// interestQueue holds the changes of levels that have yet to be sent in one subscription.
type interestQueue struct {
	isSubscribed bool
	interests    []interest
}

func (q *interestQueue) addSite(site *heldSite) {
	if q.isSubscribed {
		q.interests = append(q.interests, interest{siteID: site.siteID, level: site.level})
	}
}

// SiteTable holds the sites of one gateway, each as of the newest update that any subscription has sent for it.
// It is safe for concurrent use, and never waits for a voter.
type SiteTable struct {
	requestFlush func()

	// mutex protects the fields below, and the sites.
	mutex sync.Mutex
	// sites is in the order of admission. It also holds the sites that were dropped since the last sweep.
	sites   []*heldSite
	byID    map[string]*heldSite
	byIndex map[units.SiteIndex]*heldSite
	queues  [slotCount]interestQueue
	// version is the newest of any update.
	version lease.Version
}

// FindAccess returns the access of the site with the given ID. After LookupPending, Gateway.RetryAdmissions follows.
func (t *SiteTable) FindAccess(siteID string) (credential.SiteAccess, Lookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	site := t.byID[siteID]
	if site == nil {
		site = &heldSite{siteID: siteID, version: t.version}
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
	return *site.getEnvelope(), site.lookup == LookupFound && hasEnvelope(site.getEnvelope())
}

func (t *SiteTable) setLevel(site *heldSite, level level) {
	if site.level == level {
		return
	}
	site.level = level
	for slot := range t.queues {
		t.queues[slot].addSite(site)
	}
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

// takeInterests returns the oldest interests of slot, and at most maxCount.
func (t *SiteTable) takeInterests(slot, maxCount int) []interest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := &t.queues[slot]
	interests := queue.interests
	if queue.interests = nil; len(interests) > maxCount {
		interests, queue.interests = interests[:maxCount], interests[maxCount:]
	}
	return interests
}

// restartLookups ends the subscription in slot. If isSubscribed, it queues all sites for a new one.
func (t *SiteTable) restartLookups(slot int, isSubscribed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endLookups(slot)
	t.queues[slot] = interestQueue{isSubscribed: isSubscribed}
	for _, site := range t.sites {
		if site.level != levelNone {
			t.queues[slot].addSite(site)
		}
	}
}

// endLookups distrusts the answers of the subscription in slot.
func (t *SiteTable) endLookups(slot int) {
	for _, site := range t.sites {
		if site.isAnswered[slot] = false; !slices.Contains(site.isAnswered[:], true) {
			site.lookup = LookupPending
		}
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

// applyUpdate takes an update of the subscription in slot. It returns the sites that have a new envelope, and those
// whose connections must close. hasStep is set if a setpoint has changed. After an error, some envelopes are partly
// decoded, and all subscriptions must end.
func (t *SiteTable) applyUpdate(
	slot int, received *update,
) (updated, revoked []units.SiteIndex, hasStep bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	version := received.header.Version
	if t.version.Before(version) {
		t.version = version
	}
	updated = make([]units.SiteIndex, 0, len(received.records)+min(max(received.changeCount, 0), maxChangeCount))
	for index := range received.records {
		record := &received.records[index]
		site := t.byID[record.siteID]
		if site == nil {
			continue
		}
		previousLookup, previousVersion := site.lookup, site.getEnvelope().Version
		if version.Before(site.version) {
			t.storeOutdatedRecord(site, slot, record)
		} else {
			if site.hasAccess && isRevocation(site.access, record) {
				revoked = append(revoked, site.access.Index)
			}
			t.storeRecord(site, slot, record, version)
		}
		isChanged := site.lookup != previousLookup || site.getEnvelope().Version != previousVersion
		if isChanged && site.lookup == LookupFound {
			updated = append(updated, site.access.Index)
		}
	}
	err = codec.Decode([]byte(received.changes), func(c *codec.Codec) {
		var index units.SiteIndex
		var dropped lease.Envelope
		for range min(received.changeCount, maxChangeCount) {
			index = codeSite(c, index, index)
			envelope, isAdopted, previous := &dropped, false, units.Watts(0)
			if site := t.byIndex[index]; site != nil && hasEnvelope(&site.envelopes[slot]) {
				envelope = &site.envelopes[slot]
				if !version.Before(site.version) && site.getEnvelope().Version != version {
					isAdopted, previous = true, site.getEnvelope().Setpoint
					site.version, site.newestSlot, updated = version, slot, append(updated, index)
				}
			}
			codeFields(c, 0, envelope, version)
			hasStep = hasStep || isAdopted && envelope.Setpoint != previous
		}
	})
	if err != nil {
		for slot := range slotCount {
			t.endLookups(slot)
		}
		return nil, revoked, false, err
	}
	return updated, revoked, hasStep, nil
}

func (t *SiteTable) storeRecord(site *heldSite, slot int, record *siteRecord, version lease.Version) {
	t.removeIndex(site)
	site.lookup, site.access, site.version, site.newestSlot = LookupNotRegistered, record.access, version, slot
	site.envelopes[slot], site.isAnswered[slot] = record.envelope, true
	if record.isRegistered {
		site.lookup, site.hasAccess, t.byIndex[site.access.Index] = LookupFound, true, site
	}
}

// storeOutdatedRecord keeps only the envelope, for the voter's next change. If the site has no newer state, the record
// may lack a revocation that the gateway has seen, so the voter is asked again.
func (t *SiteTable) storeOutdatedRecord(site *heldSite, slot int, record *siteRecord) {
	site.isAnswered[slot] = site.hasAccess && record.isRegistered && record.access.Index == site.access.Index
	if site.isAnswered[slot] {
		site.lookup, site.envelopes[slot] = LookupFound, record.envelope
		return
	}
	site.envelopes[slot] = lease.Envelope{}
	t.queues[slot].addSite(site)
	t.requestFlush()
}

// isRevocation reports whether record ends the connections that previous admitted.
func isRevocation(previous credential.SiteAccess, record *siteRecord) bool {
	next := &record.access
	return !record.isRegistered || next.Index != previous.Index || next.Key != previous.Key || next.IsRetired
}
