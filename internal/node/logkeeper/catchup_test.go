package logkeeper

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func (k *Keeper) asWitness(use func(poollog.Witness) error) error {
	return k.with(poolID, func(log *poollog.Log) error { return use(k.pools()[poolID].witness(log)) })
}

// caughtUpWitness starts witness 1 from a folder, and has the others answer it.
func caughtUpWitness(t *testing.T, folder string) *Keeper {
	k := newKeeper(folder, 1, nil)
	must(t, k.asWitness(func(w poollog.Witness) error {
		for _, id := range testpool.IDs(2, 4) {
			must(t, newKeeper(newFolder(t), id, nil).asWitness(func(other poollog.Witness) error {
				answer, err := other.Answer(w.Start.Challenge())
				must(t, err)
				return w.CatchUp(poollog.Answers{Answers: []poollog.Answer{answer}})
			}))
		}
		return nil
	}))
	return k
}

// prepare asks for a vote on the first entry of the log, for a key with this ticket.
func (k *Keeper) prepare(round poollog.Moment, ticket byte) error {
	return k.asWitness(func(w poollog.Witness) error {
		mandate := testpool.Mandate(w.Log.State(), testpool.Create(testpool.IDs(1, 4), manifest.Digest{ticket}))
		entry := testpool.Next(w.Log.State(), poollog.Change{Mandate: mandate})
		_, err := w.Prepare(poollog.Proposal{Round: round, Entry: entry})
		return err
	})
}

// An idle log is dropped from memory, and read again. So a witness can lose its vote with no start.
func TestAWitnessWhoseFilesChangeWhileItRunsCatchesUpAgain(t *testing.T) {
	for name, harm := range map[string]func(notes string) error{
		"intact":  nil,
		"removed": os.Remove,
		"damaged": func(notes string) error { return os.Truncate(notes, 9) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				folder := newFolder(t)
				k := caughtUpWitness(t, folder)
				round := poollog.MomentOf(time.Now().Add(poollog.MaxLead))
				must(t, k.prepare(round, 1))
				time.Sleep(idleLife)
				k.pools()[poolID].dropIfIdle()
				if harm == nil {
					must(t, k.prepare(round, 1))
					return
				}
				must(t, harm(testpool.Must(filepath.Glob(filepath.Join(folder, "*.notes")))[0]))
				if k.prepare(round, 2) == nil {
					t.Error("it has prepared two entries in one round")
				}
				if k.prepare(poollog.MomentOf(time.Now().Add(poollog.MaxLead)), 2) == nil {
					t.Error("it votes in a later round, and has heard nobody")
				}
			})
		})
	}
}

// The first keeper is a snapshot of a process with its disk, and the second is how that process went on. The snapshot is
// resumed with both of its clocks at the true time, so it has only stood still.
func TestASnapshotThatHasOnlyStoodStillCatchesUpAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot, wentOn := caughtUpWitness(t, newFolder(t)), caughtUpWitness(t, newFolder(t))
		untilSnapshot, stop := context.WithTimeout(t.Context(), time.Hour)
		defer stop()
		go wentOn.watchForStalls(t.Context())
		snapshot.watchForStalls(untilSnapshot)

		time.Sleep(longestStall + time.Second)
		round := poollog.MomentOf(time.Now())
		must(t, wentOn.prepare(round, 1))
		if snapshot.prepare(round, 2) == nil {
			t.Error("it has prepared two entries in one round")
		}
	})
}

func TestAWitnessThatCatchesUpFetchesEntriesAndNotices(t *testing.T) {
	inCourt(t, func(c *court) {
		c.up = testpool.IDs(2, 4)
		c.order(poollog.Order{Vouch: &poollog.Vouch{}}, c.up...)
		key := poollog.HotKey{Number: poollog.MomentOf(time.Now()), Key: manifest.KeyOf(testpool.Key("another"))}
		c.at(c.up, func(log *poollog.Log) error {
			return log.Hear(*testpool.Mandate(log.State(), poollog.Order{HotKey: &key}))
		})
		p := c.keepers[1].pools()[c.id]
		p.askWitnesses(c.Context())
		if ours := p.brief(); ours.head.Height != 1 || ours.hotKey != key.Key {
			c.Errorf("it has %d entries, and obeys %v", ours.head.Height, ours.hotKey)
		}
	})
}
