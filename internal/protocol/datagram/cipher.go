package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"zephra.example/zephra/internal/protocol/codec"
)

// ExporterLabel derives a Secret from the TLS connection of a session (RFC 8446, section 7.5).
const ExporterLabel = "EXPORTER-zephra-datagram-1"

// Secret holds the key of the site's packets, and then that of the node's.
type Secret [2 * chacha20poly1305.KeySize]byte

// packetCipher protects packets as WireGuard's transport does: ChaCha20-Poly1305 with a key for each direction and
// the packet's counter as the nonce. A packet is the channel ID, the counter and the sealed payload.
type packetCipher struct {
	channelID                    uint64
	sealer, opener               cipher.AEAD
	sentCounter, receivedCounter uint64
	nonce                        [chacha20poly1305.NonceSize]byte
}

func newPacketCipher(secret *Secret, channelID uint64, isSite bool) packetCipher {
	sealer, _ := chacha20poly1305.New(secret[:chacha20poly1305.KeySize]) // Only a wrong key size is an error.
	opener, _ := chacha20poly1305.New(secret[chacha20poly1305.KeySize:])
	if !isSite {
		sealer, opener = opener, sealer
	}
	return packetCipher{channelID: channelID, sealer: sealer, opener: opener}
}

// GetChannelID returns the unauthenticated ID at the start of packet, or 0.
func GetChannelID(packet []byte) uint64 {
	id, _ := binary.Uvarint(packet)
	return id
}

// sealPacket returns the packet, in storage if it fits.
func (c *packetCipher) sealPacket(storage, payload []byte) []byte {
	c.sentCounter++
	packet := slices.Grow(storage[:0], 2*binary.MaxVarintLen64+len(payload)+chacha20poly1305.Overhead)
	header := binary.AppendUvarint(binary.AppendUvarint(packet, c.channelID), c.sentCounter)
	binary.LittleEndian.PutUint64(c.nonce[4:], c.sentCounter)
	plaintext := append(header[len(header):], payload...) // Sealing in place lets payload stay on the stack.
	return c.sealer.Seal(header, c.nonce[:], plaintext, header)
}

// openPacket decrypts the payload in place, and returns the number of packets that are missing before it. It accepts
// only a counter above all earlier ones, which excludes a replay.
func (c *packetCipher) openPacket(packet []byte) (payload []byte, missingCount uint64, isAuthentic bool) {
	fields := codec.Reader{Data: packet}
	fields.ReadUint()
	counter := fields.ReadUint()
	if fields.HasFailed || counter <= c.receivedCounter {
		return nil, 0, false
	}
	binary.LittleEndian.PutUint64(c.nonce[4:], counter)
	payload, err := c.opener.Open(fields.Data[:0], c.nonce[:], fields.Data, packet[:len(packet)-len(fields.Data)])
	if err != nil {
		return nil, 0, false
	}
	missingCount, c.receivedCounter = counter-c.receivedCounter-1, counter
	return payload, missingCount, true
}
