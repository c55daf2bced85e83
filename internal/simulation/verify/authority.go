package verify

import "zephra.example/zephra/internal/history"

// checkAuthority checks that a finished replacement has left the site no session under the previous authority.
// The replacement excuses nothing, so checkRenewals finds a site that it has cut off.
func (a *analysis) checkAuthority(s *site) {
	for _, event := range a.events {
		if event.Action != history.ReplaceAuthority || s.decommissionedAt <= event.AppliedAt {
			continue
		}
		if a.countCheck(Authority, s.findSession(event.AppliedAt).authorityGeneration == 0) {
			a.addViolation(Authority, event.AppliedAt,
				"the replacement was finished before site %s had a session under the new authority", s.id)
		}
		for _, session := range s.sessions {
			if session.time > event.AppliedAt && a.countCheck(Authority, session.authorityGeneration == 0) {
				a.addViolation(Authority, session.time,
					"site %s started a session under the previous authority after the replacement", s.id)
			}
		}
	}
}
