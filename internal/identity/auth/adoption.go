package auth

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"zephra.example/zephra/internal/platform/atomicfile"
)

// CheckReplacement refuses a replacement that does not descend from the roots that c trusts.
func (c *Credentials) CheckReplacement(offered *Replacement) error {
	if !offered.IsTrustedBy(c.anchors) {
		return errors.New("the replacement names no authority in ca_file")
	}
	if !offered.hasSameHistory(c.GetReplacement()) {
		return errors.New("the replacement conflicts with an earlier one; use the cluster directory that made that one")
	}
	return nil
}

// AdoptReplacement saves offered in a node's certificateFile and applies it, unless the node has a later one.
// granted is the result of Authority.CertifyNode, and is needed once for each generation.
func (c *Credentials) AdoptReplacement(certificateFile string, offered *Replacement, granted []byte) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if err := c.CheckReplacement(offered); err != nil || offered.GetStep() <= c.GetReplacement().GetStep() {
		return err
	}
	chain, err := c.buildNodeChain(offered, granted)
	if err != nil {
		return err
	}
	return c.saveChain(certificateFile, chain)
}

// buildNodeChain returns a certificate that the node has issued to itself, a certificate for that issuer from each
// accepted root, and replacement. OpenSSL follows only the first issuer, and reaches the previous root by the endorsement.
func (c *Credentials) buildNodeChain(replacement *Replacement, granted []byte) ([]byte, error) {
	issuer, err := c.OpenIssuer()
	if err != nil {
		return nil, err
	}
	own, chain := c.GetCertificate(), [][]byte{}
	candidates := append(slices.Clone(own.Certificate[1:]), granted)
	for _, root := range replacement.listNodeRoots() {
		index := slices.IndexFunc(candidates, func(encoded []byte) bool {
			candidate, err := x509.ParseCertificate(encoded)
			return err == nil && bytes.Equal(candidate.RawSubject, issuer.certificate.RawSubject) &&
				haveSameKey(candidate, own.Leaf) && candidate.CheckSignatureFrom(root) == nil
		})
		if index < 0 {
			return nil, errors.New("the node has no certificate from the new authority; run zephra authority replace")
		}
		chain = append(chain, candidates[index])
	}
	if endorsements := replacement.signed.Endorsements; replacement.IsInProgress() {
		chain = append(chain, endorsements[len(endorsements)-1])
	}
	issuer.chain = append(encodeCertificates(chain), EncodeReplacementBlock(replacement.Encode())...)
	return issuer.RenewCertificate(own.Leaf)
}

// SaveChain writes a PEM chain for the key of c to certificateFile, and then uses it. A replacement within chain takes
// effect with it, unless c has a later one.
func (c *Credentials) SaveChain(certificateFile string, chain []byte) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	return c.saveChain(certificateFile, chain)
}

// saveChain needs updateMutex.
func (c *Credentials) saveChain(certificateFile string, chain []byte) error {
	replacement := c.GetReplacement()
	offered, err := readReplacement(chain)
	if offered.GetStep() > replacement.GetStep() {
		replacement, err = offered, c.CheckReplacement(offered)
	}
	if err != nil {
		return err
	}
	next, err := c.buildState(chain, replacement)
	if err == nil && replacement != nil {
		err = next.verifyUnderNewestRoot()
	}
	if err != nil {
		return err
	}
	previous, err := ReadOptionalFile(certificateFile)
	if err != nil {
		return err
	}
	content := append(encodeCertificates(next.certificate.Certificate), EncodeReplacementBlock(replacement.Encode())...)
	content = append(content, removeBlocks(previous, blockCertificate, blockReplacement)...) // It may hold the key too.
	if err := atomicfile.Replace(certificateFile, content); err != nil {
		return err
	}
	c.state.Store(next)
	return nil
}

// ReadOptionalFile returns nil if there is no file at path.
func ReadOptionalFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) {
		return nil, nil
	}
	return content, err
}

// verifyUnderNewestRoot keeps a node or site from adopting a root under which it could not connect.
func (s *credentialState) verifyUnderNewestRoot() error {
	options := x509.VerifyOptions{
		Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	options.Roots.AddCert(s.replacement.GetRoot())
	options.Intermediates.AppendCertsFromPEM(encodeCertificates(s.certificate.Certificate[1:]))
	if _, err := s.certificate.Leaf.Verify(options); err != nil {
		return fmt.Errorf("the new certificate is not valid under the new authority: %w", err)
	}
	return nil
}
