package fleet

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
)

// PackedWeights is one string in JSON, because every order waits while a voter decodes, hashes and audits an entry.
// The string is the base64 of each site ID's length as a varint, the ID, and the weight's 8 bytes in big-endian order.
// See journal/leader-passes.md.
type PackedWeights []SiteWeight

const packedWeightSize = 8

var errTruncatedWeights = errors.New("the packed weights are truncated")

// PacksWeights reports whether every voter decodes RebalanceStart.Packed.
func (s *State) PacksWeights() bool { return s.hasVersion6() }

// NewRebalanceStart returns a request with weights in either form.
func NewRebalanceStart(weights []SiteWeight, isPacked bool) *RebalanceStart {
	if isPacked {
		return &RebalanceStart{Packed: weights}
	}
	return &RebalanceStart{Weights: weights}
}

// ListWeights returns the weights in either form.
func (r *RebalanceStart) ListWeights() []SiteWeight {
	if r.Packed != nil {
		return r.Packed
	}
	return r.Weights
}

// MarshalText implements encoding.TextMarshaler.
func (w PackedWeights) MarshalText() ([]byte, error) {
	const typicalSize = 24
	packed := make([]byte, 0, typicalSize*len(w))
	for _, weight := range w {
		packed = append(binary.AppendUvarint(packed, uint64(len(weight.Site))), weight.Site...)
		packed = binary.BigEndian.AppendUint64(packed, math.Float64bits(weight.Weight))
	}
	return base64.StdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. The site IDs share one allocation.
func (w *PackedWeights) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*w = nil
	for offset, ids := 0, string(packed); offset < len(packed); {
		length, lengthSize := binary.Uvarint(packed[offset:])
		start := offset + lengthSize
		if lengthSize <= 0 || length > uint64(len(packed)) || start+int(length)+packedWeightSize > len(packed) {
			return errTruncatedWeights
		}
		end := start + int(length)
		*w = append(*w, SiteWeight{ids[start:end], math.Float64frombits(binary.BigEndian.Uint64(packed[end:]))})
		offset = end + packedWeightSize
	}
	return nil
}
