package auth

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

// Phase is the progress of a Replacement. A phase starts only once every node has reached the previous one.
type Phase uint8

const (
	// PhasePreparing gives each node a certificate from both roots. Nodes accept both.
	PhasePreparing Phase = iota + 1
	// PhaseSwitching makes each site renew its certificate, and trust only the new root.
	PhaseSwitching
	// PhaseFinished makes the nodes present and accept only the new root.
	PhaseFinished
)

func (p Phase) String() string {
	return [...]string{"original", "preparing", "switching", "finished"}[p]
}

// Replacement is the signed history of a cluster's roots. It proves itself to whoever trusts one of them, so it may
// arrive from anyone. It is immutable, and nil stands for the original authority. See journal/authority-replacement.md.
type Replacement struct {
	signed signedReplacement
	roots  []*x509.Certificate
}

// signedReplacement is the encoding of a Replacement, with certificates in DER.
type signedReplacement struct {
	// Roots starts with the original root.
	Roots [][]byte `json:"roots"`
	// Endorsements[i] is the certificate of Roots[i] for the key of Roots[i+1]: "new with old" of RFC 4210.
	Endorsements [][]byte `json:"endorsements"`
	Phase        Phase    `json:"phase"`
	// Signature is that of the newest root for getMessage.
	Signature []byte `json:"signature"`
}

// getMessage is unambiguous, because DER states its own length. No certificate starts with its prefix.
func (s *signedReplacement) getMessage() []byte {
	return slices.Concat([]byte("zephra authority replacement 1"), []byte{byte(s.Phase)}, slices.Concat(s.Roots...))
}

// ParseReplacement checks that each root has endorsed the next, and that the newest has signed the phase.
// The caller must still check that it trusts one of the roots.
func ParseReplacement(encoded []byte) (*Replacement, error) {
	r := &Replacement{}
	err := json.Unmarshal(encoded, &r.signed)
	if err == nil {
		err = r.verifySignatures()
	}
	if err != nil {
		return nil, fmt.Errorf("the replacement of the authority is invalid: %w", err)
	}
	return r, nil
}

func (r *Replacement) verifySignatures() error {
	s := &r.signed
	if len(s.Roots) < 2 || len(s.Endorsements) != len(s.Roots)-1 || s.Phase == 0 || s.Phase > PhaseFinished {
		return fmt.Errorf("it has %d roots, %d endorsements and phase %d", len(s.Roots), len(s.Endorsements), s.Phase)
	}
	for index, encoded := range s.Roots {
		root, err := x509.ParseCertificate(encoded)
		if err == nil && index > 0 {
			err = checkEndorsement(s.Endorsements[index-1], r.roots[index-1], root)
		}
		if err != nil {
			return fmt.Errorf("root %d: %w", index, err)
		}
		r.roots = append(r.roots, root)
	}
	return r.GetRoot().CheckSignature(x509.ECDSAWithSHA256, s.getMessage(), s.Signature)
}

// checkEndorsement checks the kind too, because previous has also certified the key of every node.
func checkEndorsement(encoded []byte, previous, root *x509.Certificate) error {
	endorsement, err := x509.ParseCertificate(encoded)
	if err != nil {
		return err
	}
	if !hasKind(endorsement, kindAuthority) || !haveSameKey(endorsement, root) {
		return errors.New("the endorsement does not name its key as an authority")
	}
	return endorsement.CheckSignatureFrom(previous)
}

func hasKind(certificate *x509.Certificate, kind string) bool {
	return slices.Equal(certificate.Subject.OrganizationalUnit, []string{kind})
}

func haveSameKey(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo)
}

// Encode returns the input of ParseReplacement, or nil.
func (r *Replacement) Encode() []byte {
	if r == nil {
		return nil
	}
	encoded, _ := json.Marshal(r.signed) // It holds only bytes.
	return encoded
}

// GetGeneration returns the number of times that the authority has been replaced, including this one.
func (r *Replacement) GetGeneration() uint32 {
	if r == nil {
		return 0
	}
	return uint32(len(r.roots) - 1)
}

// GetPhase returns zero for the original authority.
func (r *Replacement) GetPhase() Phase {
	if r == nil {
		return 0
	}
	return r.signed.Phase
}

// GetStep numbers the phases of all generations consecutively. It is 0 for the original authority.
func (r *Replacement) GetStep() uint32 {
	if r == nil {
		return 0
	}
	return (r.GetGeneration()-1)*uint32(PhaseFinished) + uint32(r.signed.Phase)
}

// IsInProgress reports whether nodes still accept the previous root.
func (r *Replacement) IsInProgress() bool { return r != nil && r.signed.Phase != PhaseFinished }

// IsForSites reports whether every node has a certificate from the new root, so that a client can drop the previous one.
func (r *Replacement) IsForSites() bool { return r.GetPhase() >= PhaseSwitching }

// GetRoot returns the newest root.
func (r *Replacement) GetRoot() *x509.Certificate { return r.roots[len(r.roots)-1] }

// EncodeRoot returns the newest root in PEM.
func (r *Replacement) EncodeRoot() []byte { return encodeCertificate(r.GetRoot().Raw) }

// listRoots returns every root that the cluster has had, or nil for the original authority.
func (r *Replacement) listRoots() []*x509.Certificate {
	if r == nil {
		return nil
	}
	return r.roots
}

// listNodeRoots returns the roots that a node accepts, the newest first.
func (r *Replacement) listNodeRoots() []*x509.Certificate {
	if r.IsInProgress() {
		return []*x509.Certificate{r.GetRoot(), r.roots[len(r.roots)-2]}
	}
	return []*x509.Certificate{r.GetRoot()}
}

// IsTrustedBy reports whether the PEM certificates in anchors include one of the roots.
func (r *Replacement) IsTrustedBy(anchors []byte) bool {
	return slices.ContainsFunc(r.roots, func(root *x509.Certificate) bool { return containsCertificate(anchors, root) })
}

// HasNewestRoot reports whether the PEM certificates in anchors include the newest root.
func (r *Replacement) HasNewestRoot(anchors []byte) bool {
	return containsCertificate(anchors, r.GetRoot())
}

// UpdateAnchors returns the PEM blocks of anchors with the newest root in place of every root of this cluster.
func (r *Replacement) UpdateAnchors(anchors []byte) []byte {
	updated := r.EncodeRoot()
	for block := range iterateBlocks(anchors) {
		if encoded := pem.EncodeToMemory(block); !r.IsTrustedBy(encoded) {
			updated = append(updated, encoded...)
		}
	}
	return updated
}

// hasSameHistory reports whether the roots of either replacement start with those of the other.
func (r *Replacement) hasSameHistory(other *Replacement) bool {
	count := min(len(r.listRoots()), len(other.listRoots()))
	return slices.EqualFunc(r.listRoots()[:count], other.listRoots()[:count], (*x509.Certificate).Equal)
}

// EncodeReplacementBlock returns the PEM block for an encoded Replacement, or nil without one.
func EncodeReplacementBlock(replacement []byte) []byte {
	return encodeBlock(blockReplacement, replacement)
}

// ExtractReplacementBlock returns the result of EncodeReplacementBlock within the PEM data, or nil.
func ExtractReplacementBlock(data []byte) []byte {
	return EncodeReplacementBlock(findBlock(data, blockReplacement))
}

// readReplacement returns the replacement within the PEM data, or nil.
func readReplacement(data []byte) (*Replacement, error) {
	if encoded := findBlock(data, blockReplacement); encoded != nil {
		return ParseReplacement(encoded)
	}
	return nil, nil
}
