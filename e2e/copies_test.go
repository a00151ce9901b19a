package e2e

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/interop"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	copiesOperators = 12
	copiesScenario  = `
validators: 60
operators: %d
committee_sizes: {4: 1}
slots: %d
slot_ms: 2000
slots_per_epoch: 2
deadline_ms: 1500
block_kb: 1
`
)

// copies is a run whose pool's folder is on two machines, both up to date.
type copies struct {
	*run
	folders []string
	flags   []string
}

func startCopies(t *testing.T, slots int) *copies {
	path := filepath.Join(t.TempDir(), "copies.yaml")
	check(os.WriteFile(path, fmt.Appendf(nil, copiesScenario, copiesOperators, slots), 0o600))
	r := start(t, path, "--keys", "dkg", "--no-partials") // the audit knows the share keys of only one copy
	r.await("cluster.json")
	time.Sleep(100 * time.Millisecond) // for the rest of that file
	public := r.cluster()
	time.Sleep(time.Until(time.UnixMilli(public.StartMS(public.FirstSlot + 1))))

	first, second := filepath.Join(r.dir, "pool"), filepath.Join(t.TempDir(), "pool")
	r.must(os.CopyFS(second, os.DirFS(first)))
	r.must(filepath.WalkDir(second, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	config, err := operator.LoadConfig(filepath.Join(record.OperatorDir(r.dir, 2), operator.ConfigFile))
	r.must(err)
	return &copies{run: r, folders: []string{first, second}, flags: r.poolFlags(config.Beacon[0])}
}

// command runs a command on one copy, and returns its exit code.
func (c *copies) command(folder string, args ...string) int {
	output, code := splitkey(c.T, "", slices.Concat([]string{"pool"}, args, c.flags, []string{"--dir", folder})...)
	c.Logf("pool %s: exit %d\n%.1500s", args[0], code, output)
	return code
}

// race runs a command on both copies at once. A copy whose command fails must succeed when it runs the command again.
func (c *copies) race(args ...string) {
	codes := make([]int, len(c.folders))
	var running sync.WaitGroup
	for i, folder := range c.folders {
		running.Go(func() { codes[i] = c.command(folder, args...) })
	}
	running.Wait()
	for i, folder := range c.folders {
		if codes[i] != 0 && c.command(folder, args...) != 0 {
			c.Errorf("copy %d cannot finish its command", i+1)
		}
	}
}

// committeesOf returns, for each committee that holds a key's newest generation, how many members hold a share.
func (c *copies) committeesOf(key tbls.PublicKey) map[string]int {
	holders := map[string]int{}
	for id := uint32(1); id <= copiesOperators; id++ {
		shares, known := readVault(c.T, record.OperatorDir(c.dir, id)).Validators.Find(key)
		if known && shares.Held() {
			holders[fmt.Sprint(shares.Newest().Members.IDs())]++
		}
	}
	return holders
}

func TestTwoCopiesOfAPoolImportAtOnce(t *testing.T) {
	t.Parallel()
	c := startCopies(t, 20)
	dir := t.TempDir()
	c.must(disk.Save(filepath.Join(dir, "password"), []byte(stagePassword)))
	args := []string{"import", "--no-history", "--keystore-password-file", filepath.Join(dir, "password")}
	var keys []tbls.PublicKey
	for i := range 12 {
		key := must(tbls.GenerateKey(rand.Reader))
		path := filepath.Join(dir, fmt.Sprint(i, ".json"))
		c.must(manifest.Save(path, must(interop.KeystoreOf(key, stagePassword))))
		keys = append(keys, key.PublicKey())
		args = append(args, path)
	}
	c.race(args...)
	c.held()
	for _, key := range keys {
		holders := c.committeesOf(key)
		for _, count := range holders {
			if len(holders) > 1 || count != 4 {
				t.Errorf("one key is held by the committees %v", holders)
				break
			}
		}
		if len(holders) == 0 {
			t.Errorf("nobody holds %v", key)
		}
	}
}

func TestTwoCopiesOfAPoolReplaceAtOnce(t *testing.T) {
	t.Parallel()
	c := startCopies(t, 28)
	before := c.cluster()
	c.race("replace", "operator-1")
	c.held()
	missed, _ := (&replacement{run: c.run, before: before}).attendance()
	for _, v := range before.Validators {
		if len(missed[v.Index]) > 1 {
			t.Errorf("validator %d missed the slots %v", v.Index, missed[v.Index])
		}
		if holders := c.committeesOf(v.PublicKey); len(holders) != 1 {
			t.Errorf("validator %d is held by the committees %v", v.Index, holders)
		}
	}
	for key, shares := range readVault(t, record.OperatorDir(c.dir, 1)).Validators.All {
		if shares.Held() {
			t.Errorf("operator 1 still has a seat in %v", key)
		}
	}
}
