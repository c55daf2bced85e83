package placement

import (
	"cmp"
	"strings"

	"zephra.example/zephra/internal/protocol/codec"
)

const maxResumptionSecretSize = 64

// ResumptionKey is the secret under which all nodes issue TLS session tickets, so that a site resumes at any of them.
// It passes only between two nodes that know the same removals, so a removed node neither learns nor chooses the next
// one. See journal/returning-sites.md.
type ResumptionKey struct {
	// Secret is empty in the report of a node of an earlier release.
	Secret string
	// Generation is the number of nodes that had been removed when the key was created.
	Generation int
	// CreatedUnixNano only makes all nodes select the same key, and keeps a restarted node from replacing it.
	CreatedUnixNano int64
}

func codeResumptionKey(c *codec.Codec, key *ResumptionKey) {
	codec.String(c, 1, &key.Secret, maxResumptionSecretSize)
	codec.Int(c, 2, &key.Generation)
	codec.Int(c, 3, &key.CreatedUnixNano)
}

// updateResumptionKey creates a key at the start and after a removal. The caller holds b.mutex.
func (b *Balancer) updateResumptionKey() {
	generation := len(b.directory.removedVoters)
	if b.config.CreateResumptionKey != nil &&
		(b.resumptionKey.Secret == "" || generation > b.resumptionKey.Generation) {
		b.resumptionKey = b.config.CreateResumptionKey()
		b.resumptionKey.Generation = generation
	}
}

// adoptIfOlder takes the key of a node that is not removed.
func (k *ResumptionKey) adoptIfOlder(offered ResumptionKey) {
	order := cmp.Or(cmp.Compare(offered.CreatedUnixNano, k.CreatedUnixNano), strings.Compare(offered.Secret, k.Secret))
	if offered.Secret != "" && offered.Generation == k.Generation && order < 0 {
		*k = offered
	}
}
