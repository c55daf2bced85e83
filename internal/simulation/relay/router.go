package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// discardTable routes every packet to a device without a carrier. The kernel drops it there without an error.
	discardTable = 100
	// localPriority is that of the rule for loopback addresses, which must follow the rule of each cut.
	localPriority = 30_000
)

// Router cuts ranges of loopback addresses off with the kernel's routing rules. No process then relays a packet, so a cut
// costs no CPU. It needs a private network namespace and the program ip. It is safe for concurrent use.
type Router struct {
	device       int
	lastPriority atomic.Int32
}

// OpenRouter returns a Router without cuts. The caller must call Close.
func OpenRouter() (*Router, error) {
	device, err := openDevice()
	if err != nil {
		return nil, err
	}
	router := &Router{device: device}
	err = errors.Join(
		unix.IoctlSetPointerInt(device, unix.TUNSETCARRIER, 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0),
		runIPCommands([]string{
			fmt.Sprint("route add default dev ", deviceName, " table ", discardTable),
			fmt.Sprint("rule add table local priority ", localPriority),
			"rule delete table local priority 0",
		}),
	)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("prepare the routes for cuts: %w", err), router.Close())
	}
	return router, nil
}

// CutClients applies the cuts of rule to the clients with an address in prefixes, until the returned function is called.
// Cuts may overlap.
func (r *Router) CutClients(prefixes []netip.Prefix, rule Rule) (undo func() error, err error) {
	var additions, deletions []string
	priority := r.lastPriority.Add(1)
	for selector, isCut := range map[string]bool{"from": rule.CutUplink, "to": rule.CutDownlink} {
		for _, prefix := range prefixes {
			if isCut {
				arguments := fmt.Sprintf("%s %v table %d priority %d", selector, prefix, discardTable, priority)
				additions, deletions = append(
					additions,
					"rule add "+arguments,
				), append(
					deletions,
					"rule delete "+arguments,
				)
			}
		}
	}
	return func() error { return runIPCommands(deletions) }, runIPCommands(additions)
}

// Close removes the device.
func (r *Router) Close() error { return unix.Close(r.device) }

func runIPCommands(lines []string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run ip of iproute2: %w: %s", err, output)
	}
	return nil
}
