package deployment

import (
	"context"
	"errors"
	"net"

	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
)

// replicaLinkAddress reaches relay.CenterAddress with the delay between replicas, under StartLinks.
const replicaLinkAddress = "10.0.0.2"

func newSiteRule(network scenario.Network) relay.Rule {
	loss := relay.Loss{Fraction: network.LossPercent / 100, MeanBurstLength: network.LossBurst}
	return relay.Rule{Delay: network.RoundTrip / 2, Jitter: network.Jitter / 2, Loss: loss}
}

func newReplicaRule(network scenario.Network) relay.Rule {
	return relay.Rule{Delay: network.ReplicaRoundTrip / 2}
}

// StartLinks provides the network of source, without a cluster, until this process exits. The process must be in
// a private network namespace. A later failure of the relay goes to fail.
func StartLinks(source *scenario.Scenario, fail context.CancelCauseFunc) error {
	controllerEnd, relayEnd := net.Pipe()
	go func() {
		defer relayEnd.Close()
		fail(relay.ServePackets(nil, relayEnd, relayEnd))
	}()
	controller, err := relay.NewController(controllerEnd, controllerEnd)
	if err != nil {
		return err
	}
	siteRule, replicaRule := newSiteRule(source.Network), newReplicaRule(source.Network)
	replicaRule.Clients = []string{replicaLinkAddress}
	for index := range source.Fleet.CountSites() {
		siteRule.Clients = append(siteRule.Clients, relay.GetLinkAddress(index).String())
	}
	_, siteErr := controller.AddRule(siteRule)
	_, replicaErr := controller.AddRule(replicaRule)
	return errors.Join(siteErr, replicaErr, relay.SetTCPMinTimeout(source.Network.TCPMinTimeout))
}
