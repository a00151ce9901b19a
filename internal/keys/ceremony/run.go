package ceremony

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// syncEvery is after how many batches the table is synced: 6 MiB. More could hold up a sync of the slashing store.
const syncEvery = 64

// run makes each batch that one of the four lacks, and stores the whole table's key and hash.
func (g *meeting) run() error {
	c := g.stored().Charter.withTable(xmss.PublicKey{}, manifest.Digest{})
	if err := g.update(func(r *record) { r.Charter = c }); err != nil {
		return err
	}
	b, err := g.openBatches(c)
	if err != nil {
		return err
	}
	missing, err := g.missing(b)
	if err == nil {
		err = g.makeBatches(c, b, missing)
	}
	if err := cmp.Or(err, b.close()); err != nil {
		return err
	}
	g.enter(keyapi.StageCertificate)
	whole, err := g.withTableAt(c, g.TablePath())
	if err != nil {
		return err
	}
	return g.update(func(r *record) { r.Charter = whole })
}

// withTableAt returns a charter with the key and the hash of a whole table.
func (g *meeting) withTableAt(c *chartered, path string) (*chartered, error) {
	return compute(g.ctx, g.Processors, func() (*chartered, error) {
		tree, hash, err := izarkey.Scan(path, c.parameter(), g.order.Leaves)
		if err != nil {
			return nil, err
		}
		return c.withTable(tree.PublicKey(), hash), nil
	})
}

// missing returns the batches that this run must make. Batch 0 is always one, and comes last, since no later run keeps it.
func (g *meeting) missing(b *batches) (missing []int, _ error) {
	hashes, err := compute(g.ctx, g.Processors, func() ([]batchHash, error) { return b.hashes(g.ctx) })
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(hashes))
	for batch := range hashes {
		values[batch] = hashes[batch][:]
	}
	kept, err := g.compare(values...)
	for batch := 1; batch < len(kept); batch++ {
		if !kept[batch] {
			missing = append(missing, batch)
		}
	}
	return append(missing, 0), err
}

// verdictTime keeps the connections open after a failed check. To close them drops what is under way, so the other
// members would lose the verdict, and blame the network for a lie.
const verdictTime = time.Second

// makeBatches deals the batches out to the parties, so that each is tried once. The first failure ends the run.
func (g *meeting) makeBatches(c *chartered, b *batches, missing []int) error {
	// A liar may have told only some of us that it goes deep. Their batches must not meet the others' on one stream.
	if g.depth != parties {
		mark := sha256.Sum256(fmt.Appendf(nil, "splitkey ceremony: %d parties", g.depth))
		if err := g.all.Confirm("how many batches are under way", mark[:]); err != nil {
			return err
		}
	}
	run, err := g.all.NewRun(c.parameter(), c.Masks)
	if err != nil {
		return err
	}
	finished, failures := make(chan struct{}, len(missing)), make([]error, g.depth)
	var working sync.WaitGroup
	for number := range min(g.depth, len(missing)) {
		working.Go(func() {
			party := run.Party(g.group(number+min(number/parties, 1)), number, g.Processors)
			for i := number; i < len(missing); i += g.depth {
				entries, err := party.Make(uint32(missing[i]*b.leaves), b.leaves)
				if err == nil {
					err = b.put(missing[i], entries)
				}
				if errors.Is(err, mpc.ErrLie) {
					wait.Sleep(g.ctx, verdictTime)
				}
				if failures[number] = err; err != nil {
					g.end(err)
					return
				}
				finished <- struct{}{}
			}
		})
	}
	go func() {
		working.Wait()
		close(finished)
	}()
	err = g.follow(b, b.count-len(missing), finished)
	if lie := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, mpc.ErrLie) }); lie >= 0 {
		return failures[lie]
	}
	return cmp.Or(err, cmp.Or(failures...))
}

// follow counts the batches as they are finished, and saves them from time to time.
func (g *meeting) follow(b *batches, kept int, finished <-chan struct{}) (err error) {
	began, made := time.Now(), 0
	g.noteMade(kept*b.leaves, 0, 0)
	for range finished {
		made++
		g.stall.Reset(g.patience())
		g.noteMade((kept+made)*b.leaves, made*b.leaves, time.Since(began))
		if made%syncEvery == 0 && err == nil {
			if err = cmp.Or(b.sync(), g.update(func(*record) {}), g.CheckStands()); err != nil {
				g.end(err)
			}
		}
	}
	return err
}
