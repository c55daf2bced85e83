package siteconfig

import "net"

// GetDialAddress returns the address at which the site reaches the node at nodeAddress, an element of Config.Nodes.
func (s *Site) GetDialAddress(nodeAddress string) string {
	_, port, err := net.SplitHostPort(nodeAddress)
	if err != nil || s.NodeHost == "" {
		return nodeAddress
	}
	return net.JoinHostPort(s.NodeHost, port)
}
