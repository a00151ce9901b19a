package coordinator_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

func (w *world) ok(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) done(o *report.Outcome, err error) *report.Outcome {
	w.Helper()
	w.ok(err)
	if o.Err() != nil {
		w.Fatalf("%v\n%v", o.Err(), o)
	}
	return o
}

func (w *world) refused(want string, err error) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		w.Fatalf("got %v, want %q", err, want)
	}
}

// fails expects a command to leave a validator undone, and to say why.
func (w *world) fails(want string, o *report.Outcome) {
	w.Helper()
	if o.Err() == nil || !strings.Contains(o.String(), want) {
		w.Fatalf("%d validators are done, and the command does not say %q:\n%v", o.Done, want, o)
	}
}

func (w *world) equal(what string, got, want any) {
	w.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func blamed(o *report.Outcome) (ids []id) {
	for _, b := range o.Blamed {
		ids = append(ids, b.Operator.ID)
	}
	return ids
}

func (w *world) plan(committees ...[]id) {
	w.Helper()
	w.ok(w.pool.Plan(committees, planner.ValidatorOptions{}))
}

// create makes validators, and waits until they have begun.
func (w *world) create(committees ...[]id) []*manifest.Certificate {
	w.Helper()
	w.plan(committees...)
	w.done(w.pool.Create(w.Context()))
	w.pass(2)
	return w.certificates()
}

// certificates reads and verifies the pool's cluster file.
func (w *world) certificates() []*manifest.Certificate {
	w.Helper()
	file := must(clusterfile.Load(w.path("pool", folder.ClusterFile)))
	_, err := file.Verify(func() {})
	w.ok(err)
	return file.Validators
}

// deposits returns those that a folder has written as fresh ones.
func (w *world) deposits(name string) (all []deposit.Data) {
	for _, path := range must(filepath.Glob(w.path(name, folder.DepositsDir, "*", "deposit_data.json"))) {
		var batch []deposit.Data
		w.ok(json.Unmarshal(must(os.ReadFile(path)), &batch))
		for _, d := range batch {
			w.ok(d.Verify())
		}
		all = append(all, batch...)
	}
	return all
}

func (w *world) status() report.Summary { return must(w.pool.Summary(w.Context())) }

// laneLength returns how many records the chain has of the pool.
func (w *world) laneLength() int { return len(w.ledger.Records(w.pool.State().Lane.ID)) }

// holders returns the members whose disks are sure to hold their share of a certificate.
func (w *world) holders(c *manifest.Certificate) (ids []id) {
	for _, m := range c.Members {
		if _, share := w.nodes[m.ID].stored().ShareOf(c.PublicKey, c.Digest()); share != nil {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func wholeKeys(count int) (keys []coordinator.WholeKey) {
	for range count {
		keys = append(keys, coordinator.WholeKey{Secret: must(tbls.GenerateKey(rand.Reader))})
	}
	return keys
}

func (w *world) importKeys(keys []coordinator.WholeKey) (*report.Outcome, error) {
	return w.pool.Import(w.Context(), keys, 4, 0, planner.ValidatorOptions{Committee: four})
}

// imported imports a key, and has it pass its check.
func (w *world) imported() []coordinator.WholeKey {
	w.Helper()
	keys := wholeKeys(1)
	w.done(w.importKeys(keys))
	w.pass(3)
	w.setChecks(sharedb.Passed, four...)
	return keys
}

// setChecks stands for the operators' chain followers.
func (w *world) setChecks(to sharedb.DoppelgangerCheck, operators ...id) {
	for _, m := range operators {
		w.nodes[m].change(func(c *sharedb.Contents) {
			for key := range c.Validators {
				c.Change(key, func(v *sharedb.ValidatorShares) {
					v.Generations = slices.Clone(v.Generations)
					v.Generations[len(v.Generations)-1].Doppelganger = to
				})
			}
		})
	}
}

// eraseOldShares has every running operator do what its chain follower does once a new generation has begun.
func (w *world) eraseOldShares() {
	for range 2 { // the first round asks for proofs
		for _, n := range w.nodes {
			if p := n.current(); p != nil {
				proved := p.Syncer().Proved(w.Context(), slices.Collect(maps.Values(p.ShareDB.Contents().Replaced())), w.epoch())
				n.change(func(c *sharedb.Contents) { c.Erase(proved) })
			}
		}
		time.Sleep(time.Second)
	}
}

// allCanExit fails unless the pool has so many validators, and the members sign a valid exit for each.
func (w *world) allCanExit(count int) {
	w.Helper()
	exits, o, err := w.pool.SignExits(w.Context(), nil)
	w.done(o, err)
	w.equal("exits", len(exits), count)
	for i, key := range must(w.pool.ExitableKeys(w.Context())) {
		root := w.chain.ExitRoot(exits[i].Message.Epoch, exits[i].Message.Index)
		if !tbls.Verify(key, tbls.Hash(root[:]), exits[i].Signature) {
			w.Errorf("exit %d does not verify", i)
		}
	}
}

// cutAt runs a command whose connections to these operators break at a step. With none named, all break.
func (w *world) cutAt(step string, whom []id, command func()) {
	w.hook(func(of id, toPool bool, b []byte) error {
		request, err := keyapi.RequestFormat.Decode(b[4:])
		if !toPool && err == nil && request.Step == step && (whom == nil || slices.Contains(whom, of)) {
			return errors.New("connection reset")
		}
		return nil
	})
	defer w.hook(nil)
	command()
}

// at does something once, when the pool's command has reported a step so many times.
func (w *world) at(step string, times int, do func()) {
	w.pool.Progress = func(reported string, _, _ int) {
		if strings.HasPrefix(reported, step) {
			if times--; times == 0 {
				do()
			}
		}
	}
}

// killedAt runs a command that dies at a step. The folder is then as it was at that moment, and is opened anew.
func (w *world) killedAt(step string, times int, command func(context.Context)) {
	w.Helper()
	ctx, kill := context.WithCancel(w.Context())
	defer kill()
	w.at(step, times, func() {
		w.ok(os.CopyFS(w.path("image"), os.DirFS(w.path("pool"))))
		kill()
	})
	command(ctx)
	if ctx.Err() == nil {
		w.Fatalf("the command never came to the step %q", step)
	}
	w.ok(errors.Join(w.pool.Close(), os.RemoveAll(w.path("pool")), os.Rename(w.path("image"), w.path("pool"))))
	for _, name := range []string{folder.KeyFile, folder.PayerFile} {
		w.ok(os.Chmod(w.path("pool", name), 0o600))
	}
	w.pool = w.open("pool")
}

// signOffline stands for `pool sign`, with the draft of a command that lacked the guardian.
func (w *world) signOffline(err error) *mandatefile.File {
	w.Helper()
	unsigned, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
	if !isUnsigned {
		w.Fatalf("got %v, want a draft", err)
	}
	w.ok(manifest.Save(w.path("draft.json"), unsigned.File))
	file := must(mandatefile.Load(w.path("draft.json")))
	w.ok(file.Sign(must(folder.LoadGuardianKey(w.path("guardian"), password))))
	return file
}

// sendExported stands for another wallet, with the file of a command that sent nothing.
func (w *world) sendExported(err error) {
	w.Helper()
	exported, isExported := errors.AsType[*sender.ExportedError](err)
	if !isExported {
		w.Fatalf("got %v, want a file of transactions", err)
	}
	var messages []execution.Message
	w.ok(json.Unmarshal(must(os.ReadFile(exported.Path)), &messages))
	w.equal("transactions", len(messages), exported.Transactions)
	for _, message := range messages {
		w.ledger.Submit(message.Call())
	}
	w.ok(os.Remove(exported.Path))
	time.Sleep(slotLength)
}

func errorOf[T any](_ T, err error) error { return err }
