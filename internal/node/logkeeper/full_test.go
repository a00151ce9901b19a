package logkeeper

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// fill gives some operators a second pool and a room of 1 MiB, of which dropped entries take so many bytes.
func (c *court) fill(bytes int, ids ...cluster.OperatorID) {
	for _, id := range ids {
		k := c.keepers[id]
		k.RoomMiB = 1
		dropped := filepath.Join(k.Folder, fmt.Sprintf("%x", c.id[:])+droppedSuffix)
		must(c, os.WriteFile(dropped, make([]byte, bytes), 0o600))
		must(c, os.WriteFile(filepath.Join(k.Folder, "other.json"), otherPool.Text(), 0o600))
	}
	time.Sleep(2 * scanLife)
}

// The witnesses cannot save the entry that names the next guardian, and so cannot take that guardian's takeover.
// Its witnesses may have decided a watermark since.
func TestFullWitnessesThatCannotHearOfATakeoverClearNobody(t *testing.T) {
	inCourt(t, func(c *court) {
		heir := testpool.Key("the next guardian")
		state := c.keepers[5].State(c.id)
		guardian := manifest.Guardian{Keys: []manifest.Key{manifest.KeyOf(heir)}, Threshold: 1}
		order := testpool.Mandate(state, poollog.Order{Guardian: &guardian})
		c.at(testpool.IDs(1, 8), func(log *poollog.Log) error { return testpool.Append(log, poollog.Change{Mandate: order}) })
		c.fill(1<<20, 1, 2, 3, 4)
		for _, id := range testpool.IDs(1, 8) {
			_ = c.keepers[id].with(c.id, func(log *poollog.Log) error {
				return testpool.Append(log, poollog.Change{Confirm: new(order.Digest())})
			})
		}
		state = c.keepers[5].State(c.id)
		notice := testpool.Mandate(state, poollog.Order{Takeover: &poollog.Takeover{
			Number: poollog.MomentOf(time.Now()), KeptHeight: state.Height, Kept: state.Entry,
			HotKey: manifest.KeyOf(testpool.Key("next")), Witnesses: testpool.IDs(5, 8),
		}}, heir)
		for _, id := range testpool.IDs(1, 8) {
			if err := c.keepers[id].Hear([]poollog.Mandate{*notice}); (err == nil) != (id > 4) {
				c.Fatalf("operator %d says of the takeover: %v", id, err)
			}
		}
		c.expectWait(c.hear(1, 2, 3, 4), 3, 1, 2, 3, 4)
	})
}

// The same for witnesses that were named after their logs had filled, and that take themselves for bystanders.
func TestAFullLogShowsNoBriefStanding(t *testing.T) {
	inCourt(t, func(c *court) {
		c.at(testpool.IDs(5, 8), func(*poollog.Log) error { return nil })
		c.fill(1<<20, 5, 6, 7, 8)
		c.order(poollog.Order{Witnesses: testpool.IDs(5, 8)}, 9)
		c.expectWait(c.hear(5, 6, 7, 8), 3, 5, 6, 7, 8)
	})
}

// Three witnesses lack an entry. The fourth shows it, and the member cannot save it.
func TestAMemberThatCannotSaveWhatItIsShownEndsNoHearing(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(creation(1), 4)
		c.fill(1<<20, 9)
		if h := c.hear(1, 2, 3, 4); h.States != nil || !h.Full {
			c.Errorf("it has come as far as %+v", h)
		}
		c.keepers[9].RoomMiB = 2
		c.expectHeight(c.hear(1, 2, 3, 4), 1)
	})
}

// So a thief of the hot key silences no witness that it needs, and no thief hides what waits by filling the log.
func TestWitnessesStopVotingWhileTheyStillAnswer(t *testing.T) {
	inFork(t, func(f *fork) {
		f.fill(7<<17, 1, 2, 3, 4)
		if err := f.vote(f.wentOn, 1, 2, 3, 4); err == nil || !strings.Contains(err.Error(), "pool_log_mib") {
			f.Errorf("asked for a vote, it says: %v", err)
		}
		f.fill(7<<17-1, 1, 2, 3, 4)
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		tickets := make([]manifest.Digest, poollog.MaxItems)
		for i := range tickets {
			tickets[i] = manifest.Digest{byte(i), 1}
		}
		f.order(testpool.Create(testpool.IDs(1, 4), tickets...), 1, 2, 3, 4)
		f.expectHeight(f.hear(1, 2, 3, 4), 1)
	})
}

// It would have held the notice where the pool's status could not see it.
func TestAFullLogEndorsesNoTakeover(t *testing.T) {
	inCourt(t, func(c *court) {
		c.up = testpool.IDs(5, 6)
		state := c.keepers[5].State(c.id)
		notice := testpool.Mandate(state, poollog.Order{Takeover: &poollog.Takeover{
			Number: poollog.MomentOf(time.Now()), Kept: c.id, HotKey: manifest.KeyOf(testpool.Key("next")),
			Witnesses: testpool.IDs(5, 8),
		}})
		c.fill(1<<20, 5)
		c.at(c.up, func(log *poollog.Log) error { return log.Hear(*notice) })
		time.Sleep(state.Delay)
		for _, id := range c.up {
			conn := testpool.Must(c.keepers[9].Call(c.Context(), c.id, testpool.Record(id)))
			if _, err := askOne(conn, keyapi.Endorse, notice.Digest()); (err == nil) != (id == 6) {
				c.Errorf("operator %d says: %v", id, err)
			}
			must(c, conn.Close())
		}
	})
}

// The witnesses serve only this pool, and operator 9 another too. All have the same setting.
func TestAThiefOfTheHotKeyKeepsNoMemberFromItsClearing(t *testing.T) {
	inFork(t, func(f *fork) {
		f.fill(3<<18, 9)
		f.wentOn.RoomMiB = 1
		must(f, os.WriteFile(filepath.Join(f.wentOn.Folder, fmt.Sprintf("%x", f.id[:])+droppedSuffix), make([]byte, 3<<18), 0o600))
		change := func(change poollog.Change) {
			f.at(testpool.IDs(1, 4), func(log *poollog.Log) error { return testpool.Append(log, change) })
		}
		var tickets []manifest.Digest
		var moves []poollog.Move
		var outcomes []poollog.Outcome
		for i := range byte(128) {
			ticket, key := manifest.Digest{i, 1}, tbls.PublicKey{i, 1}
			tickets = append(tickets, ticket)
			moves = append(moves, poollog.Move{Ticket: ticket, PublicKey: key, Generation: 1, Members: testpool.IDs(6, 9)})
			outcomes = append(outcomes, poollog.Outcome{Ticket: ticket, PublicKey: key, Sharing: ticket})
		}
		inEpoch := func(epoch duty.Epoch) []poollog.Outcome {
			later := slices.Clone(outcomes)
			for i := range later {
				later[i].Generation, later[i].Watermark = 1, testpool.Watermark(epoch)
			}
			return later
		}
		f.order(testpool.Create(testpool.IDs(6, 9), tickets...), 1, 2, 3, 4)
		change(poollog.Change{Sharings: outcomes})
		f.order(poollog.Order{Reshare: moves}, 1, 2, 3, 4)
		change(poollog.Change{Sharings: inEpoch(2)})

		time.Sleep(2 * testpool.Epoch)
		for epoch := duty.Epoch(3); epoch < 60; epoch++ {
			time.Sleep(testpool.Epoch)
			stolen, p := poollog.Change{Watermarks: inEpoch(epoch)}, f.wentOn.pools()[f.id]
			if _, err := p.vote(f.Context(), func(log *poollog.Log) (poollog.Vote, error) {
				entry := testpool.Next(log.State(), stolen)
				return p.witness(log).Prepare(poollog.Proposal{Round: poollog.MomentOf(time.Now()), Entry: entry})
			}); err != nil {
				if !strings.Contains(err.Error(), "pool_log_mib") {
					f.Fatal(err)
				}
				break
			}
			change(stolen)
		}
		if h := f.hear(1, 2, 3, 4); h.States == nil {
			f.Errorf("the thief has filled its log: %+v", h)
		}
	})
}
