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
	"github.com/splitkey/splitkey/internal/eth/duty"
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

func (w *world) certificates() []*manifest.Certificate { return w.clusterFile().Validators }

// clusterFile reads and verifies the pool's cluster file.
func (w *world) clusterFile() *clusterfile.File {
	w.Helper()
	file := must(clusterfile.Load(w.path("pool", folder.ClusterFile)))
	_, err := file.Verify(func() {})
	w.ok(err)
	return file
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
			for key := range c.Validators.Keys {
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
		if !toPool && asksFor(b, step) && (whom == nil || slices.Contains(whom, of)) {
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
		w.freezeFolder()
		kill()
	})
	command(ctx)
	if ctx.Err() == nil {
		w.Fatalf("the command never came to the step %q", step)
	}
	w.thawFolder()
}

// freezeFolder takes the folder from a command that is killed. That still writes to its open files, hence the image.
func (w *world) freezeFolder() {
	w.takeImage()
	w.ok(os.Rename(w.path("pool"), w.path("frozen")))
}

// thawFolder brings the image back around the folder's own mark, by which a kill differs from a restore.
func (w *world) thawFolder() {
	allButMark := func(dir string) []os.DirEntry {
		return slices.DeleteFunc(must(os.ReadDir(w.path(dir))), func(e os.DirEntry) bool { return e.Name() == "dealt-here.mark" })
	}
	for _, file := range allButMark("frozen") {
		w.ok(os.RemoveAll(w.path("frozen", file.Name())))
	}
	for _, file := range allButMark("image") {
		w.ok(os.Rename(w.path("image", file.Name()), w.path("frozen", file.Name())))
	}
	w.ok(errors.Join(os.RemoveAll(w.path("image")), os.Rename(w.path("frozen"), w.path("image"))))
	w.restoreImage()
}

func (w *world) takeImage() { w.ok(os.CopyFS(w.path("image"), os.DirFS(w.path("pool")))) }

func (w *world) restoreImage() {
	w.ok(errors.Join(w.pool.Close(), os.RemoveAll(w.path("pool")), os.Rename(w.path("image"), w.path("pool"))))
	for _, path := range must(filepath.Glob(w.path("pool", "*.vault"))) {
		w.ok(os.Chmod(path, 0o600))
	}
	w.pool = w.open("pool")
}

// signOffline stands for `pool sign`, with the draft of a command that lacked the guardian.
func (w *world) signOffline(err error, keys ...string) *mandatefile.File {
	w.Helper()
	unsigned, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
	if !isUnsigned {
		w.Fatalf("got %v, want a draft", err)
	}
	w.ok(manifest.Save(w.path("draft.json"), unsigned.File))
	file := must(mandatefile.Load(w.path("draft.json")))
	if keys == nil {
		keys = []string{"guardian"}
	}
	for _, key := range keys {
		w.ok(file.Sign(must(folder.LoadGuardianKey(w.path(key), password))))
	}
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

// validators returns the certificates in the pool's store.
func (w *world) validators() []*manifest.Certificate { return must(w.pool.Validators()) }

func (w *world) certificateOf(key tbls.PublicKey) *manifest.Certificate {
	for _, c := range w.validators() {
		if c.PublicKey == key {
			return c
		}
	}
	return nil
}

func (w *world) refresh() *report.Outcome { return must(w.pool.Refresh(w.Context(), nil)) }

// without sets the members that the pool's commands may leave with no share.
func (w *world) without(ids ...id) { w.pool = w.pool.With(coordinator.Options{Without: ids}) }

// shares returns a key's shares on an operator's disk, pending ones too.
func (n *node) shares(key tbls.PublicKey) (shares []*tbls.SecretKey) {
	c := n.stored()
	for _, held := range c.Validators.Get(key).Generations {
		if held.Share != nil {
			shares = append(shares, held.Share)
		}
	}
	for _, p := range c.Pending {
		if p.PublicKey == key {
			shares = append(shares, p.Share)
		}
	}
	return shares
}

// limit returns the signing limit that an operator has stored for a certificate's shares.
func (n *node) limit(c *manifest.Certificate) (duty.Watermark, bool) {
	limit, stored := n.stored().Limit(sharedb.NameOf(&c.Sharing))
	return limit.Watermark, stored
}

// signers is holders, with those whose shares are pending.
func (w *world) signers(c *manifest.Certificate) (ids []id) {
	for place, m := range c.Members {
		for _, share := range w.nodes[m.ID].shares(c.PublicKey) {
			if share.PublicKey() == c.Shares[place] {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

// loseShares stands for an old disk.
func (w *world) loseShares(operators ...id) {
	for _, m := range operators {
		w.nodes[m].change(func(c *sharedb.Contents) {
			clear(c.Pending)
			c.Validators.Clear()
		})
	}
}

// passChecks ends the doppelganger checks of all operators that run.
func (w *world) passChecks() {
	w.setChecks(sharedb.Passed, slices.DeleteFunc(w.everyone(), func(m id) bool { return w.nodes[m].current() == nil })...)
}

// asksFor reports whether a message on a pool's connection, with its length before it, is a request for a step.
func asksFor(message []byte, step string) bool {
	r, err := keyapi.RequestFormat.Decode(message[4:])
	return err == nil && r.Step == step
}

// oneCommittee fails if operators hold one generation of a key for two lists of members.
func (w *world) oneCommittee(key tbls.PublicKey) {
	w.Helper()
	lists := map[uint32][]id{}
	for _, n := range w.nodes {
		for _, held := range n.stored().Validators.Get(key).Generations {
			if other, seen := lists[held.Generation]; seen && !slices.Equal(other, held.Members.IDs()) {
				w.Fatalf("generation %d is with %v, and with %v", held.Generation, other, held.Members.IDs())
			}
			lists[held.Generation] = held.Members.IDs()
		}
	}
	if len(lists) == 0 {
		w.Fatal("nobody holds the key")
	}
}
