package siteruntime

// stepStackBytes is a frame that makes the stack large enough for a control step with its history record.
const stepStackBytes = 10 << 10

// growStack enlarges the stack of a new goroutine while it has few frames. A step would otherwise double it three times,
// and the runtime would adjust every frame each time. See journal/site-stalls.md.
//
//go:noinline
func growStack() byte {
	var frame [stepStackBytes]byte
	return readFirstByte(frame[:])
}

// readFirstByte keeps the compiler from removing the frame of growStack.
//
//go:noinline
func readFirstByte(data []byte) byte { return data[0] }
