// Package loopback reserves loopback TCP ports for servers that bind them later, or again after a restart.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// The ports are below the ephemeral range, which starts at 16384 on some hosts, so neither an outgoing connection nor
// a listener on port 0 takes one.
const (
	firstPort = 10_000
	portCount = 6_000
)

// Reservation holds an abstract Unix socket for each reserved port, as a lock against the reservations of all
// processes. Its zero value is empty.
type Reservation struct {
	locks []net.PacketConn
}

// ReserveAddresses returns count addresses with consecutive ports that can be bound now.
func (r *Reservation) ReserveAddresses(count int) ([]string, error) {
	var addresses []string
	var err error
	start := rand.IntN(portCount)
	for offset := range portCount {
		port := firstPort + (start+offset)%portCount
		if port == firstPort {
			addresses = nil
		}
		address := fmt.Sprint("127.0.0.1:", port)
		err = r.lockAddress(address)
		if err != nil {
			addresses = nil
			continue
		}
		addresses = append(addresses, address)
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf(
		"found no %d consecutive free loopback ports from %d to %d: %w",
		count,
		firstPort,
		firstPort+portCount-1,
		err,
	)
}

func (r *Reservation) lockAddress(address string) error {
	lock, err := net.ListenPacket("unixgram", "@zephra-port-"+address)
	if err != nil {
		return err
	}
	r.locks = append(r.locks, lock)
	// A child that is forked meanwhile would keep the listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// Close releases every port.
func (r *Reservation) Close() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
}
