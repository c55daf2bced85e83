package contact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/codec"
)

// A known issue: during a rolling upgrade from b11ac84, the leader does not see the sites of the other release's nodes.
func TestKnownIssueBatchOfVersion2IsDecoded(t *testing.T) {
	incarnation := uint64(7)
	payload := codec.Append(nil, func(c *codec.Codec) {
		codec.FormatVersion(c, 2)
		codec.Uint(c, 1, &incarnation)
	})
	expectedfailure.Run(t, "format version is 2", func(t require.TestingT) {
		require.NoError(t, codec.Decode(payload, new(Batch).Code))
	})
}
