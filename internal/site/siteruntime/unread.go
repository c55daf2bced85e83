package siteruntime

import (
	"time"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/site/controller"
)

const (
	// lateTimerDelay is the delay of a timer from which the process is taken to be short of CPU time.
	lateTimerDelay = 50 * time.Millisecond
	// maxWaitingDatagramCount bounds the time for which a flood of packets delays a timer.
	maxWaitingDatagramCount = 16
)

// readWaitingDatagrams handles the session's unread packets, and returns the time afterwards. A late process runs its
// timers before its readers, so it would repeat requests whose answers have arrived, and fall further behind.
// The caller holds the runner's mutex. See journal/renewal-slack.md.
func (r *runner) readWaitingDatagrams() controller.Time {
	session, exists := r.dialer.GetSession().(*connection)
	if exists && session.datagrams != nil {
		var buffer [datagram.MaxPacketSize]byte
		for range maxWaitingDatagramCount {
			size := session.datagrams.readWithoutWaiting(buffer[:])
			if size == 0 {
				break
			}
			r.dialer.HandleDatagram(r.readTime(), session.link, buffer[:size])
		}
	}
	return r.readTime()
}

// readWithoutWaiting returns 0 after any error. It may run while another goroutine waits in Read.
func (s *socket) readWithoutWaiting(buffer []byte) (size int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if count, err := netpoll.ReceiveBytes(int(descriptor), buffer); err == nil {
			size = count
		}
	})
	return size
}

// hasUnreadInput implements controller.Config.HasUnreadInput. The caller holds the runner's mutex.
func (r *runner) hasUnreadInput() bool {
	session, exists := r.dialer.GetSession().(*connection)
	if !exists {
		return false
	}
	hasUnreadDatagram := session.datagrams != nil && session.datagrams.hasUnreadBytes()
	return hasUnreadDatagram || session.stream.NetConn().(*socket).hasUnreadBytes()
}

// hasUnreadBytes is false for a closed socket.
func (s *socket) hasUnreadBytes() bool {
	byteCount := 0
	_ = s.raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return byteCount > 0
}
