package siteruntime

import "golang.org/x/sys/unix"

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
