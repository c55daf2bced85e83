package auth

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"iter"
	"slices"
)

// The types of PEM blocks. A certificate file and ca-key.pem hold their Replacement, so that one rename saves both.
const (
	blockCertificate = "CERTIFICATE"
	blockPrivateKey  = "PRIVATE KEY"
	blockReplacement = "ZEPHRA AUTHORITY REPLACEMENT"
	blockPreviousKey = "ZEPHRA PREVIOUS AUTHORITY KEY"
	blockSecretKey   = "ZEPHRA SECRET KEY"
	// blockRecoveredNode is the root's certificate for a node of the newest recovery that a site has reached.
	blockRecoveredNode = "ZEPHRA RECOVERED NODE"
)

func iterateBlocks(data []byte) iter.Seq[*pem.Block] {
	return func(yield func(*pem.Block) bool) {
		for block, rest := pem.Decode(data); block != nil && yield(block); {
			block, rest = pem.Decode(rest)
		}
	}
}

// findBlock returns the content of the first block of blockType, or nil.
func findBlock(data []byte, blockType string) []byte {
	for block := range iterateBlocks(data) {
		if block.Type == blockType {
			return block.Bytes
		}
	}
	return nil
}

// removeBlocks returns the blocks of data that have none of blockTypes.
func removeBlocks(data []byte, blockTypes ...string) (kept []byte) {
	for block := range iterateBlocks(data) {
		if !slices.Contains(blockTypes, block.Type) {
			kept = append(kept, pem.EncodeToMemory(block)...)
		}
	}
	return kept
}

// ExtractTrustBlocks returns the blocks of a certificate file that end the trust in removed nodes.
func ExtractTrustBlocks(data []byte) []byte {
	recovered := encodeBlock(blockRecoveredNode, findBlock(data, blockRecoveredNode))
	return append(ExtractReplacementBlock(data), recovered...)
}

// encodeBlock returns nil for empty content.
func encodeBlock(blockType string, content []byte) []byte {
	if len(content) == 0 {
		return nil
	}
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}

func encodeCertificate(certificate []byte) []byte { return encodeBlock(blockCertificate, certificate) }

func encodeCertificates(certificates [][]byte) (data []byte) {
	for _, certificate := range certificates {
		data = append(data, encodeCertificate(certificate)...)
	}
	return data
}

func containsCertificate(data []byte, certificate *x509.Certificate) bool {
	for block := range iterateBlocks(data) {
		if bytes.Equal(block.Bytes, certificate.Raw) {
			return true
		}
	}
	return false
}
