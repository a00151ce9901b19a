package coordinator

import "github.com/splitkey/splitkey/internal/eth/duty"

// keepSilentHistory has an import cover the fuller ones in the log while a member is silent, who may be the only one
// with their certificate. The key then gets a later start, or the job fails: it overrules none of them.
// A watermark that lies further ahead than an import may begin is a thief's, and does not count.
func (p *Pool) keepSilentHistory(j *job, now chainState) {
	v := p.validatorOf(j)
	if v == nil || len(v.Generations) != 1 {
		return
	}
	c := p.current(v)
	if c == nil || !p.State().HasFullerImport(v.Ticket, c.ImportName()) || len(p.summariseValidator(v, c).Silent) == 0 {
		return
	}
	last := now.epoch() + mostLead
	furthest := duty.Watermark{Source: last, Target: last, Slot: now.FirstSlot(last + 1)}
	for _, logged := range p.State().Imports(v.Ticket) {
		if furthest.Covers(logged.LowWatermark) {
			j.atLeast = j.atLeast.Max(logged.LowWatermark)
			j.watermark = j.watermark.Max(logged.LowWatermark)
		}
	}
}
