package node

import (
	"context"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
)

// proposalRetryDelay spaces plans while the log refuses proposals, as it does during a leadership transfer.
const proposalRetryDelay = 10 * time.Millisecond

// runPlanner proposes the leader's rounds. runExchange wakes it at least every contact.FlushInterval.
func (n *node) runPlanner(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.planSignal:
		case <-timer.C:
		}
		n.mutex.Lock()
		term, plan := n.replica.GetLeaderTerm(), n.replica.Plan(n.readClocks())
		n.mutex.Unlock()
		if err := n.proposeCommands(term, plan.Commands); err != nil {
			n.Logger.Warn("round not proposed", "term", term, "error", err)
			time.Sleep(proposalRetryDelay)
			n.restartLeader(term)
			continue
		}
		if plan.ProbeToken != 0 {
			n.outbox.addProbe(plan.ProbeToken)
		}
		if plan.WakeAt != 0 {
			timer.Reset(plan.WakeAt.Sub(clock.Now()))
		}
	}
}

func (n *node) proposeCommands(term uint64, commands []*fleet.Command) error {
	for _, command := range commands {
		command.AuditedSequence = n.auditedSequence.Load()
		data, err := command.Encode()
		if err != nil {
			return err
		}
		if err := n.group.Propose(term, data); err != nil {
			return err
		}
	}
	return nil
}

// restartLeader makes the leader of term forget its rounds in flight. Waiting requests are then repeated.
func (n *node) restartLeader(term uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.replica.GetLeaderTerm() == term {
		n.setLeaderTerm(term)
	}
}
