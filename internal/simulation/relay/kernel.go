package relay

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

func readDeviceCounters() (procfs.NetDevLine, error) {
	self, err := procfs.Self()
	if err != nil {
		return procfs.NetDevLine{}, err
	}
	devices, err := self.NetDev()
	return devices[deviceName], err
}

// CountPacketBytes returns the size of all IP packets that were sent to ServePackets, lost ones included.
func CountPacketBytes() (uint64, error) {
	counters, err := readDeviceCounters()
	return counters.TxBytes, err
}

// SetTCPMinTimeout sets the least retransmission timeout in the private network namespace. Zero keeps the default.
func SetTCPMinTimeout(timeout time.Duration) error {
	if timeout == 0 {
		return nil
	}
	if !IsInPrivateNetwork() {
		return errors.New("network.tcp_min_timeout applies only in the private network namespace of zephra sim run")
	}
	err := os.WriteFile("/proc/sys/net/ipv4/tcp_rto_min_us", fmt.Append(nil, timeout.Microseconds()), 0)
	if err != nil {
		return fmt.Errorf("set network.tcp_min_timeout, which needs Linux 6.11: %w", err)
	}
	return nil
}
