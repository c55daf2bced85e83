package presenter

import (
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// ConvertController returns nil unless the site's newest session has described its controller.
func ConvertController(view *round.View, site units.SiteIndex) *client.SiteController {
	controller := &view.Records[site].Controller
	if !controller.IsKnown() {
		return nil
	}
	return &client.SiteController{
		SoftwareVersion:      controller.SoftwareVersion,
		CertificateExpiresAt: time.Unix(int64(controller.CertificateExpiry), 0).UTC(),
	}
}
