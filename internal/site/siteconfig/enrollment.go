package siteconfig

import "zephra.example/zephra/internal/identity/enrollment"

// GetEnrollmentSettings returns the settings with which site requests and renews its certificate.
func (c Config) GetEnrollmentSettings(site Site) enrollment.Site {
	return enrollment.Site{
		ID: site.ID, Nodes: c.Nodes, Proxy: site.Proxy,
		CAFile: c.CAFile, CertificateFile: site.CertificateFile, KeyFile: site.KeyFile,
	}
}
