package wire

import (
	"strings"

	"zephra.example/zephra/internal/protocol/codec"
)

// MaxSoftwareVersionLength holds the output of `git describe`.
const MaxSoftwareVersionLength = 64

// Controller describes a site's program and certificate. It is zero from an earlier release. Only Hello carries it, so
// a site starts a new session when it changes.
type Controller struct {
	SoftwareVersion string
	// CertificateExpiry is in Unix seconds.
	CertificateExpiry uint32
	// AuthorityGeneration, unless 0, is that of the only authority that the site trusts, and that of its certificate.
	AuthorityGeneration uint32
}

// IsKnown reports whether the site has described itself.
func (c *Controller) IsKnown() bool { return c.CertificateExpiry != 0 }

// SanitizeVersion returns version with "?" for each character outside printable ASCII, within MaxSoftwareVersionLength.
func SanitizeVersion(version string) string {
	version = strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' {
			return '?'
		}
		return character
	}, version)
	return version[:min(len(version), MaxSoftwareVersionLength)]
}

// Renew asks a site to renew its certificate now, by which it learns a new authority. It needs Controller.IsKnown.
type Renew struct{}

func (*Renew) getType() byte { return typeRenew }

func (*Renew) code(*codec.Codec) {}
