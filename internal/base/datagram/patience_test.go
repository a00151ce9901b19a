package datagram

import (
	"strings"
	"testing"
	"time"
)

func withPatientPair(t *testing.T, test func(t *testing.T, p *pair)) {
	withPair(t, func(t *testing.T, p *pair) {
		time.Sleep(settle)
		p.caller.flow.hasTime = func(frame []byte) bool { return !strings.Contains(string(frame), "block") }
		test(t, p)
	})
}

// sendLost sends a frame whose datagram is lost, and returns how long it takes to arrive all the same.
func (p *pair) sendLost(frame string, then ...string) time.Duration {
	began, want := time.Now(), len(p.callee.received())+1+len(then)
	p.lose(func(*end) bool { return true })
	p.caller.send([]byte(frame))
	time.Sleep(3 * copyPause)
	p.lose(func(*end) bool { return false })
	for _, next := range then {
		p.caller.send([]byte(next))
	}
	for len(p.callee.received()) < want && time.Since(began) < time.Minute {
		time.Sleep(time.Millisecond)
	}
	return time.Since(began)
}

const promptRepair = 2*oneWay*5/4 + ackDelay + repairSlack + oneWay + 5*time.Millisecond

func TestOneAcknowledgementDoesForAWholeDuty(t *testing.T) {
	withPatientPair(t, func(t *testing.T, p *pair) {
		before := len(p.callee.datagrams())
		for _, frame := range []string{"prepare", "commit", "partial"} {
			p.caller.send([]byte(frame))
			time.Sleep(oneWay + ackGrid)
		}
		time.Sleep(time.Hour)
		if acks, repairs := len(p.callee.datagrams())-before, p.caller.port.Stats().Repairs; acks != 1 || repairs != 0 {
			t.Errorf("%d acknowledgements and %d repairs", acks, repairs)
		}
	})
}

func TestOnlyAFlowsFirstLossIsRepairedLate(t *testing.T) {
	withPatientPair(t, func(t *testing.T, p *pair) {
		if took := p.sendLost("partial"); took > promptRepair+longAckDelay-ackDelay {
			t.Errorf("the first loss took %v", took)
		}
		time.Sleep(5 * time.Minute)
		p.caller.port.mu.Lock()
		p.caller.port.losses.datagrams += lossMemory // other flows have had no loss since
		p.caller.port.mu.Unlock()
		if took := p.sendLost("partial"); took > promptRepair {
			t.Errorf("the second loss took %v", took)
		}
	})
}

func TestALaterFrameShowsThatAPatientOneIsLost(t *testing.T) {
	withPatientPair(t, func(t *testing.T, p *pair) {
		if took := p.sendLost("prepare", "commit"); took > promptRepair {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAFrameWithNoTimeDoesNotWaitBehindAPatientOne(t *testing.T) {
	withPatientPair(t, func(t *testing.T, p *pair) {
		p.caller.send([]byte("partial"))
		time.Sleep(oneWay + time.Millisecond)
		if took := p.sendLost("a block's vote"); took > promptRepair {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALinkThatWaitsHoldsUpNoOtherFlow(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		stuck := &end{pair: p, hold: make(chan struct{})}
		defer close(stuck.hold)
		for range 2 * mostIdleCouriers {
			p.callee.flow.link = stuck
			time.Sleep(settle)
			p.caller.send([]byte("over its budget"))
			p.link()
		}
		time.Sleep(settle)
		p.caller.send([]byte("vote"))
		time.Sleep(oneWay + time.Millisecond)
		if got := len(p.callee.received()); got != 1 {
			t.Errorf("%d frames have come", got)
		}
	})
}
