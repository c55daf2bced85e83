package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
	"sync/atomic"
)

// parseNodeChain reads the certificate that the authority itself has signed, because a node can issue any other.
func parseNodeChain(chain []*x509.Certificate) (nodeID, epoch uint64, isNode bool) {
	subject := chain[max(len(chain)-2, 0)].Subject
	epoch, _ = strconv.ParseUint(subject.SerialNumber, 10, 64)
	_, err := fmt.Sscanf(subject.CommonName, "node-%d", &nodeID)
	return nodeID, epoch, err == nil
}

func newNodeVerifier(minNodeID uint64, minRecoveryEpoch *atomic.Uint64) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		for _, chain := range state.VerifiedChains {
			minEpoch := minRecoveryEpoch.Load()
			if nodeID, epoch, isNode := parseNodeChain(chain); isNode && (nodeID < minNodeID || epoch < minEpoch) {
				return &tls.CertificateVerificationError{
					UnverifiedCertificates: state.PeerCertificates,
					Err: fmt.Errorf("a recovery has removed node %d: min_node_id is %d, and min_recovery_epoch %d",
						nodeID, minNodeID, minEpoch),
				}
			}
		}
		return nil
	}
}

// observeRecoveryEpoch takes the connection of a response, whose node has proved that it holds its key.
func (c *Client) observeRecoveryEpoch(state *tls.ConnectionState) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return
	}
	_, epoch, isNode := parseNodeChain(state.VerifiedChains[0])
	for previous := c.minRecoveryEpoch.Load(); isNode && previous < epoch; previous = c.minRecoveryEpoch.Load() {
		c.minRecoveryEpoch.CompareAndSwap(previous, epoch)
	}
}

// GetMinRecoveryEpoch returns the newest of Config.MinRecoveryEpoch and the epochs of the nodes that have answered. The
// Client refuses earlier nodes. Save it for the next Config.
func (c *Client) GetMinRecoveryEpoch() uint64 { return c.minRecoveryEpoch.Load() }
