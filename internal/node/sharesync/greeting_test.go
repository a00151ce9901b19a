package sharesync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// greetedByLarge returns a Syncer with many imported keys, which has greeted operator 2.
func greetedByLarge(t *testing.T, change func(*sharedb.CertifiedShare)) (*Syncer, *sentFrames) {
	var held sharedb.CertifiedShare
	held.Members, held.Shares, held.Doppelganger = manifest.Committee{testpool.Record(2).Member()}, []tbls.PublicKey{{1}}, sharedb.Passed
	y, _ := syncerOf(t, held.Certificate)
	host, c := new(sentFrames), y.ShareDB.Contents()
	y.Host, c.Peers[2] = host, testpool.Record(2)
	for i := range mostUnsummarised + 1 {
		c.Validators.Set(tbls.PublicKey{byte(i), byte(i >> 8)}, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{held}})
	}
	change(c.Validators.Get(tbls.PublicKey{7}).Newest())
	y.handlePeerEvents([]peerEvent{{from: 2}})
	y.greetLinked()
	return y, host
}

func (h *sentFrames) counts() (sent int) {
	for _, msg := range h.messages {
		sent += len(msg.GenerationCounts)
	}
	return sent
}

func TestLargePeersSendAllCountsOnlyIfTheyDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		same := func(*sharedb.CertifiedShare) {}
		for name, change := range map[string]func(*sharedb.CertifiedShare){
			"nothing":       same,
			"a generation":  func(s *sharedb.CertifiedShare) { s.Generation++ },
			"a rank":        func(s *sharedb.CertifiedShare) { s.Rank++ },
			"a sharing":     func(s *sharedb.CertifiedShare) { s.Shares = []tbls.PublicKey{{2}} },
			"a watermark":   func(s *sharedb.CertifiedShare) { s.LowWatermark.Target++ },
			"an open check": func(s *sharedb.CertifiedShare) { s.Doppelganger.State = sharedb.DoppelgangerChecking },
		} {
			y, ours := greetedByLarge(t, same)
			_, theirs := greetedByLarge(t, change)
			y.handlePeerEvents([]peerEvent{{2, MessageFormat.Append([]byte{Tag}, theirs.messages[0])}})
			if sent := ours.counts(); (sent > mostUnsummarised) != (name != "nothing") || len(y.summaries.sentAt) > 0 {
				t.Errorf("with %s different, we have sent %d counts", name, sent)
			}
		}

		y, ours := greetedByLarge(t, same)
		y.summaries.sentAt[2] = time.Now().Add(-summaryPatience)
		if y.syncWithPeers(); ours.counts() <= mostUnsummarised {
			t.Errorf("a peer that sends no summary has got %d counts", ours.counts())
		}
	})
}

func TestAPeerFromAnOldDiskGetsTheCountsWithNoWait(t *testing.T) {
	large, fromLarge := greetedByLarge(t, func(*sharedb.CertifiedShare) {})
	restored, _ := syncerOf(t, manifest.Certificate{})
	fromRestored := new(sentFrames)
	restored.Host = fromRestored
	deliver := func(to *Syncer, messages []*message) {
		for _, msg := range messages {
			to.handlePeerEvents([]peerEvent{{2, MessageFormat.Append([]byte{Tag}, msg)}})
		}
	}
	deliver(restored, fromLarge.messages)
	if deliver(large, fromRestored.messages); fromLarge.counts() <= mostUnsummarised {
		t.Errorf("it has got %d counts", fromLarge.counts())
	}
	if deliver(restored, fromRestored.messages); len(fromRestored.messages) > 1 {
		t.Error("two peers with few counts would answer each other for ever")
	}
}
