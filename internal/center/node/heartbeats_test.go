package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
)

func TestOnlyBatchesWithNewsPassBetweenHeartbeats(t *testing.T) {
	for name, batch := range map[string]contact.Batch{
		"statuses":            {Part: contact.StreamPart{Chunk: []byte{1}}},
		"start of a stream":   {Part: contact.StreamPart{ID: 1}},
		"request":             {Request: contact.StreamRequest{ID: 1}},
		"probe":               {ProbeToken: 1},
		"site probe":          {SiteProbe: contact.SiteProbe{Token: 1}},
		"applied entry":       {AppliedIndex: 1},
		"leadership":          {IsLeading: true},
		"restart of the peer": {EchoIncarnation: 1},
	} {
		filter := heartbeatFilter{}
		require.True(t, filter.admitBatch(&contact.Outgoing{To: 2}), "first batch")
		require.False(
			t,
			filter.admitBatch(&contact.Outgoing{To: 2, Batch: contact.Batch{Stamp: 1}}),
			"only a later time",
		)
		require.True(t, filter.admitBatch(&contact.Outgoing{To: 3}), "first batch to another node")
		require.True(t, filter.admitBatch(&contact.Outgoing{To: 2, Batch: batch}), name)
	}
}
