package interop

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const meantLag = 300 * time.Millisecond

// evenEarnings is an epoch in which every holding has one perfect vote in each slot, and we propose in slot 1.
func evenEarnings() *earnings {
	e := &earnings{
		evidence:  evidence{slots: slotsPerEpoch, blocks: map[duty.Slot]block{1: {Proposer: ourHolding.first}, 2: {}}},
		homeHeads: map[duty.Slot]time.Time{2: time.Unix(1, 0)},
	}
	e.proposers = []proposer{{1, ourHolding.first}, {2, 0}}
	for range committeeSize + 1 {
		e.lags = append(e.lags, lag{least: meantLag})
		e.heads = append(e.heads, map[duty.Slot]time.Time{2: e.homeHeads[2].Add(meantLag)})
	}
	for slot := range e.slots {
		for _, h := range []holding{atHome, ourHolding, sharing, alone} {
			e.votes = append(e.votes, vote{slot: slot, Validator: h.first, Head: 14, Target: 26, Source: 14})
		}
	}
	return e
}

func loseTwoHeads(h holding) func(*earnings) {
	return func(e *earnings) {
		for i, v := range e.votes {
			if h.has(v.Validator) && v.slot < 2 {
				e.votes[i].Head = 0
			}
		}
	}
}

func TestEachLossBesidePlainClientsFailsItsOwnFinding(t *testing.T) {
	for want, spoil := range map[string]func(*earnings){
		"":            func(*earnings) {},
		"rewards":     loseTwoHeads(ourHolding),
		"shared node": loseTwoHeads(sharing),
		"blocks":      func(e *earnings) { delete(e.blocks, 1) },
		"imports":     func(e *earnings) { e.heads[committeeSize] = e.homeHeads },
	} {
		e := evenEarnings()
		spoil(e)
		findings := slices.DeleteFunc(e.judge(), func(f finding) bool { return f.verdict == good })
		got := ""
		for _, f := range findings {
			got += f.topic
		}
		if got != want {
			t.Errorf("want only %q to fail, and got %v", want, findings)
		}
	}
}

func TestARelayHoldsAnswersBackInOrder(t *testing.T) {
	tier.RealTime(t)
	listener, err := net.Listen("tcp", loopback+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		if echo, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(echo, echo, 2)
			_ = echo.Close()
		}
	}()
	ours, theirs := net.Pipe()
	nextLag := 50 * time.Millisecond
	go relay(context.Background(), theirs, listener.Addr().String(), func() time.Duration {
		defer func() { nextLag = 0 }()
		return nextLag
	})

	began := time.Now()
	for _, letter := range []string{"a", "b"} {
		if _, err := io.WriteString(ours, letter); err != nil {
			t.Fatal(err)
		}
	}
	answer, err := io.ReadAll(ours)
	if took := time.Since(began); err != nil || string(answer) != "ab" || took < 50*time.Millisecond {
		t.Errorf("got %q after %v, with error %v", answer, took, err)
	}
}
