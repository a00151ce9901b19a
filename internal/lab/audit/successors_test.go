package audit

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// reshare gives validator 1 new shares from the second epoch on, with which the fixture signs from now on.
func (f *fixture) reshare() {
	shares, err := tbls.Split(f.keys[1][0], 4, 3, rand.Reader)
	f.must(err)
	successor := record.Successor{Validator: f.cluster.Validators[1], FromEpoch: vote(4).Target.Epoch}
	successor.Shares = nil
	for _, share := range shares {
		successor.Shares = append(successor.Shares, share.PublicKey())
	}
	f.keys[1], f.successors = slices.Concat(f.keys[1][:1], shares), append(f.successors, successor)
}

func TestSuccessors(t *testing.T) {
	handOver := func(f *fixture) {
		f.reshare()
		f.land(1, vote(5), 300)
	}
	tryEach(t, 4, []planted{
		{"a clean handover", func(f *fixture) { f.miss(1, vote(5)); handOver(f) }, nil},
		{"an old share signs on", func(f *fixture) { f.miss(1, vote(5)); f.release(1, vote(5), 200, 2); handOver(f) }, []Rule{Overlap}},
		{"a new share signs early", func(f *fixture) { f.miss(1, vote(5)); handOver(f); f.release(1, vote(1), 200, 2) }, []Rule{Overlap}},
		{"old and new sign a double vote", func(f *fixture) {
			f.miss(1, vote(5))
			f.release(1, otherVote(5), 200, 1, 2, 3)
			handOver(f)
		}, []Rule{Slashable, DoublePartial, Overlap}},
		{"the new shares are of another key", func(f *fixture) {
			f.miss(1, vote(5))
			handOver(f)
			slices.Reverse(f.successors[0].Shares)
		}, []Rule{KeysAndRecord}},
	})
}
