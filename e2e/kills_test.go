package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// Kills every kind of party: 172 kills in journal/evidence/key-faults.md. Off, since that takes minutes. Turn it on, by
// `make key-faults`, after changing a DKG or a resharing.
var everyVictim = flag.Bool("every-victim", false,
	"also kill the operator that leaves, the one that joins, and all at once")

// blow is when to send SIGKILL: as a message between the pool and the watched operator is on its way, which is then
// lost.
// With a file in place of a turn, the pool is stopped short of saving that file.
type blow struct {
	turn int
	file string
}

// killing is a stage on which each validator is made, and then moved from operator 4 to 5, with a kill in either
// command.
type killing struct {
	*stage
	victims []string
	first   map[tbls.PublicKey]manifest.Certificate
	sent    map[string]bool
	kills   int
}

func TestKillsAtEveryStepOfADKG(t *testing.T) {
	tier.Also(t, "key-faults", "-every-victim")
	t.Parallel()
	cases := map[string][]string{"the pool": {"pool"}, "a member": {"2"}}
	if *everyVictim {
		cases["the one that leaves"], cases["the one that "+
			"joins"], cases["all"] = []string{"4"}, []string{"5"}, []string{"2", "1", "3", "4", "5", "pool"}
	}
	for name, victims := range cases {
		for first := 1; first <= killingStages; first++ {
			t.Run(fmt.Sprint(name, " from turn ", first), func(t *testing.T) { killAtEveryStep(t, victims, first) })
		}
	}
}

// killingStages is how many stages share out the turns of one case. Each kill is followed by seconds of waiting.
const killingStages = 3

func killAtEveryStep(t *testing.T, victims []string, firstTurn int) {
	t.Parallel()
	takeTurn(t, stageWork)
	watched := victims[0]
	if watched == "pool" {
		watched = "2"
	}
	k := &killing{stage: newStage(t, watched), victims: victims, first: map[tbls.PublicKey]manifest.Certificate{},
		sent: map[string]bool{}}
	var lastOfCreation, lastOfMove int
	for turn := firstTurn; turn <= max(lastOfCreation, lastOfMove)+killingStages; turn += killingStages {
		if k.create(blow{turn: turn}) {
			lastOfCreation = turn
		}
		if k.move(blow{turn: turn}) {
			lastOfMove = turn
		}
	}
	if victims[0] == "pool" {
		nextBatch := filepath.Join(folder.DepositsDir, fmt.Sprint(len(k.sent)+1), "deposit_data.json")
		for _, file := range []string{nextBatch, folder.ClusterFile} {
			if !k.create(blow{file: file}) || !k.move(blow{file: folder.ClusterFile}) {
				t.Errorf("the pool was not killed before it saved %s", file)
			}
		}
	}
	if t.Logf("%d kills, up to turn %d of a creation and %d of a move", k.kills, lastOfCreation, lastOfMove); lastOfMove < 12 || lastOfCreation < 12 && watched != "5" {
		t.Error("a DKG has more steps than that")
	}
	k.comeBackFromABackup()
	if deposits := readDeposits(t, k.path("pool")); len(deposits) != len(k.first) {
		t.Errorf("%d deposits for %d validators", len(deposits), len(k.first))
	}
	k.devnet("validators", "--wait", "2m")
	k.succeed("pool", k.command("exit", "--all", "--yes"))
}

func (k *killing) create(b blow) (struck bool) {
	k.succeed("pool", k.command("add", k.path("4", operator.RecordFile))) // the last move has retired it
	k.withPool(func(p *coordinator.Pool) error {
		return p.Plan([][]cluster.OperatorID{{1, 2, 3, 4}}, planner.ValidatorOptions{})
	})
	struck = k.survive(b, "create")
	for _, path := range depositFiles(k.path("pool")) {
		if !k.sent[path] {
			k.devnet("deposit", path)
			k.sent[path] = true
		}
	}
	if len(k.sent) != len(k.first) || len(k.sent) != len(k.published()) {
		k.Fatalf("after %+v: %d deposit files, %d keys in them, and %d in the cluster file",
			b, len(k.sent), len(k.first), len(k.published()))
	}
	return struck
}

func (k *killing) move(b blow) (struck bool) {
	struck = k.survive(b, "replace", "op4", "--with", "op5")
	vaults := k.vaults()
	for _, c := range k.published() {
		if c.Generation != 1 || c.Members.Place(4) >= 0 {
			k.Fatalf("after %+v: a validator is in generation %d, on %v", b, c.Generation, c.Members.IDs())
		}
		// A generation is dealt once, so a share that the blow has taken after its receipt would still be missing.
		for place, m := range c.Members {
			if !holds(vaults[m.ID], c.PublicKey, c.Shares[place:place+1]) {
				k.Fatalf("after %+v: the move is done, and operator %d lacks its share", b, m.ID)
			}
		}
	}
	return struck
}

func (k *killing) vaults() map[cluster.OperatorID]*sharedb.Contents {
	vaults := map[cluster.OperatorID]*sharedb.Contents{}
	for _, name := range stageOperators {
		vault := readVault(k.T, k.path(name))
		vaults[vault.Record.ID] = vault
	}
	return vaults
}

func (k *killing) published() []*manifest.Certificate {
	return must(clusterfile.Load(k.path("pool", folder.ClusterFile))).Validators
}

// survive runs a command through a blow, if it gets that far, and looks at the disks.
// The same command must then finish the work.
func (k *killing) survive(b blow, args ...string) (struck bool) {
	var turns atomic.Int32
	due, done := make(chan struct{}, 1), make(chan struct{})
	// A pool that has sent nothing for this long waits for no epoch and no operator.
	const stuckAfter = 10 * time.Second
	stuck := time.AfterFunc(time.Hour, func() { wait.Signal(due) })
	defer stuck.Stop()
	if b.file != "" {
		k.ok(os.MkdirAll(filepath.Dir(k.path("pool", b.file)), 0o700))
		// The pool takes us for another writer of that file, and waits for far longer than stuckAfter.
		rival := must(must(disk.OS(k.path("pool"))).Create(b.file + ".tmp"))
		defer func() { k.ok(rival.Close()) }()
	}
	k.onTurn.Store(new(func() {
		if b.file != "" {
			stuck.Reset(stuckAfter)
		}
		if int(turns.Add(1)) != b.turn {
			return
		}
		due <- struct{}{}
		<-done
		runtime.Goexit() // hangs up
	}))
	command := k.command(append(args, "--timeout", "2s")...)
	select {
	case <-due:
		k.kill(k.victims...)
		struck, k.kills = true, k.kills+1
	case <-command.Exited():
	}
	close(done)
	<-command.Exited()
	if k.onTurn.Store(nil); b.file != "" {
		k.ok(os.RemoveAll(k.path("pool", b.file+".tmp")))
	}
	k.checkDisks(b)
	if struck || !command.State().Success() {
		k.revive()
		k.succeed("pool", k.command(append(args, "--timeout", "5s")...))
		k.checkDisks(b)
	}
	return struck
}

// checkDisks holds every deposit that is out against the operators' vaults.
func (k *killing) checkDisks(b blow) {
	deposits, vaults := readDeposits(k.T, k.path("pool")), k.vaults()
	now, _ := k.chain.SlotAt(time.Now())
	for _, d := range deposits {
		var successor *manifest.Certificate
		for _, vault := range vaults {
			for _, held := range vault.Validators.Get(d.PublicKey).Generations {
				if held.Generation == 0 {
					k.first[d.PublicKey] = held.Certificate
				} else {
					successor = &held.Certificate
				}
			}
		}
		first := k.first[d.PublicKey]
		inUse := []*manifest.Certificate{successor}
		if successor == nil {
			inUse[0] = &first
		} else if now < successor.LowWatermark.Slot {
			inUse = append(inUse, &first)
		}
		for _, c := range inUse {
			if err := c.Verify(); err != nil {
				k.Fatalf("after %+v: a deposit is out for a key with no certificate: %v", b, err)
			}
			holders := 0
			for place, m := range c.Members {
				vault, confirmed := vaults[m.ID], c.Generation == 0 // a deposit takes more than a pending share
				// A certificate that the members have made among themselves has no receipts.
				promised := confirmed || len(c.Receipts) > 0 && c.Receipts[place] != (manifest.Signature{})
				held := holds(vault, d.PublicKey, c.Shares[place:place+1])
				if held {
					holders++
				}
				if promised && !held || confirmed && vault.Validators.Get(d.PublicKey).Generations == nil {
					k.Fatalf("after %+v: a deposit is out, and operator %d lacks its share of generation %d",
						b, m.ID, c.Generation)
				}
			}
			if holders < c.Members.Threshold() {
				k.Fatalf("after %+v: a deposit is out, and generation %d has %d shares", b, c.Generation, holders)
			}
		}
	}
}

// comeBackFromABackup has operator 4 erase its last share, and erase it again after a restore, with no word from the
// pool.
func (k *killing) comeBackFromABackup() {
	k.create(blow{})
	backup := must(os.ReadFile(k.path("4", sharedb.File)))
	k.move(blow{})
	erased := func() bool {
		vault := readVault(k.T, k.path("4"))
		return !slices.ContainsFunc(k.published(), func(c *manifest.Certificate) bool {
			return holds(vault, c.PublicKey, k.first[c.PublicKey].Shares)
		})
	}
	k.eventually("operator 4 erases its shares", erased)
	k.kill("4")
	k.ok(disk.Save(k.path("4", sharedb.File), backup))
	if erased() {
		k.Fatal("the backup has no share")
	}
	k.revive()
	k.eventually("operator 4 erases its shares again", erased)
}
