package datagram

import "zephra.example/zephra/internal/platform/prefetch"

// PrefetchBuffers prefetches the memory that the channel points to.
func (c *Channel) PrefetchBuffers() {
	prefetch.Interface(c.cipher.sealer)
	prefetch.Interface(c.cipher.opener)
	prefetch.Slice(c.sentBodies)
	prefetch.Slice(c.receivedBodies)
	prefetch.Slice(c.packet)
	prefetch.Slice(c.messages)
	prefetch.Slice(c.pending)
	prefetch.Slice(c.pendingData)
}

// PrefetchBodies prefetches the bases of the next deltas. It should follow PrefetchBuffers.
func (c *Channel) PrefetchBodies() {
	for _, bodies := range [...]bodySet{c.sentBodies, c.receivedBodies} {
		for index := range bodies {
			prefetch.Slice(bodies[index].body)
		}
	}
}
