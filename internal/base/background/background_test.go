package background

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/uplink"
)

// pair returns two ends. The first writes through an uplink.
func pair(t *testing.T, u *uplink.Uplink, streams int) (near, far *Conn) {
	a, b := net.Pipe()
	near, far = NewConn(u.Carry(a), streams), NewConn((&uplink.Uplink{Mbit: 1000, Delay: u.Delay, Loss: u.Loss}).Carry(b), streams)
	t.Cleanup(func() {
		near.Close()
		far.Close()
		time.Sleep(time.Minute)
	})
	return near, far
}

func flood(t *testing.T, u *uplink.Uplink) {
	near, far := pair(t, u, 1)
	go func() { _, _ = io.Copy(io.Discard, far.Stream(0)) }()
	go func() {
		for zeros, err := make([]byte, StreamRoom), error(nil); err == nil; {
			_, err = near.Stream(0).Write(zeros)
		}
	}()
}

func TestAStreamThatNobodyReadsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := pair(t, &uplink.Uplink{Mbit: 100, Delay: 10 * time.Millisecond}, 3)
		sent := make([][]byte, 3)
		for i := range sent {
			sent[i] = make([]byte, 2*StreamRoom+i)
			_, _ = rand.Read(sent[i])
			go func() { _, _ = near.Stream(i).Write(sent[i]) }()
		}
		for i := range sent {
			time.Sleep(2 * silenceLimit)
			got := make([]byte, len(sent[i]))
			if _, err := io.ReadFull(far.Stream(i), got); err != nil || !bytes.Equal(got, sent[i]) {
				t.Fatalf("stream %d: %v", i, err)
			}
		}
	})
}

func TestThreeFloodsFillAnUplinkAndLeaveItsQueueShort(t *testing.T) {
	tier.Slow(t)
	for _, c := range []struct {
		mbit           float64
		delay, lasting time.Duration
	}{
		{5, 50 * time.Millisecond, 4 * baseMemory},
		{20, 2 * time.Millisecond, 20 * time.Second},
		{20, 150 * time.Millisecond, 20 * time.Second},
		{200, 17 * time.Millisecond, 5 * time.Second},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				u := &uplink.Uplink{Mbit: c.mbit, Delay: c.delay}
				for range 3 {
					flood(t, u)
				}
				time.Sleep(c.lasting)
				const watched = 5 * time.Second
				before, samples := u.Sent(), u.Watch()
				time.Sleep(watched)
				queue, used := samples(), float64(u.Sent()-before)*8/watched.Seconds()/1e6/c.mbit
				if longest := queue[len(queue)-1]; used < 0.8 || longest > 3*QueueTarget/2 {
					t.Errorf("%.0f%% of the uplink carries our bytes, and a vote waits up to %v", 100*used, longest)
				}
			})
		})
	}
}

// Each flood first takes the others' queue for part of the path.
func TestFloodsThatBeginApartDoNotRaiseTheQueueWithoutEnd(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		u := &uplink.Uplink{Mbit: 2, Delay: 30 * time.Millisecond}
		for range 2 {
			flood(t, u)
			time.Sleep(baseMemory / 2)
		}
		var longest time.Duration
		for range 3600 {
			time.Sleep(time.Second)
			longest = max(longest, u.Queue())
		}
		if longest > 4*QueueTarget {
			t.Errorf("a vote waits up to %v", longest)
		}
	})
}

func TestLostPacketsAreNotTakenForAQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		u := &uplink.Uplink{Mbit: 30, Delay: 50 * time.Millisecond, Loss: 0.01}
		for range 3 {
			flood(t, u)
		}
		time.Sleep(time.Minute)
		if used := float64(u.Sent()) * 8 / 60 / 1e6 / u.Mbit; used < 0.5 {
			t.Errorf("%.0f%% of the uplink carries our bytes", 100*used)
		}
	})
}

func TestAFloodGivesWayToOtherTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece, pieces = 16 << 10, 128
		u := &uplink.Uplink{Mbit: 20, Delay: 20 * time.Millisecond}
		block := func() time.Duration { // its sender keeps 100 ms in the queue, as TCP would
			began := time.Now()
			for range pieces {
				u.Take(piece)
				time.Sleep(u.Queue() - 100*time.Millisecond)
			}
			return u.Take(0).Sub(began)
		}
		alone := block()
		time.Sleep(time.Second)
		flood(t, u)
		time.Sleep(10 * time.Second)
		if beside := block(); beside > alone*5/4 {
			t.Errorf("a block takes %v beside a flood, and %v alone", beside, alone)
		}
	})
}

func TestSilenceEndsAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, theirs) }()
		if _, err := NewConn(ours, 1).Stream(0).Read([]byte{0}); err == nil {
			t.Error("something was read")
		}
	})
}

func TestFramesOutsideTheRulesEndAConnection(t *testing.T) {
	full := append(appendHeader(nil, 0, longestFrame), make([]byte, longestFrame)...)
	for name, frames := range map[string][]byte{
		"an unknown stream":        appendHeader(nil, 2, 0),
		"a long frame":             appendHeader(nil, 0, longestFrame+1),
		"more than the room":       bytes.Repeat(full, StreamRoom/longestFrame+1),
		"a credit for nothing":     appendHeader(nil, creditFrame, 1),
		"an unknown stream's room": appendHeader(nil, creditFrame|2, 0),
		"a receipt for nothing":    appendHeader(nil, receiptFrame, 1),
	} {
		if err := feed(frames); !errors.Is(err, errBroken) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func feed(frames []byte) error {
	ours, theirs := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, theirs) }()
	conn := NewConn(ours, 2)
	_, _ = theirs.Write(frames)
	_, _ = theirs.Write([]byte{0}) // which returns once the frames before it are judged
	_ = theirs.Close()
	return conn.Wait()
}

func FuzzFrames(f *testing.F) {
	f.Add(append(appendHeader(appendHeader(nil, receiptFrame, 0), 1, 2), 7, 7))
	f.Add([]byte("0\x00\x00\xee0"))
	f.Fuzz(func(t *testing.T, frames []byte) {
		allocation.Check(t, frames, func() { _ = feed(frames) })
	})
}

func TestTheOnlyProcessorRestsAsLongAsItWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &Processors{places: make(chan struct{}, 1), rests: true}, time.Now()
		var workers sync.WaitGroup
		for range 100 {
			workers.Go(func() {
				p.Acquire()
				defer p.Release()
				time.Sleep(time.Millisecond)
			})
		}
		if workers.Wait(); time.Since(began) != 198*time.Millisecond {
			t.Errorf("100 ms of work took %v", time.Since(began))
		}
	})
}
