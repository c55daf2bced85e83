package apitest

import (
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/openadr"
	"zephra.example/zephra/internal/protocol/units"
)

// NewOpenADRClient returns the OpenADR client of a node. Only tests run its methods.
func (c *Cluster) NewOpenADRClient(node units.NodeID) *openadr.Client {
	return openadr.NewClient(backend{Cluster: c, id: node}, (&config.Node{KeyFile: c.KeyFile}).LoadSecretKey)
}
