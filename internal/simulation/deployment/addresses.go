package deployment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/simulation/relay"
)

const (
	// sitesPerSourceAddress keeps the UDP sockets of one address, two for each site, far below Linux's 28,232 ephemeral
	// ports.
	sitesPerSourceAddress = 2_500
	// The source addresses of each cohort share a prefix in 127.0.0.0/8. The first such prefix is left to the nodes.
	cohortPrefixLength = 20
	maxCohortCount     = 1<<(cohortPrefixLength-8) - 1
)

func getCohortAddress(cohort, number int) netip.Addr {
	var address [4]byte
	binary.BigEndian.PutUint32(address[:], uint32(127<<24|(cohort+1)<<(32-cohortPrefixLength)|(number+1)))
	return netip.AddrFrom4(address)
}

// getSourceAddress returns the loopback address of a site, or the zero value if the kernel must select the address.
// An earlier release would refuse that setting.
func (d *Deployment) getSourceAddress(siteIndex int) netip.Addr {
	if d.options.Cluster != nil || d.options.ProductDirectory != "" || d.Plan.Network.RelaysPackets() {
		return netip.Addr{}
	}
	return getCohortAddress(d.Plan.Sites[siteIndex].Cohort, siteIndex/sitesPerSourceAddress)
}

// checkPorts refuses more UDP sockets on the machine's own address than it has ports, which would make the run invalid.
func (d *Deployment) checkPorts() error {
	plan := d.Plan
	if len(plan.Sites) == 0 || plan.Fleet.DisableDatagrams || d.getSourceAddress(0).IsValid() {
		return nil
	}
	socketCount := len(plan.FilterSites(func(index int) bool {
		return d.siteRelays[index] == nil || plan.Network.RelaysPackets()
	}))
	if plan.Fleet.CountSites() > placement.MaxSpareSiteCount && !plan.Fleet.DisableSpare {
		socketCount *= 2 // Each site also has a watch.
	}
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return err
	}
	var first, last int
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		return fmt.Errorf("parse net.ipv4.ip_local_port_range: %w", err)
	}
	if portCount := last - first + 1; socketCount > portCount {
		return fmt.Errorf("the sites of this machine need %d UDP ports, but net.ipv4.ip_local_port_range has %d; "+
			"widen it, or use more site machines", socketCount, portCount)
	}
	return nil
}

func (d *Deployment) openRouter() (err error) {
	if !d.getSourceAddress(0).IsValid() {
		return errors.New("network.routed_cuts needs zephra sim run on one machine, without --product")
	}
	if count := len(d.Plan.Cohorts); count > maxCohortCount {
		return fmt.Errorf("network.routed_cuts: the events divide the sites into %d groups, expected at most %d",
			count, maxCohortCount)
	}
	d.router, err = relay.OpenRouter()
	return err
}

func (d *Deployment) cutRoutes(siteIndexes []int, rule relay.Rule) (undo func() error, err error) {
	var prefixes []netip.Prefix
	for _, cohort := range d.Plan.ListCohorts(siteIndexes) {
		prefixes = append(prefixes, netip.PrefixFrom(getCohortAddress(cohort, 0), cohortPrefixLength).Masked())
	}
	return d.router.CutClients(prefixes, rule)
}
