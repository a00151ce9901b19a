package coordinator_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// Each member in turn comes back with no log. A thief of the replaced keys collects one partial signature at a time.
func TestARestoredMemberObeysNoReplacedGuardian(t *testing.T) {
	for _, backup := range []string{"current vault", "old vault", "old vault and node"} {
		t.Run(backup, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				key := w.create(four)[0].PublicKey
				thief, exit, stolenAt := w.pool.Folder().HotKey(), w.signed(w.exitOrder()).Mandates[0], w.slot()
				exits := func(n *node) bool {
					raw, err := n.call(manifest.KeyOf(thief), false)
					if err != nil {
						return false
					}
					defer func() { _ = raw.Close() }()
					conn := &keyapi.Conn{Conn: raw}
					_ = ask(conn, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: exit.Pool})
					_ = ask(conn, keyapi.ShowExits, exit)
					return ask(conn, keyapi.Exit, keyapi.ExitOrder{PublicKey: key}) == nil
				}
				w.equal("the stolen keys work", exits(w.nodes[1]), true)
				oldVaults := map[id]*memdisk.Disk{}
				for m, n := range w.nodes {
					oldVaults[m] = n.disk.Durable()
				}
				w.replaceBothKeys()

				for m, n := range w.nodes {
					n.kill()
					n.last.running.Wait()
					for _, path := range must(filepath.Glob(filepath.Join(n.folder, "????????*.*"))) {
						w.ok(os.Remove(path))
					}
					if backup != "current vault" {
						n.disk = oldVaults[m]
					}
					w.ledger.SetFault(uint32(m), ledger.Fault{Down: backup != "old vault and node", StuckAt: stolenAt})
					n.start()
					if synctest.Wait(); exits(n) {
						w.Errorf("%s has signed an exit for the replaced guardian", n.record.Name)
					}
					w.ledger.SetFault(uint32(m), ledger.Fault{})
					w.pass(1)
				}
				w.allCanExit(1)
			})
		})
	}
}

func (w *world) replaceBothKeys() {
	next := must(folder.MakeGuardianKey(w.path("next-guardian"), password, vault.Light))
	guardian := manifest.Guardian{Keys: []manifest.Key{next}, Threshold: 1}
	w.ok(w.pool.SetGuardian(w.Context(), guardian))
	time.Sleep(poolDelay + time.Minute)
	w.ok(w.pool.SetGuardian(w.Context(), guardian))
	w.ok(os.Rename(w.path("next-guardian"), w.path("guardian")))
	w.reopen()
	must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
}

// For about a second after a start, an operator cannot give a signing limit.
func TestARefreshOutwaitsMembersThatHaveJustStarted(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.at("dealing", 1, func() {
			for _, n := range w.nodes {
				n.unplacedFor.Store(5)
			}
		})
		w.equal("reshared", w.done(w.refresh(), nil).Done, 1)
	})
}

func TestAMemberWithNoBeaconNodeDoesNotWaitOnceForEachValidator(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four, four, four, four, four)
		w.nodes[4].unplacedFor.Store(math.MaxInt64)
		left := map[string]int64{}
		w.pool.Progress = func(step string, _, _ int) { left[step] = w.nodes[4].unplacedFor.Load() }
		const twoWaits = 2 * 152 // a wait asks every 20 ms, for 3 s
		if o, asked := w.refresh(), left["connecting"]-left["proving"]; o.Done != 5 || asked == 0 || asked > twoWaits {
			w.Errorf("%d validators were reshared, and the member asked %d times whether it was placed", o.Done, asked)
		}
		// The second wait is the handover's. The member also asks a few times by itself, which makes no third.
		if asked := math.MaxInt64 - w.nodes[4].unplacedFor.Load(); asked > twoWaits+20 {
			w.Errorf("by the command's end, the member asked %d times whether it was placed", asked)
		}
	})
}

// The pool and all records are older than genesis. Over two thirds of its first operators must confirm one time.
func TestAPoolKeepsItsChainSpecWhenItsOperatorsChange(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		spec := w.spec
		confirmed := func(spec duty.ChainSpec, sequence int, ids ...id) (records []manifest.OperatorRecord) {
			for _, record := range w.records(ids...) {
				record.ConfirmedSpec, record.Sequence = spec, sequence
				records = append(records, must(record.Sign(w.nodes[record.ID].identity)))
			}
			return records
		}
		definition := w.pool.Definition()
		definition = manifest.PoolDefinition{
			Name: "early", Network: network, ChainSpec: spec, Withdrawal: definition.Withdrawal, Policy: definition.Policy,
			Operators: confirmed(duty.ChainSpec{}, 1, four...),
		}
		definition.ChainSpec.GenesisTime = 0
		must(folder.Init(w.path("early"), folder.InitOptions{
			Definition: definition, GuardianFile: w.path("guardian"), Password: password, GuardianPassword: password, Cost: vault.Light,
		}))
		early := w.open("early")
		w.ok(early.UpdateRecords(confirmed(spec, 2, 1, 2)...))
		w.refused("confirm the chain spec", errorOf(early.ChainSpec()))
		w.ok(early.UpdateRecords(confirmed(spec, 2, 3)...))
		w.ok(early.Add(w.Context(), w.records(5, 6)...))
		w.done(early.Replace(w.Context(), 3))
		w.ok(early.Close())
		early = w.open("early")
		w.equal("its chain spec", must(early.ChainSpec()), spec)

		spec.GenesisTime++
		w.ok(early.UpdateRecords(confirmed(spec, 3, 1)...))
		w.refused("confirm the chain spec", errorOf(early.ChainSpec()))
	})
}

func TestASeatlessByzantineOperatorIsAskedLittle(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		falsify(w, []id{5}, keyapi.ReadLog, func(_ id, _ keyapi.None, r *keyapi.Readings) {
			r.Final.Count, r.Head.Count = 1<<40, 1<<40
		})
		var asked atomic.Int64
		w.intercept([]id{5}, func(_ id, _ string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			asked.Add(int64(len(qs)))
			return honest(qs)
		})
		w.status()
		w.done(w.refresh(), nil)
		w.allCanExit(1)
		if asked.Load() == 0 || asked.Load() > 100 {
			w.Errorf("an operator with no seat was asked %d questions", asked.Load())
		}
	})
}

// A Byzantine member says that it holds shares which are lost, and shows their certificate.
func TestAFalseAnswerDoesNotBlockAnImportForGood(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		w.done(w.importKeys(keys))
		lost := w.validators()[0]
		w.loseShares(four...)
		w.restore(nil)
		falsify(w, []id{4}, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) {
			h.Shares = []manifest.Digest{lost.Digest()}
			h.Certified = h.Shares
		})
		falsify(w, []id{4}, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) { s.Certificate = lost })
		w.status()
		w.done(w.importKeys(keys))
		w.pool.Dial = w.dial
		w.allCanExit(1)
	})
}

func TestAFalseEntryLeavesTheStoreWithAWarning(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.reopen()
		w.execute(`UPDATE bodies SET body = x'00' WHERE hash = (SELECT min(hash) FROM bodies)`)
		for _, isWarned := range []bool{true, false} {
			w.done(w.pool.Resume(w.Context()))
			w.clusterFile()
			w.equal("a warning", w.pool.Folder().Store.Warning() != "", isWarned)
			w.reopen()
		}
	})
}

func TestTheLargestHonestMessagesFit(t *testing.T) {
	inWorld(t, 13, func(w *world) {
		w.ok(w.pool.Plan([][]id{w.everyone()}, planner.ValidatorOptions{Compounding: true, Gwei: 2048e9}))
		w.done(w.pool.Create(w.Context()))
		w.done(w.refresh(), nil)
		c := *w.validators()[0]
		for i := range c.Members {
			c.Members[i].ID, c.Former[i].ID = math.MaxUint32, math.MaxUint32
		}
		for i := range c.Handovers {
			c.Handovers[i].From = math.MaxUint32
		}
		// A Byzantine member may pad a certificate with as many unknown fields as a reader takes.
		c.Unknown = codec.Unknown(slices.Concat(codec.Marshal(codec.FirstOptional), codec.Marshal(make([]byte, codec.MaxUnknown-5))))
		c.LowWatermark, c.Receipts = duty.Watermark{Source: 9999999, Target: 9999999, Slot: 999999999}, make([]manifest.Signature, 13)
		exits := w.signed(w.exitOrder()).Mandates[0]
		exits.Exit.Validators = slices.Repeat(exits.Exit.Validators, mandate.MaxItems)
		exits.Signatures = slices.Repeat(exits.Signatures, manifest.MaxGuardianKeys)
		if result, err := keyapi.ShowExits.AskOne(w.connect(1, w.pool.Folder().HotKey()), exits, time.Minute); err != nil ||
			!strings.Contains(result.Refusal, "has not signed") {
			w.Errorf("a member does not read the largest mandate for exits: %v, %v", err, result.Err())
		}
		for name, message := range map[string]any{
			"shown":    keyapi.Result[keyapi.Shown]{Answer: keyapi.Shown{Certificate: &c}},
			"opening":  keyapi.Opening{Session: dkg.Session{ValidatorParameters: c.ValidatorParameters, Members: c.Members, Former: c.Former, Previous: &c}},
			"progress": keyapi.SwitchProgress{Certificate: &c, Sharing: &c.Sharing, Handovers: c.Handovers},
		} {
			if size := len(codec.Marshal(message)); size > 16<<10 {
				w.Errorf("%s takes %d bytes", name, size)
			}
		}
	})
}
