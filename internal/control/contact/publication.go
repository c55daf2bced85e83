package contact

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// publicationLag is how far GetPublishedThrough trails the present between idle nodes: one batch each way.
const publicationLag = 5 * FlushInterval / 2

// GetPublishedThrough returns the local time of this node's newest batch that a majority of voters has received, or 0.
func (e *Exchange) GetPublishedThrough(now units.Instant) units.Instant {
	stamps := make([]units.Instant, len(e.voters))
	for index, voter := range e.voters {
		stamps[index] = now
		if voter != e.self {
			stamps[index] = e.findLink(voter).publishedThrough
		}
	}
	if len(stamps) == 0 {
		return 0
	}
	slices.Sort(stamps)
	return stamps[(len(stamps)-1)/2]
}

// GetReceiptThreshold returns the value that GetPublishedThrough must reach before a node answers the report of this
// record. A Receipt confirms the site's timetable, so a node that is cut off must not send one that no leader knows of.
func (r *StatusRecord) GetReceiptThreshold() units.Instant {
	if r.Status.Statement.IsInDoubt {
		return r.ReceivedAt
	}
	return r.ReceivedAt.Add(-publicationLag)
}

// AwaitsEcho reports whether the sender holds a Receipt until the receiver's next batch.
func (b *Batch) AwaitsEcho() bool {
	for index := range b.Records {
		if b.Records[index].Status.Statement.IsInDoubt {
			return true
		}
	}
	return false
}
