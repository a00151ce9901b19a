package migration

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestNoDrawnPastPassesAVoteOrAnUnreadEpoch(t *testing.T) {
	const end, validators = 12, 6
	for seed := range uint64(500) {
		draw := rand.New(rand.NewPCG(seed, 0))
		since, voteIn := map[duty.ValidatorIndex]duty.Epoch{}, map[duty.ValidatorIndex]duty.Epoch{}
		for index := range duty.ValidatorIndex(validators) {
			since[index], voteIn[index] = duty.Epoch(draw.IntN(end+2)), duty.Epoch(draw.IntN(2*end))
		}
		oldest, omitted := duty.Epoch(draw.IntN(end)*draw.IntN(2)), duty.ValidatorIndex(draw.IntN(2*validators))
		past := ReadPast(t.Context(), func(_ context.Context, epoch duty.Epoch, asked []duty.ValidatorIndex) (all []beacon.Reward, _ error) {
			if epoch < oldest {
				return nil, errors.New("pruned")
			}
			for _, index := range asked {
				if reward := (beacon.Reward{Index: index}); index != omitted {
					if voteIn[index] != epoch { // without finality a vote earns nothing
						reward.Source, reward.Target = -1, -1
					}
					all = append(all, reward)
				}
			}
			return all, nil
		}, since, end)
		for index, from := range since {
			shows := index != omitted && max(from, oldest) <= voteIn[index] && voteIn[index] < end
			isUnread := !shows && from < end && (index == omitted || from < oldest)
			if past.Voted[index] != shows || past.Unread[index] != isUnread {
				t.Fatalf("seed %d, validator %d: %+v", seed, index, past)
			}
		}
	}
}

func TestVotesAreLookedForFromWhereFPlusOneMembersKnowOfNone(t *testing.T) {
	const untold = 0
	for _, test := range []struct {
		stored [4]duty.Epoch
		want   duty.Epoch
	}{
		{[4]duty.Epoch{60, 60, 60, 60}, 60}, {[4]duty.Epoch{60, 99, 60, 60}, 60}, {[4]duty.Epoch{1, 70, 1, 71}, 70},
		{[4]duty.Epoch{untold, 99, untold, 60}, 60}, {[4]duty.Epoch{untold, 99, untold, untold}, untold},
	} {
		f := newFleet(t)
		for i, epoch := range test.stored {
			o := f.operators[cluster.OperatorID(5+i)]
			if o.stored = nil; epoch != untold {
				o.stored = &duty.Watermark{Target: epoch}
			}
		}
		var got duty.Epoch
		watch := func(_ []tbls.PublicKey, since map[tbls.PublicKey]duty.Epoch) (_, _ []tbls.PublicKey, _ error) {
			got = since[key]
			return nil, nil, nil
		}
		_, err := f.read(manifest.Digest{}).Opening(t.Context(), f.store(), present, Choices{NamesAllStops: true}, watch)
		if _, isDoubt := errors.AsType[*DoubtError](err); got != test.want || isDoubt != (test.want == untold) {
			t.Errorf("%v: from epoch %d, and %v", test.stored, got, err)
		}
	}
}

func TestAKeyWhosePastIsUnreadMigratesOnlyIfItIsAccepted(t *testing.T) {
	f := newFleet(t)
	watch := func(keys []tbls.PublicKey, _ map[tbls.PublicKey]duty.Epoch) (_, unread []tbls.PublicKey, _ error) {
		return nil, keys, nil
	}
	choices := Choices{NamesAllStops: true}
	_, err := f.read(manifest.Digest{}).Opening(t.Context(), f.store(), present, choices, watch)
	if _, isDoubt := errors.AsType[*DoubtError](err); !isDoubt {
		t.Errorf("got %v", err)
	}
	choices.Accepted = []tbls.PublicKey{key}
	if f.open(testpool.Must(f.read(manifest.Digest{}).Opening(t.Context(), f.store(), present, choices, watch))).InOrder()[0].Halted {
		t.Error("it is halted")
	}
}
