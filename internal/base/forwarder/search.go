package forwarder

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// openLines dials the candidates that we need. It returns when to look again, which is no later than next, or zero if
// there are no candidates. Unless we are forwarding, we need only those that test our port.
//
// For each candidate that fails or is silent, one more is dialled beside its replacement. So the search doubles its pace
// while it finds nobody, and a pool with two reachable operators among hundreds is searched in two seconds.
// Not so while we are short of a processor: among thousands that are yet to start, the search would take all that is left.
func (n *Node) openLines(next time.Time, forwarding bool) time.Time {
	r := &n.roster
	now, busy := time.Now(), n.isBusy()
	soonest := func(moment time.Time) {
		if moment.Before(next) {
			next = moment
		}
	}
	r.mu.Lock()
	complete := true
	rankings := []ranking{r.checkers}
	if forwarding {
		rankings = r.rankingsAt(now)
	}
	for _, ranking := range rankings {
		wanted := ranking.wanted
		var live, slow, hopeful, passed, handshakes, retries int
		dials := ranking.countDials()
		for _, c := range ranking.candidates {
			have := live + slow/slowLinesForOne
			if have >= wanted || have+hopeful >= wanted+passed || handshakes >= handshakesForOne*wanted {
				break
			}
			if ranking.further && c.neededAt.Equal(now) {
				continue
			}
			c.neededAt = now
			mayDial := (!c.stalled || retries < stalledAtOnce) && (!busy || dials[c.failures > 0] < dialsWhileBusy)
			if c.line == nil && !c.dialling && !now.Before(c.retryAt) && mayDial {
				dials[c.failures > 0]++
				c.dialling = true
				c.graceEnds = now.Add(connectGrace)
				operator := c.Operator
				dialling, giveUp := context.WithCancel(n.ctx)
				c.giveUp = giveUp
				n.workers.Go(func() {
					defer giveUp()
					n.runLine(dialling, c, operator)
				})
			}
			complete = complete && c.tried
			if c.connected && c.failures == 0 {
				handshakes++
			}
			switch {
			case c.line != nil && !busy && c.line.isSlow(now):
				slow++
			case c.line != nil:
				live++
			case c.stalled && c.dialling:
				retries++
			case c.stalled: // it may only be busy, as all may be, so it does not widen the search
			case c.dialling && c.failures == 0 && now.Before(c.graceEnds):
				hopeful++
				soonest(c.graceEnds)
			case c.connected && c.failures == 0: // it gets a replacement, and no more
			case c.dialling:
				passed++
			case !mayDial && c.failures == 0: // it is next, once a dial has ended
				hopeful++
			case !mayDial && !now.Before(c.retryAt):
				passed++
			default:
				passed++
				soonest(c.retryAt)
			}
		}
	}
	for _, c := range r.candidates {
		if c.line != nil && now.Sub(c.neededAt) > surplusLife {
			c.line.hangUp()
		}
	}
	if len(r.candidates) == 0 {
		next = time.Time{}
	}
	r.mu.Unlock()
	if r.allTried.Swap(complete) != complete {
		wait.Signal(n.reach.changed)
	}
	if complete = complete && forwarding; r.complete.Swap(complete) != complete {
		n.tunnels.ForwardersChanged()
	}
	return next
}

// countDials counts the dials under way, by whether they follow a failure.
func (r ranking) countDials() map[bool]int {
	dials := map[bool]int{}
	for _, c := range r.candidates {
		if c.dialling {
			dials[c.failures > 0]++
		}
	}
	return dials
}
