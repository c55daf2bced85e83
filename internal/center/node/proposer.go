package node

import (
	"context"
	"log/slog"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
)

// proposalRetryDelay spaces plans while the log refuses proposals, as it does during a leadership transfer.
const proposalRetryDelay = 10 * time.Millisecond

// proposer appends the leader's rounds to the control log.
type proposer struct {
	replica *sharedReplica
	log     *controlLog
	outbox  *recordOutbox
	audit   *auditRecorder
	// restartLeader is called when the log has refused a proposal of term.
	restartLeader func(term uint64)
	logger        *slog.Logger
}

// run returns when ctx ends. The status exchange wakes it at least every contact.FlushInterval.
func (p *proposer) run(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.replica.changed:
		case <-timer.C:
		}
		p.replica.Lock()
		term, plan := p.replica.GetLeaderTerm(), p.replica.Plan(p.replica.readClocks())
		p.replica.Unlock()
		if err := p.proposeCommands(term, plan.Commands); err != nil {
			p.logger.Warn("round not proposed", "term", term, "error", err)
			time.Sleep(proposalRetryDelay)
			p.restartLeader(term)
			continue
		}
		if plan.ProbeToken != 0 {
			p.outbox.addProbe(plan.ProbeToken)
		}
		if plan.WakeAt != 0 {
			timer.Reset(plan.WakeAt.Sub(clock.Now()))
		}
	}
}

func (p *proposer) proposeCommands(term uint64, commands []*fleet.Command) error {
	for _, command := range commands {
		command.AuditedSequence = p.audit.savedSequence.Load()
		data, err := command.Encode()
		if err != nil {
			return err
		}
		if err := p.log.group.Propose(term, data); err != nil {
			return err
		}
	}
	return nil
}
