package deployment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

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
