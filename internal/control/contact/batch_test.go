package contact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/codec"
)

func TestOnlyBatchesOfVersion3AreDecoded(t *testing.T) {
	for version := range uint64(5) {
		payload := codec.Append(nil, func(c *codec.Codec) {
			codec.FormatVersion(c, version)
			codec.Uint(c, 1, new(uint64(7)))
		})
		err := codec.Decode(payload, new(Batch).Code)
		require.Equal(t, version == 3, err == nil, "version %d: %v", version, err)
	}
}
