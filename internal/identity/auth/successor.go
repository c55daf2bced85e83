package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// parseSuccessor loads an authority that has replaced another from the KeyPair.Key of signPhase.
func parseSuccessor(keyData []byte, replacement *Replacement) (*Authority, error) {
	a, err := parseRoot(KeyPair{Certificate: replacement.EncodeRoot(), Key: keyData})
	if err != nil {
		return nil, err
	}
	a.replacement, a.secretKey = replacement, findBlock(keyData, blockSecretKey)
	if len(a.secretKey) != len(SecretKey{}) {
		return nil, fmt.Errorf("the authority's key file has no valid block %q", blockSecretKey)
	}
	if replacement.IsInProgress() {
		a.previous, err = parseRoot(KeyPair{
			Certificate: encodeCertificate(replacement.listNodeRoots()[1].Raw),
			Key:         encodeBlock(blockPrivateKey, findBlock(keyData, blockPreviousKey)),
		})
	}
	return a, err
}

// GetReplacement returns nil for the original authority.
func (a *Authority) GetReplacement() *Replacement { return a.replacement }

// CreateSuccessor returns a new authority in PhasePreparing. Its KeyPair.Key also holds all that it needs of a.
func (a *Authority) CreateSuccessor() (*Authority, error) {
	if a.replacement.IsInProgress() {
		return nil, errors.New("the previous replacement of the authority is not finished")
	}
	successor, err := newAuthority(a.certificate.NotBefore)
	if err != nil {
		return nil, err
	}
	secretKey, err := a.DeriveSecretKey()
	if err != nil {
		return nil, err
	}
	successor.previous, successor.secretKey = a, secretKey[:]
	endorsement, err := a.certifyAuthority(successor.certificate)
	if err != nil {
		return nil, err
	}
	history := signedReplacement{Roots: [][]byte{a.certificate.Raw}}
	if a.replacement != nil {
		history = a.replacement.signed
	}
	history.Roots = append(slices.Clip(history.Roots), successor.certificate.Raw)
	history.Endorsements = append(slices.Clip(history.Endorsements), endorsement)
	return successor.signPhase(history, PhasePreparing)
}

// AdvancePhase returns a successor in phase, or a itself if it has reached that.
func (a *Authority) AdvancePhase(phase Phase) (*Authority, error) {
	if a.replacement == nil {
		return nil, errors.New("no replacement of the authority was started in this cluster directory")
	}
	if phase <= a.replacement.GetPhase() {
		return a, nil
	}
	return a.signPhase(a.replacement.signed, phase)
}

func (a *Authority) signPhase(history signedReplacement, phase Phase) (_ *Authority, err error) {
	history.Phase = phase
	digest := sha256.Sum256(history.getMessage())
	history.Signature, err = a.key.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	key, keyErr := x509.MarshalPKCS8PrivateKey(a.key)
	var previousKey []byte
	if err == nil && phase != PhaseFinished {
		previousKey, err = x509.MarshalPKCS8PrivateKey(a.previous.key)
	}
	if err := errors.Join(err, keyErr); err != nil {
		return nil, err
	}
	return ParseAuthority(KeyPair{Key: slices.Concat(
		encodeBlock(blockPrivateKey, key), encodeBlock(blockPreviousKey, previousKey),
		encodeBlock(blockSecretKey, a.secretKey), EncodeReplacementBlock((&Replacement{signed: history}).Encode()),
	)})
}

// certifyAuthority returns, in DER, a certificate for the name, key and rights of another authority's.
func (a *Authority) certifyAuthority(other *x509.Certificate) ([]byte, error) {
	certificate, err := a.signCertificate(&x509.Certificate{
		RawSubject: other.RawSubject, SubjectKeyId: other.SubjectKeyId, AuthorityKeyId: a.certificate.SubjectKeyId,
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
		MaxPathLen: other.MaxPathLen, MaxPathLenZero: other.MaxPathLenZero,
	}, other.PublicKey)
	return findBlock(certificate, blockCertificate), err
}

// CertifyNode returns, in DER, the successor's certificate for the intermediate authority of node. A node's report is
// not trusted: one of the roots that nodes accept must have issued issuer to node, in minEpoch or later.
func (a *Authority) CertifyNode(node units.NodeID, minEpoch uint64, issuer []byte) ([]byte, error) {
	certificate, err := x509.ParseCertificate(issuer)
	if err != nil {
		return nil, fmt.Errorf("the certificate of node %d: %w", node, err)
	}
	isSigned := slices.ContainsFunc(a.replacement.listNodeRoots(),
		func(root *x509.Certificate) bool { return certificate.CheckSignatureFrom(root) == nil })
	if !isSigned || !hasKind(certificate, kindIssuer) || certificate.Subject.CommonName != FormatNodeName(node) ||
		parseEpoch(certificate) < minEpoch {
		return nil, fmt.Errorf("the certificate %q is not that of node %d in this cluster", certificate.Subject, node)
	}
	return a.certifyAuthority(certificate)
}

// extendNodeChain makes the new pair of a node valid under every root that nodes accept.
func (a *Authority) extendNodeChain(pair KeyPair) (KeyPair, error) {
	credentials, err := ParseCredentials(a.Certificate, pair)
	if err != nil {
		return pair, err
	}
	var granted []byte
	if a.previous != nil {
		issuer, err := credentials.OpenIssuer()
		if err == nil {
			granted, err = a.previous.certifyAuthority(issuer.certificate)
		}
		if err != nil {
			return pair, err
		}
	}
	pair.Certificate, err = credentials.buildNodeChain(a.replacement, granted)
	return pair, err
}
