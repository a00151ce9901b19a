package operator

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// Layout: A hail
//
// The frame is the tag 0x86, a kind (1; 1 is a hail, 2 its answer, and 3 the answer of a peer whose beacon node has confirmed
// the present slot), and the hailer's monotonic clock in nanoseconds (8), which the answer repeats.
// It goes to one peer as each slot begins. Until it is answered, it also goes to one committee after another.
// Each peer must have announced it.

const (
	hailTag = 0x86

	hailKind           = 1
	answerKind         = 2
	answerWithNodeKind = 3
)

// hailing is whom we hail, and who has answered.
type hailing struct {
	mu       sync.Mutex
	quickest cluster.OperatorID // the first to answer a hail, when one was last answered
	next     int                // the place of the committee to hail next
	open     []openHail         // those whose answers still count
}

type openHail struct {
	token      time.Duration
	quickest   cluster.OperatorID   // if it was hailed, and has yet to answer
	committee  []cluster.OperatorID // those of its members that have yet to answer
	tolerated  int                  // its f
	isAnswered bool
}

func hailFrame(kind byte, token time.Duration) []byte {
	return binary.BigEndian.AppendUint64([]byte{hailTag, kind}, uint64(token))
}

// hail is a driver.Folder.Hail. A release before v0.5.0 cannot answer, so its link must stand in for that.
func (o *operator) hail(committees []*cluster.Committee, token time.Duration, widely bool) (needsNoAnswer bool) {
	isLinked := func(peer cluster.OperatorID) bool { return peer != o.record.ID && o.links.VersionOf(p2p.ID(peer)) > 0 }
	for _, peer := range o.hailing.choose(committees, o.record.ID, isLinked, token, widely) {
		if o.links.Knows(p2p.ID(peer), hailTag) {
			o.links.Send(p2p.ID(peer), hailFrame(hailKind, token))
		} else if isLinked(peer) {
			// It drops this frame. But a link that has been cut ends only once a frame has had no receipt.
			o.links.Send(p2p.ID(peer), []byte{keeper.TokenTag})
			needsNoAnswer = true
		}
	}
	return needsNoAnswer || len(committees) == 0
}

// choose returns the quickest peer and, for a wide hail or with no such peer, the other members of the next committee with a link.
func (h *hailing) choose(
	committees []*cluster.Committee, self cluster.OperatorID, isLinked func(cluster.OperatorID) bool, token time.Duration, widely bool,
) (peers []cluster.OperatorID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	hail := openHail{token: token}
	if isLinked(h.quickest) {
		hail.quickest = h.quickest
	}
	for tried := 0; (widely || hail.quickest == 0) && len(peers) == 0 && tried < len(committees); tried++ {
		h.next = (h.next + 1) % len(committees)
		if members := committees[h.next].Members; slices.ContainsFunc(members, isLinked) {
			peers = slices.DeleteFunc(slices.Clone(members), func(id cluster.OperatorID) bool { return id == self })
		}
	}
	hail.committee, hail.tolerated = slices.Clone(peers), cluster.Tolerated(len(peers)+1)
	h.open = append(slices.DeleteFunc(h.open, func(old openHail) bool { return token-old.token > recovery.HailLife }), hail)
	if hail.quickest != 0 && !slices.Contains(peers, hail.quickest) {
		peers = append(peers, hail.quickest)
	}
	return peers
}

// hear reports whether an answer was awaited, and what it shows if its sender has no node.
func (h *hailing) hear(from cluster.OperatorID, token time.Duration) (_ recovery.Answer, awaited bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.open {
		hail := &h.open[i]
		at := slices.Index(hail.committee, from)
		if hail.token != token || at < 0 && from != hail.quickest {
			continue
		}
		if !hail.isAnswered {
			hail.isAnswered, h.quickest = true, from
		}
		if from == hail.quickest {
			hail.quickest = 0
		}
		if at < 0 {
			return recovery.Bare, true
		}
		switch hail.committee = slices.Delete(hail.committee, at, at+1); len(hail.committee) {
		case 0:
			return recovery.Enough, true
		case hail.tolerated:
			return recovery.OfQuorum, true
		}
		return recovery.Bare, true
	}
	return recovery.Bare, false
}

// takeHail answers beside the loop, so that our load makes no peer absent.
func (o *operator) takeHail(from cluster.OperatorID, frame []byte) {
	if len(frame) != 2+8 {
		return
	}
	switch kind, token := frame[1], time.Duration(binary.BigEndian.Uint64(frame[2:])); {
	case kind == hailKind && o.driver.HasNode():
		o.Send(from, hailFrame(answerWithNodeKind, token))
	case kind == hailKind:
		o.Send(from, hailFrame(answerKind, token))
	case kind == answerKind || kind == answerWithNodeKind:
		answer, awaited := o.hailing.hear(from, token)
		if kind == answerWithNodeKind {
			answer = recovery.Enough
		}
		if awaited {
			o.driver.HearAnswer(token, answer)
		}
	}
}
