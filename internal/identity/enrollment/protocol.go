// Package enrollment implements both ends of the exchange in which a site obtains or renews its certificate.
// It runs on a node's site listener, selected by ALPN: one JSON request and one JSON response.
package enrollment

import (
	"encoding/json"
	"io"
)

// The ALPN names hold the format version.
const (
	protocolEnroll = "zephra-enroll/1"
	protocolRenew  = "zephra-renew/1"
	maxMessageSize = 64 << 10
)

// request is empty for a renewal. The TLS handshake supplies the public key and proves its possession.
type request struct {
	SiteID string `json:"site_id,omitempty"`
	Secret string `json:"secret,omitempty"`
}

// response holds a PEM chain or an error. IsFinal means that every other node would refuse too.
type response struct {
	Certificate string `json:"certificate,omitempty"`
	// Replacement is an encoded auth.Replacement that is ready for sites.
	Replacement []byte `json:"replacement,omitempty"`
	Error       string `json:"error,omitempty"`
	IsFinal     bool   `json:"final,omitempty"`
}

func readMessage(reader io.Reader, message any) error {
	return json.NewDecoder(io.LimitReader(reader, maxMessageSize)).Decode(message)
}

// RefusalError is the cluster's final refusal of a token.
type RefusalError string

func (e RefusalError) Error() string { return string(e) }
