package siteserver

import (
	"encoding/binary"
	"unsafe"

	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/datagram"
)

const (
	addressSize = int(unsafe.Sizeof(netpoll.Address{}))
	// inboxHeaderSize is that of a packet's size and source.
	inboxHeaderSize = 2 + addressSize
	// maxInboxSize bounds the bytes of one connection that wait for the loop. A sender repeats a dropped packet.
	maxInboxSize = 2 * (inboxHeaderSize + datagram.MaxPacketSize)
)

// packetInbox holds the packets of one connection that wait for the loop.
type packetInbox struct {
	// data holds each packet after its header. It is in storage while it fits, so that a burst allocates nothing.
	data    []byte
	storage [384]byte
}

func getAddressBytes(address *netpoll.Address) []byte {
	return (*[addressSize]byte)(unsafe.Pointer(address))[:]
}

func (i *packetInbox) addPacket(packet netpoll.Datagram) {
	if i.data == nil {
		i.data = i.storage[:0]
	}
	if len(i.data)+inboxHeaderSize+len(packet.Data) <= maxInboxSize {
		i.data = binary.LittleEndian.AppendUint16(i.data, uint16(len(packet.Data)))
		i.data = append(append(i.data, getAddressBytes(&packet.Peer)...), packet.Data...)
	}
}

func (i *packetInbox) iteratePackets(yield func(packet []byte, source netpoll.Address) bool) {
	for data := i.data; len(data) > 0; {
		var source netpoll.Address
		copy(getAddressBytes(&source), data[2:])
		end := inboxHeaderSize + int(binary.LittleEndian.Uint16(data))
		if !yield(data[inboxHeaderSize:end:end], source) {
			return
		}
		data = data[end:]
	}
}

func (i *packetInbox) removePackets() { i.data = nil }
