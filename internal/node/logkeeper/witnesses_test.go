package logkeeper

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// court is a pool of nine operators that can call each other. The first four are its witnesses, and the ninth asks.
type court struct {
	*testing.T
	keepers map[cluster.OperatorID]*Keeper
	id      manifest.Digest
	up      []cluster.OperatorID
	upMu    sync.Mutex   // for a change of up while calls are under way
	dials   atomic.Int64 // how many calls were taken
	// earlierRelease has the operators take no call under an operator's identity.
	earlierRelease bool
	echoless       []cluster.OperatorID // these hang up on a telling
	forgetful      []cluster.OperatorID // these have lost their votes
}

func inCourt(t *testing.T, test func(*court)) {
	synctest.Test(t, func(t *testing.T) {
		definition := testpool.Definition(9)
		c := &court{T: t, keepers: map[cluster.OperatorID]*Keeper{}, id: definition.ID()}
		for _, id := range testpool.IDs(1, 9) {
			folder := t.TempDir()
			must(t, os.WriteFile(filepath.Join(folder, "tidewell.json"), definition.Text(), 0o600))
			c.keepers[id] = newKeeper(folder, id, nil)
			c.keepers[id].Dial = c.dial
		}
		test(c)
	})
}

func (c *court) isUp(id cluster.OperatorID) bool {
	c.upMu.Lock()
	defer c.upMu.Unlock()
	return slices.Contains(c.up, id)
}

func (c *court) dial(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
	k, caller := c.keepers[to.ID], manifest.KeyOf(key)
	if !c.isUp(to.ID) || !k.Admits(caller) || c.earlierRelease && k.Lists(caller) {
		return nil, errors.New("it takes no call")
	}
	ours, theirs := net.Pipe()
	echoes := !slices.Contains(c.echoless, to.ID)
	go func() {
		defer func() { _ = theirs.Close() }()
		conn := k.Accept(theirs, caller)
		welcome := func(keyapi.Greeting) (keyapi.Welcome, error) { return keyapi.Welcome{Echoes: echoes}, nil }
		for r, err := conn.Next(time.Hour); err == nil; r, err = conn.Next(time.Hour) {
			if r.Step == keyapi.TellVote.Name && !echoes {
				return
			}
			if handled, _ := k.Serve(context.Background(), conn, r, c.id, caller); !handled {
				_ = keyapi.Greet.Serve(conn, r, keyapi.InTurn(welcome))
			}
		}
	}()
	c.dials.Add(1)
	return whileUp{ours, c, to.ID}, ctx.Err()
}

// whileUp is a call that breaks if it is used while the other end is away.
type whileUp struct {
	net.Conn
	court *court
	to    cluster.OperatorID
}

func (w whileUp) Write(b []byte) (int, error) {
	if !w.court.isUp(w.to) {
		return 0, net.ErrClosed
	}
	return w.Conn.Write(b)
}

func (c *court) at(ids []cluster.OperatorID, do func(*poollog.Log) error) {
	c.Helper()
	for _, id := range ids {
		must(c, c.keepers[id].with(c.id, do))
	}
}

func (c *court) order(order poollog.Order, at ...cluster.OperatorID) {
	c.Helper()
	c.at(at, func(log *poollog.Log) error { return testpool.Order(log, order) })
}

// lock has witness 1 hold a lock on an order, with the prepares of these witnesses.
func (c *court) lock(order poollog.Order, prepared ...cluster.OperatorID) poollog.Standing {
	state := c.keepers[1].State(c.id)
	entry := testpool.Next(state, poollog.Change{Mandate: testpool.Mandate(state, order)})
	return poollog.Standing{Lock: &poollog.Lock{Entry: entry, Prepares: testpool.Votes(poollog.Prepare, 1, entry, prepared...)}}
}

// keepVote gives an operator the ballot that it would have if its votes in the log were real.
func (c *court) keepVote(id cluster.OperatorID) {
	p := c.keepers[id].pools()[c.id]
	_ = p.with(func(log *poollog.Log) error { // a log that cannot be read has no ballot
		stored := log.Storage().(*files)
		notes, err := stored.readNotes()
		must(c, err)
		if notes.Ballot.Head == (poollog.Head{}) && log.State().Witnesses.Has(id) {
			notes.Ballot.Head = poollog.Head{Entry: c.id}
			must(c, stored.SaveNotes(&notes))
			stored.changed = true
		}
		return nil
	})
}

// hear has operator 9 ask for a minute while these operators are up, and returns how far that has come.
func (c *court) hear(up ...cluster.OperatorID) (last Hearing) {
	for _, id := range append([]cluster.OperatorID{9}, up...) {
		if !slices.Contains(c.forgetful, id) {
			c.keepVote(id)
		}
	}
	c.up = up
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	c.keepers[9].HearWitnesses(ctx, c.id, func(h Hearing) { last = h })
	synctest.Wait()
	return last
}

func (c *court) expectWait(h Hearing, lacking int, silent ...cluster.OperatorID) {
	c.Helper()
	var names []string
	for _, id := range silent {
		names = append(names, testpool.Record(id).Name)
	}
	if h.States != nil || h.Lacking != lacking || !slices.Equal(h.Silent, names) {
		c.Errorf("want a wait for %d of %s, got %+v", lacking, strings.Join(names, ", "), h)
	}
}

func (c *court) expectHeight(h Hearing, height uint64) {
	c.Helper()
	if h.States == nil || h.States[len(h.States)-1].Height != height {
		c.Errorf("want a hearing that ends at height %d, got %+v", height, h)
	}
}

func creation(ticket byte) poollog.Order {
	return testpool.Create(testpool.IDs(1, 4), manifest.Digest{ticket})
}

func TestAHearingTakes2fPlus1WitnessesAndAllThatAnyOfThemHas(t *testing.T) {
	for _, earlierRelease := range []bool{false, true} {
		inCourt(t, func(c *court) {
			c.earlierRelease = earlierRelease
			c.order(creation(1), 3, 4)
			c.order(creation(2), 4)
			c.expectWait(c.hear(1, 2, 5, 6, 7, 8), 1, 3, 4)
			c.expectHeight(c.hear(1, 2, 3), 1)
			c.expectHeight(c.hear(1, 2, 3, 4), 2)
		})
	}
}

func TestAHearingGoesOnToTheWitnessesThatTheOldOnesName(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(poollog.Order{Witnesses: testpool.IDs(5, 8)}, 1, 5, 6, 7, 8)
		c.at(testpool.IDs(7, 8), func(log *poollog.Log) error { return testpool.Order(log, creation(1)) })
		c.expectWait(c.hear(1, 2, 3, 4, 5, 6), 1, 7, 8)
		c.expectHeight(c.hear(5, 6, 7), 2)
	})
}

func TestAHearingNeedsTheWitnessesOfATakeoverThatWaits(t *testing.T) {
	inCourt(t, func(c *court) {
		c.at(testpool.IDs(1, 1), func(log *poollog.Log) error {
			return log.Hear(*testpool.Mandate(log.State(), poollog.Order{Takeover: &poollog.Takeover{
				Number: poollog.MomentOf(time.Now()), Kept: c.id, HotKey: manifest.KeyOf(testpool.Key("next")),
				Witnesses: testpool.IDs(5, 8),
			}}))
		})
		c.expectWait(c.hear(1, 2, 3, 4, 5), 2, 6, 7, 8)
		c.expectHeight(c.hear(1, 2, 3, 5, 6, 7), 0)
	})
}

func TestAWitnessOnAnotherBranchDoesNotCount(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(creation(1), 1, 2, 9)
		c.order(creation(2), 3, 4)
		c.order(creation(3), 4)
		c.expectWait(c.hear(1, 2, 3, 4), 1, 3, 4)
	})
}

func TestALockCountsAsAnEntry(t *testing.T) {
	inCourt(t, func(c *court) {
		count := func(lock poollog.Standing) *tally {
			t := &tally{self: testpool.Record(9).Identity, answers: map[manifest.Key]poollog.Standing{
				testpool.Record(1).Identity: lock, testpool.Record(2).Identity: {}, testpool.Record(3).Identity: {},
			}}
			c.at(testpool.IDs(9, 9), func(log *poollog.Log) error { return t.count(c.keepers[9].pools()[c.id].witness(log)) })
			return t
		}
		if t := count(c.lock(creation(1), 1, 2, 3)); t.lacking != 0 || len(t.states) != 2 || len(t.states[1].Validators) != 1 {
			c.Errorf("a lock on a creation gives %+v", t)
		}
		others := poollog.Order{Witnesses: testpool.IDs(5, 8)}
		if t := count(c.lock(others, 1, 2, 3)); t.lacking != 3 {
			c.Errorf("a lock on other witnesses gives %+v", t)
		}
		if t := count(c.lock(others, 1, 2)); t.lacking != 0 || len(t.states) != 1 {
			c.Errorf("a false lock gives %+v", t)
		}
	})
}

func TestABystanderShowsWhatTheWitnessesHaveLostAndStandsForNoneOfThem(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(creation(1), 7)
		c.expectHeight(c.hear(1, 2, 3, 4, 7), 1)
		c.expectWait(c.hear(1, 2, 5, 6, 7, 8), 1, 3, 4)
	})
}

func TestARetiredOperatorShowsWhatTheWitnessesHaveLost(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(poollog.Order{Retire: testpool.IDs(7, 7)}, 1, 2, 3, 4, 7, 9)
		c.order(creation(1), 7)
		c.expectHeight(c.hear(1, 2, 3, 4, 7), 2)
	})
}

// Retired operators are often dead, and a pool may have many.
func TestRetiredOperatorsCrowdNoBystanderOut(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(poollog.Order{Retire: testpool.IDs(5, 7)}, 9)
		for range 20 {
			if drawn := c.keepers[9].DrawBystanders(c.id, 1); len(drawn) != 2 || drawn[0].ID != 8 {
				c.Fatalf("%d are drawn, and the first is operator %d", len(drawn), drawn[0].ID)
			}
		}
	})
}

func TestAWitnessThatKnowsOfALossCountsOnlyOnceItHasTheEntriesAgain(t *testing.T) {
	remembers := func(height uint64) func(manifest.Digest) poollog.Head {
		return func(manifest.Digest) poollog.Head { return poollog.Head{Height: height} }
	}
	t.Run("another witness", func(t *testing.T) {
		inCourt(t, func(c *court) {
			c.keepers[1].RememberBy(remembers(1))
			c.expectWait(c.hear(1, 2, 3), 1, 1, 4)
			c.order(creation(1), 1)
			c.expectHeight(c.hear(1, 2, 3), 1)
		})
	})
	t.Run("one that has decided the last entry, and has no vote on its disk", func(t *testing.T) {
		inCourt(t, func(c *court) {
			c.forgetful = testpool.IDs(1, 1)
			c.order(creation(1), 1, 2, 3)
			c.expectWait(c.hear(1, 2, 3), 1, 1, 4)
		})
	})
	t.Run("we ourselves", func(t *testing.T) {
		inCourt(t, func(c *court) {
			c.order(poollog.Order{Witnesses: []cluster.OperatorID{1, 2, 3, 9}}, 1, 2, 9)
			c.keepers[9].RememberBy(remembers(2))
			c.expectWait(c.hear(1, 2), 1, 3, 9)
		})
	})
	t.Run("one whose log is from before it became a witness", func(t *testing.T) {
		inCourt(t, func(c *court) {
			c.order(poollog.Order{Witnesses: testpool.IDs(5, 8)}, 6, 7, 9)
			c.keepers[5].RememberBy(remembers(2))
			c.expectWait(c.hear(5, 6, 7), 1, 5, 8)
		})
	})
}
