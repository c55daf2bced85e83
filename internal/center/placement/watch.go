package placement

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	maxTicketKeySize = 64
	// A ticket is the byte 0, the issuing node, the site, and their truncated HMAC-SHA256 under the issuer's TicketKey.
	ticketHeaderSize = 1 + 8 + 4
	ticketSize       = ticketHeaderSize + 12
	// A watch ends after three missing repetitions. watchSweepTickCount is the period of that check.
	watchTickCount      = int(7 * wire.WatchInterval / 2 / TickInterval)
	watchSweepTickCount = 100
	// noticeCount is the number of ticks in which a site is told of the loss of its node.
	noticeCount = 3
)

// IsTicket reports whether packet belongs to HandleTicket. No packet of a session starts with 0.
func IsTicket(packet []byte) bool { return len(packet) == ticketSize && packet[0] == 0 }

func createTicket(issuer *NodeStatus, site units.SiteIndex) []byte {
	header := binary.BigEndian.AppendUint64(make([]byte, 1, ticketHeaderSize+sha256.Size), uint64(issuer.Node))
	header = binary.BigEndian.AppendUint32(header, uint32(site))
	mac := hmac.New(sha256.New, []byte(issuer.TicketKey))
	mac.Write(header)
	return mac.Sum(header)[:ticketSize]
}

// Notice is a datagram that tells a site that its node is lost or late, by returning its ticket.
type Notice struct {
	To     netip.AddrPort
	Ticket [ticketSize]byte
}

// watch is a site's request for a Notice when the node issuer is lost.
type watch struct {
	Notice
	issuer                     units.NodeID
	expiresAtTick, noticeCount int
}

// watchTable holds the watches that sites of other nodes have placed at this one.
type watchTable map[units.SiteIndex]watch

// storeTicket ignores a ticket that none of nodes has issued.
func (t watchTable) storeTicket(nodes []NodeStatus, ticket []byte, source netip.AddrPort, tick int) {
	issuer := units.NodeID(binary.BigEndian.Uint64(ticket[1:]))
	site := units.SiteIndex(binary.BigEndian.Uint32(ticket[9:]))
	index := slices.IndexFunc(nodes, func(status NodeStatus) bool { return status.Node == issuer })
	if index >= 0 && hmac.Equal(ticket, createTicket(&nodes[index], site)) {
		notice := Notice{source, [ticketSize]byte(ticket)}
		t[site] = watch{Notice: notice, issuer: issuer, expiresAtTick: tick + watchTickCount}
	}
}

// takeNotices returns the notices for all sites of lostNodes and for relief, and removes the watches that have ended.
func (t watchTable) takeNotices(lostNodes []units.NodeID, relief relief, tick int) (notices []Notice) {
	if tick%watchSweepTickCount == 0 {
		maps.DeleteFunc(t, func(_ units.SiteIndex, stored watch) bool { return stored.expiresAtTick < tick })
	}
	if len(lostNodes)+len(relief.nodes) == 0 {
		return nil
	}
	for site, stored := range t {
		isDue := slices.Contains(lostNodes, stored.issuer)
		if !isDue && slices.Contains(relief.nodes, stored.issuer) {
			if isDue = stored.noticeCount > 0; !isDue && relief.siteCount > 0 {
				isDue, relief.siteCount = true, relief.siteCount-1
			}
		}
		if isDue {
			stored.noticeCount++
			notices, t[site] = append(notices, stored.Notice), stored
			if stored.noticeCount == noticeCount {
				delete(t, site)
			}
		}
	}
	// The order of a map is random, and the deterministic simulation needs a fixed one.
	slices.SortFunc(notices, func(a, b Notice) int { return slices.Compare(a.Ticket[:], b.Ticket[:]) })
	return notices
}

// selectWatcher uses rendezvous hashing, so a change of candidates reassigns the fewest sites.
func selectWatcher(candidates []NodeStatus, site units.SiteIndex) (selected *NodeStatus) {
	var maxScore uint64
	for index := range candidates {
		// The first number that PCG returns is a well-mixed hash of its two seeds.
		var generator rand.PCG
		generator.Seed(uint64(site), uint64(candidates[index].Node))
		if score := generator.Uint64(); score >= maxScore {
			selected, maxScore = &candidates[index], score
		}
	}
	return selected
}
