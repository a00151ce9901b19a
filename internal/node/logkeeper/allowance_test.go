package logkeeper

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Each entry has one watermark, so most of it is votes. The witness serves only this pool.
func TestAHotKeysAllowanceBindsOnlyALargeLogAndANewKeyRenewsIt(t *testing.T) {
	inFork(t, func(f *fork) {
		f.wentOn.RoomMiB = 1
		p, members := f.wentOn.pools()[f.id], testpool.IDs(6, 9)
		outcome := poollog.Outcome{Ticket: manifest.Digest{1}, PublicKey: tbls.PublicKey{1}, Sharing: manifest.Digest{1}}
		next := func() []poollog.Outcome {
			outcome.Generation, outcome.Watermark = 1, testpool.Watermark(max(2, outcome.Watermark.Target+1))
			return []poollog.Outcome{outcome}
		}
		add := func(change poollog.Change) {
			must(f, p.with(func(log *poollog.Log) error { return testpool.Append(log, change) }))
		}
		prepare := func(change func(*poollog.State) poollog.Change) error {
			time.Sleep(poollog.MaxLead + time.Second)
			return p.with(func(log *poollog.Log) error {
				entry := testpool.Next(log.State(), change(log.State()))
				entry.HotKey = log.HotKeyNotice()
				_, err := p.witness(log).Prepare(poollog.Proposal{Round: poollog.MomentOf(time.Now()), Entry: entry})
				if err != nil {
					return err
				}
				votes := testpool.Votes(poollog.Commit, 1, entry, 1, 2, 3)
				return log.Offer([]poollog.Decided{{Entry: entry, Quorum: votes}})
			})
		}
		later := func(*poollog.State) poollog.Change { return poollog.Change{Watermarks: next()} }
		f.order(testpool.Create(members, outcome.Ticket), 1)
		add(poollog.Change{Sharings: []poollog.Outcome{outcome}})
		f.order(poollog.Order{Reshare: []poollog.Move{
			{Ticket: outcome.Ticket, PublicKey: outcome.PublicKey, Generation: 1, Members: members},
		}}, 1)
		add(poollog.Change{Sharings: next()})
		for before := p.stored(); p.stored()-before < 1<<17; {
			add(poollog.Change{Watermarks: next()})
		}
		time.Sleep(time.Duration(outcome.Watermark.Target+9) * testpool.Epoch)
		must(f, prepare(later))

		must(f, os.WriteFile(filepath.Join(f.wentOn.Folder, fmt.Sprintf("%x", f.id[:])+droppedSuffix), make([]byte, 5<<17), 0o600))
		if err := prepare(later); err == nil || !strings.Contains(err.Error(), "pool hot-key") {
			f.Errorf("asked for one more watermark, it says: %v", err)
		}
		must(f, prepare(func(s *poollog.State) poollog.Change {
			return poollog.Change{Mandate: testpool.Mandate(s, testpool.Create(members, manifest.Digest{2}))}
		}))

		hotKey := poollog.HotKey{Number: poollog.MomentOf(time.Now()), Key: manifest.KeyOf(testpool.Key("next"))}
		must(f, f.wentOn.Hear([]poollog.Mandate{*testpool.Mandate(f.wentOn.State(f.id), poollog.Order{HotKey: &hotKey})}))
		must(f, prepare(later))
		must(f, prepare(later))
	})
}
