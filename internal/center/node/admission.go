package node

import (
	"sync"

	"zephra.example/zephra/internal/center/session"
)

// siteAdmission serves sites while the control log is caught up and the node is not draining (R3).
type siteAdmission struct {
	sites *session.Table

	// mutex protects the fields below, and orders the calls of SetServing.
	mutex                  sync.Mutex
	isCaughtUp, isDraining bool
}

func (a *siteAdmission) setCaughtUp(isCaughtUp bool) { a.updateFlag(&a.isCaughtUp, isCaughtUp) }

func (a *siteAdmission) setDraining(isDraining bool) (isChanged bool) {
	return a.updateFlag(&a.isDraining, isDraining)
}

func (a *siteAdmission) updateFlag(flag *bool, value bool) (isChanged bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isChanged = *flag != value
	if isChanged {
		*flag = value
		a.sites.SetDraining(a.isDraining)
		a.sites.SetServing(a.isCaughtUp && !a.isDraining)
	}
	return isChanged
}
