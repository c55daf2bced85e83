package tlsstream

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

// The record layer of RFC 8446, section 5.
const (
	headerSize     = 5
	nonceSize      = 12
	maxContentSize = 1 << 14
	maxBodySize    = maxContentSize + 256
	// maxRecordsPerKey is below the 2^24.5 records that one AES-GCM key may seal.
	maxRecordsPerKey = 1 << 24

	contentAlert           = 21
	contentHandshake       = 22
	contentApplicationData = 23
)

// maxIdleCount is the number of calls of ReleaseIdleCiphers after which an unused cipher is released.
const maxIdleCount = 5

type cipherSuite struct {
	keySize int
	newHash func() hash.Hash
	newAEAD func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, newGCM},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, newGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {chacha20poly1305.KeySize, sha256.New, chacha20poly1305.New},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// recordCipher protects one direction of a Stream.
type recordCipher struct {
	suite    *cipherSuite
	secret   []byte
	sequence uint64
	// aead and iv derive from secret. aead is nil while the direction is idle.
	aead      cipher.AEAD
	iv, nonce [nonceSize]byte
	idleCount uint8
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (c *recordCipher) expandLabel(label string, size int) []byte {
	label = "tls13 " + label
	info := string([]byte{0, byte(size), byte(len(label))}) + label + "\x00"
	expanded, _ := hkdf.Expand(c.suite.newHash, c.secret, info, size) // Only an excessive size is an error.
	return expanded
}

// startRecord sets aead and nonce for the next record.
func (c *recordCipher) startRecord() {
	if c.aead == nil {
		c.aead, _ = c.suite.newAEAD(c.expandLabel("key", c.suite.keySize)) // Only a wrong key size is an error.
		c.iv = [nonceSize]byte(c.expandLabel("iv", nonceSize))
	}
	clear(c.nonce[:])
	binary.BigEndian.PutUint64(c.nonce[nonceSize-8:], c.sequence)
	subtle.XORBytes(c.nonce[:], c.nonce[:], c.iv[:])
	c.sequence, c.idleCount = c.sequence+1, 0
}

func (c *recordCipher) updateKey() {
	*c = recordCipher{suite: c.suite, secret: c.expandLabel("traffic upd", len(c.secret))}
}

func (c *recordCipher) releaseIfIdle() {
	c.idleCount = min(c.idleCount+1, maxIdleCount)
	if c.idleCount == maxIdleCount {
		c.aead = nil
	}
}

// sealRecord overwrites buffer with the record of content.
func (c *recordCipher) sealRecord(buffer []byte, contentType byte, content []byte) (record []byte) {
	c.startRecord()
	header := append(buffer[:0], contentApplicationData, 3, 3)
	header = binary.BigEndian.AppendUint16(header, uint16(len(content)+1+c.aead.Overhead()))
	plaintext := append(append(header[headerSize:], content...), contentType)
	return c.aead.Seal(header, c.nonce[:], plaintext, header)
}

// openRecord decrypts record in place.
func (c *recordCipher) openRecord(record []byte) (contentType byte, content []byte, err error) {
	c.startRecord()
	body := record[headerSize:]
	padded, err := c.aead.Open(body[:0], c.nonce[:], body, record[:headerSize])
	plaintext := bytes.TrimRight(padded, "\x00")
	switch {
	case record[0] != contentApplicationData:
		return 0, nil, newProtocolError(alertUnexpectedMessage, "a TLS record has the outer type %d", record[0])
	case err != nil:
		return 0, nil, newProtocolError(alertBadRecordMAC, "a TLS record is not authentic")
	case len(padded) > maxContentSize+1:
		return 0, nil, newProtocolError(alertRecordOverflow,
			"a TLS record has %d bytes of content and padding, which exceeds %d", len(padded)-1, maxContentSize)
	case len(plaintext) == 0:
		return 0, nil, newProtocolError(alertUnexpectedMessage, "a TLS record has no content type")
	}
	return plaintext[len(plaintext)-1], plaintext[:len(plaintext)-1], nil
}
