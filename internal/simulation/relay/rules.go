package relay

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Rule impairs the connections from some clients to some targets. Rules that overlap add up.
type Rule struct {
	// Clients holds SOCKS5 usernames, or link addresses for ServePackets. Empty matches every client.
	Clients []string `json:"clients,omitempty"`
	// Targets holds destination addresses. Empty matches every destination.
	Targets []string `json:"targets,omitempty"`
	// CutUplink holds what the client sends, and CutDownlink what the target sends, until the rule is removed.
	CutUplink   bool `json:"cut_uplink,omitempty"`
	CutDownlink bool `json:"cut_downlink,omitempty"`
	// Position is where a cut lies, from 0 at the target to 1 at the client. Data that has passed it when the cut
	// begins still arrives. Without it, Serve cuts at the receiver and ServePackets at the sender.
	Position *float64 `json:"position,omitempty"`
	// Delay, plus a uniform random time below Jitter, is added in each direction.
	Delay  time.Duration `json:"delay_ns,omitempty"`
	Jitter time.Duration `json:"jitter_ns,omitempty"`
	// Loss applies only in ServePackets. It does not add up: one matching rule sets it.
	Loss Loss `json:"loss,omitzero"`

	addedAt time.Time
}

// transit is data that arrives now, after duration on the link.
type transit struct {
	route
	isUplink bool
	duration time.Duration
}

// cuts reports whether the rule had cut the link when data passed its position.
func (r *Rule) cuts(data transit) bool {
	isCut, remainingFraction := r.CutDownlink, 0.0
	if r.Position != nil {
		remainingFraction = 1 - *r.Position
	}
	if data.isUplink {
		isCut = r.CutUplink
	}
	if data.isUplink && r.Position != nil {
		remainingFraction = *r.Position
	}
	return isCut && time.Since(r.addedAt) >= time.Duration(remainingFraction*float64(data.duration))
}

// route identifies the two ends of a connection.
type route struct {
	client, target string
}

// conditions is the sum of the rules that match a route.
type conditions struct {
	cutUplink, cutDownlink bool
	delay                  time.Duration
	loss                   Loss
}

// anyClient is the key in ruleTable.byClient of the rules that match every client.
const anyClient = ""

// ruleTable holds the active rules. It is safe for concurrent use.
type ruleTable struct {
	mutex       sync.RWMutex
	byID        map[uint64]*Rule
	byClient    map[string][]*Rule
	ruleRemoved chan struct{}
}

func newRuleTable() *ruleTable {
	return &ruleTable{byID: map[uint64]*Rule{}, byClient: map[string][]*Rule{}, ruleRemoved: make(chan struct{})}
}

func (t *ruleTable) addRule(id uint64, rule *Rule) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(rule.Clients) == 0 {
		rule.Clients = []string{anyClient}
	}
	t.byID[id], rule.addedAt = rule, time.Now()
	for _, client := range rule.Clients {
		t.byClient[client] = append(t.byClient[client], rule)
	}
}

func (t *ruleTable) removeRule(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removed, found := t.byID[id]
	if !found {
		return
	}
	delete(t.byID, id)
	for _, client := range removed.Clients {
		t.byClient[client] = slices.DeleteFunc(t.byClient[client], func(rule *Rule) bool { return rule == removed })
	}
	close(t.ruleRemoved)
	t.ruleRemoved = make(chan struct{})
}

// iterateRules returns the rules that match route. It holds the read lock while it yields.
func (t *ruleTable) iterateRules(route route) iter.Seq[*Rule] {
	return func(yield func(*Rule) bool) {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		for _, client := range [...]string{anyClient, route.client} {
			for _, rule := range t.byClient[client] {
				if (len(rule.Targets) == 0 || slices.Contains(rule.Targets, route.target)) && !yield(rule) {
					return
				}
			}
		}
	}
}

func (t *ruleTable) getConditions(route route) (result conditions) {
	for rule := range t.iterateRules(route) {
		result.cutUplink = result.cutUplink || rule.CutUplink
		result.cutDownlink = result.cutDownlink || rule.CutDownlink
		result.loss = cmp.Or(result.loss, rule.Loss)
		result.delay += rule.Delay + time.Duration(rand.Float64()*float64(rule.Jitter))
	}
	return result
}

// findCut returns nil if no rule holds data, and otherwise a channel that is closed when any rule is next removed.
func (t *ruleTable) findCut(data transit) (ruleRemoved <-chan struct{}) {
	for rule := range t.iterateRules(data.route) {
		if rule.cuts(data) {
			return t.ruleRemoved
		}
	}
	return nil
}

// isCutInTransit reports whether a cut with a position began before data, which left its sender, had passed it.
func (t *ruleTable) isCutInTransit(data transit) bool {
	for rule := range t.iterateRules(data.route) {
		if rule.Position != nil && rule.cuts(data) {
			return true
		}
	}
	return false
}
