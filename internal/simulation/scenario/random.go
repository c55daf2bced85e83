package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"go.yaml.in/yaml/v3"
)

// Range is a uniform distribution, written as [min, max] or as a single value.
type Range[T float64 | time.Duration] struct {
	Min, Max T
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Range[T]) UnmarshalYAML(node *yaml.Node) error {
	minNode, maxNode := node, node
	if node.Kind == yaml.SequenceNode && len(node.Content) == 2 {
		minNode, maxNode = node.Content[0], node.Content[1]
	} else if node.Kind != yaml.ScalarNode {
		return fmt.Errorf("line %d: expected [min, max] or a single value", node.Line)
	}
	*r = Range[T]{}
	return cmp.Or(decodeNode(minNode, &r.Min), decodeNode(maxNode, &r.Max))
}

// Draw returns one sample.
func (r Range[T]) Draw(random *rand.Rand) T {
	return r.Min + T(random.Float64()*float64(r.Max-r.Min))
}

// NewRandom returns the generator for one named use of the seed. Streams are independent, so a change
// to the load does not change the fleet.
func (s *Scenario) NewRandom(stream string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", s.Seed, stream))))
}
