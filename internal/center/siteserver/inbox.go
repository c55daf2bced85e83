package siteserver

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"zephra.example/zephra/internal/platform/netpoll"
)

const (
	addressSize = int(unsafe.Sizeof(netpoll.Address{}))
	// inboxHeaderSize is that of a packet's size and source.
	inboxHeaderSize = 2 + addressSize
)

// packetInbox holds the few packets of one connection that wait for the loop.
type packetInbox struct {
	// The first size bytes of storage hold each packet after its header. An empty inbox has no storage.
	size    int
	storage *inboxStorage
}

type inboxStorage [384]byte

// inboxPool lets the connections share a few buffers, which then stay in the CPU's cache.
var inboxPool = sync.Pool{New: func() any { return new(inboxStorage) }}

func getAddressBytes(address *netpoll.Address) []byte {
	return (*[addressSize]byte)(unsafe.Pointer(address))[:]
}

// addPacket reports whether packet fits.
func (i *packetInbox) addPacket(packet netpoll.Datagram) bool {
	if i.size+inboxHeaderSize+len(packet.Data) > len(i.storage) {
		return false
	}
	if i.storage == nil {
		i.storage = inboxPool.Get().(*inboxStorage)
	}
	data := binary.LittleEndian.AppendUint16(i.storage[:i.size], uint16(len(packet.Data)))
	i.size = len(append(append(data, getAddressBytes(&packet.Peer)...), packet.Data...))
	return true
}

// takePackets empties the inbox, and iterates over its packets. Each is valid during its iteration.
func (i *packetInbox) takePackets(yield func(netpoll.Datagram) bool) {
	if i.storage == nil {
		return
	}
	defer inboxPool.Put(i.storage)
	data := i.storage[:i.size]
	for *i = (packetInbox{}); len(data) > 0; {
		end := inboxHeaderSize + int(binary.LittleEndian.Uint16(data))
		packet := netpoll.Datagram{Data: data[inboxHeaderSize:end:end]}
		copy(getAddressBytes(&packet.Peer), data[2:])
		if !yield(packet) {
			return
		}
		data = data[end:]
	}
}
