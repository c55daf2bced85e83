package relay

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// namespaceVariable is set in the environment of the processes in a private network namespace.
	namespaceVariable = "ZEPHRA_PRIVATE_NETWORK"
	devicePath        = "/dev/net/tun"
	deviceName        = "zephra0"
	// deviceQueueLength holds the packets of one round to 32,000 sites. Some kernels refuse longer queues.
	deviceQueueLength = 1<<15 - 1
)

// CenterAddress is the address of the TUN device, at which nodes must listen for sites. It is in
// 10.0.0.0/8, so the kernel routes every result of GetLinkAddress to the device.
var CenterAddress = netip.AddrFrom4([4]byte{10, 0, 0, 1})

// GetLinkAddress returns the address at which one site reaches all nodes, and from which they see it.
func GetLinkAddress(siteIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 128 + byte(siteIndex>>16), byte(siteIndex >> 8), byte(siteIndex)})
}

// IsInPrivateNetwork reports whether this process descends from a command of NewPrivateNetworkCommand.
func IsInPrivateNetwork() bool { return os.Getenv(namespaceVariable) != "" }

// NewPrivateNetworkCommand returns a command that runs this program with the given arguments in a new network
// namespace, which ends with its processes. For a user other than root it also creates a user namespace.
func NewPrivateNetworkCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
	command.Args[0] = os.Args[0]
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return command
}

// CheckPrivileges returns an error unless this process may open a TUN device and create a network namespace.
func CheckPrivileges(ctx context.Context) error {
	if err := unix.Access(devicePath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("packet loss needs read and write access to %s: %w", devicePath, err)
	}
	probe := NewPrivateNetworkCommand(ctx, "--help")
	err := probe.Run()
	if probe.ProcessState == nil {
		return fmt.Errorf("packet loss needs a network namespace; run as root or allow user namespaces: %w", err)
	}
	return nil
}

// openDevice creates the TUN device, and starts it and the loopback interface. It returns a raw descriptor,
// because an os.File would serialize the writes, in which the kernel does the receiver's TCP processing.
func openDevice() (descriptor int, err error) {
	if !IsInPrivateNetwork() {
		return 0, errors.New("a packet relay runs only in the private network namespace of zephra sim run")
	}
	descriptor, err = unix.Open(devicePath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", devicePath, err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	setAddress := func(request *unix.Ifreq, address netip.Addr) { _ = request.SetInet4Addr(address.AsSlice()) }
	setFlags := (*unix.Ifreq).SetUint16
	return descriptor, errors.Join(
		configureInterface(descriptor, deviceName, unix.TUNSETIFF, setFlags, unix.IFF_TUN|unix.IFF_NO_PI),
		configureInterface(socket, deviceName, unix.SIOCSIFTXQLEN, (*unix.Ifreq).SetUint32, deviceQueueLength),
		configureInterface(socket, deviceName, unix.SIOCSIFADDR, setAddress, CenterAddress),
		configureInterface(socket, deviceName, unix.SIOCSIFNETMASK, setAddress, netip.MustParseAddr("255.0.0.0")),
		configureInterface(socket, deviceName, unix.SIOCSIFFLAGS, setFlags, unix.IFF_UP),
		configureInterface(socket, "lo", unix.SIOCSIFFLAGS, setFlags, unix.IFF_UP),
	)
}

// configureInterface calls the ioctl operation on the interface name, with value as its argument.
func configureInterface[T any](descriptor int, name string, operation uint, set func(*unix.Ifreq, T), value T) error {
	request, err := unix.NewIfreq(name)
	if err == nil {
		set(request, value)
		err = unix.IoctlIfreq(descriptor, operation, request)
	}
	if err != nil {
		return fmt.Errorf("configure interface %s with ioctl %#x: %w", name, operation, err)
	}
	return nil
}
