package fleet

import "slices"

// DelaysLateLowerings reports whether every leader gathers new evidence for the sites that keep their floors (E5).
func (s *State) DelaysLateLowerings() bool { return s.hasVersion7() }

// HasEvidence reports whether a contact check has permitted the command to lower floors (E5).
func (c *Command) HasEvidence() bool {
	return c.EvidenceTerm != 0 || slices.ContainsFunc(c.Requests, func(request Request) bool {
		return request.Evidence != nil && request.Evidence.Split == ""
	})
}
