package siteserver

import (
	"encoding/binary"
	"unsafe"

	"zephra.example/zephra/internal/platform/netpoll"
)

const (
	addressSize = int(unsafe.Sizeof(netpoll.Address{}))
	// inboxHeaderSize is that of a packet's size and source.
	inboxHeaderSize = 2 + addressSize
)

// packetInbox holds the few packets of one connection that wait for the loop. It allocates nothing in a burst.
type packetInbox struct {
	// The first size bytes of storage hold each packet after its header.
	size    int
	storage [384]byte
}

func getAddressBytes(address *netpoll.Address) []byte {
	return (*[addressSize]byte)(unsafe.Pointer(address))[:]
}

// addPacket reports whether packet fits.
func (i *packetInbox) addPacket(packet netpoll.Datagram) bool {
	if i.size+inboxHeaderSize+len(packet.Data) > len(i.storage) {
		return false
	}
	data := binary.LittleEndian.AppendUint16(i.storage[:i.size], uint16(len(packet.Data)))
	i.size = len(append(append(data, getAddressBytes(&packet.Peer)...), packet.Data...))
	return true
}

// takePackets empties the inbox, and iterates over its packets. They are valid until the next addPacket.
func (i *packetInbox) takePackets(yield func(netpoll.Datagram) bool) {
	data := i.storage[:i.size]
	for i.size = 0; len(data) > 0; {
		end := inboxHeaderSize + int(binary.LittleEndian.Uint16(data))
		packet := netpoll.Datagram{Data: data[inboxHeaderSize:end:end]}
		copy(getAddressBytes(&packet.Peer), data[2:])
		if !yield(packet) {
			return
		}
		data = data[end:]
	}
}
