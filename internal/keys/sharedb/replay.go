package sharedb

import (
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
)

var errMisfit = errors.New("the share database's changes do not fit together: restore it from a backup")

// erasedShare stands for a share that the vault no longer has, until a later change removes it.
var erasedShare = new(tbls.SecretKey)

// nameOfErased is that of no share.
var nameOfErased = vault.SecretName{1}

type sharesByName map[vault.SecretName]*tbls.SecretKey

func (shares sharesByName) find(name vault.SecretName) *tbls.SecretKey {
	if share := shares[name]; share != nil || name == (vault.SecretName{}) {
		return share
	}
	return erasedShare
}

// replay returns the state after all of a vault's changes.
func replay(opened *vault.Opened) (*Contents, error) { return replayWith(opened, func(*Contents) {}) }

// replayWith lets repair remove each erasedShare that no change has.
func replayWith(opened *vault.Opened, repair func(*Contents)) (c *Contents, err error) {
	shares := make(sharesByName, len(opened.Secrets))
	for i := range opened.Secrets {
		if shares[opened.Secrets[i].Name()], err = tbls.SecretKeyFromBytes(opened.Secrets[i][:]); err != nil {
			return nil, err
		}
	}
	c, repeats, table := &Contents{}, newRepeats(), new(builder)
	table.expect(len(opened.Secrets))
	for change, err := range decodeAhead(opened.Data) {
		if err == nil {
			err = change.complete(c, shares, repeats)
		}
		if err != nil {
			return nil, err
		}
		c = c.after(change, table)
	}
	table.trim(&c.Validators)
	repair(c)
	for share := range c.shares {
		if share == erasedShare {
			return nil, errMisfit
		}
	}
	for name, limit := range c.Limits {
		c.setLimit(name, limit)
	}
	c.mend()
	c.Validators.settle()
	return c, nil
}

// decodeAhead decodes each change on another core, while the one before is built into the table. The two take about as long.
func decodeAhead(stored iter.Seq2[[]byte, error]) iter.Seq2[*difference, error] {
	return func(yield func(*difference, error) bool) {
		var failure error
		decoded, stop := make(chan *difference), make(chan struct{})
		go func() {
			defer close(decoded)
			for data, err := range stored {
				var change *difference
				if err == nil {
					change, err = decodeChange(data)
				}
				if failure = err; err != nil {
					return
				}
				select {
				case decoded <- change:
				case <-stop:
					return
				}
			}
		}()
		goesOn := true
		for change := range decoded { // to its end, so that the file is no longer read when we return
			if goesOn && !yield(change, nil) {
				goesOn = false
				close(stop)
			}
		}
		if goesOn && failure != nil {
			yield(nil, failure)
		}
	}
}

// decodeChange returns a stored change, which is still to be completed.
func decodeChange(data []byte) (*difference, error) {
	next, data, err := decodeRecords(data)
	if err != nil {
		return nil, err
	}
	f, data, err := footerFormat.DecodeFirst(data)
	if err != nil {
		return nil, err
	}
	if len(data) > 0 || len(f.Validators) != next.Validators.Len() || len(f.Pending) != len(next.Pending) {
		return nil, errMisfit
	}
	return &difference{news: *next, footer: *f}, nil
}

// complete gives a stored change that follows c its shares, and the generations that it keeps.
func (d *difference) complete(c *Contents, shares sharesByName, repeats *repeats) (err error) {
	next, f := &d.news, &d.footer
	d.before = c
	for i, key := range slices.SortedFunc(next.Validators.Keys, tbls.PublicKey.Compare) {
		v := next.Validators.changed[key]
		repeats.share(v)
		var earlier []CertifiedShare
		if len(f.Validators[i].Generations) > len(v.Generations) { // else it keeps none
			earlier = c.Validators.Get(key).Generations
		}
		if v.Generations, err = f.Validators[i].complete(v.Generations, earlier, shares); err != nil {
			return err
		}
	}
	for i, digest := range slices.SortedFunc(maps.Keys(next.Pending), compareDigests) {
		p := next.Pending[digest]
		p.Share = shares.find(f.Pending[i])
		next.Pending[digest] = p
	}
	return nil
}

// after returns the state after a change that it has read. It uses both up. The builder is the same for all changes.
func (c *Contents) after(change *difference, table *builder) *Contents {
	next, f := &change.news, &change.footer
	next.Peers = merge(c.Peers, next.Peers, f.GonePeers)
	for _, key := range f.GoneValidators {
		c.Validators.Delete(key)
	}
	c.Validators.expectChanges(len(next.Validators.changed))
	for key, v := range next.Validators.changed {
		if v != nil {
			c.Validators.put(key, v)
		}
	}
	table.take(&c.Validators)
	next.Validators = c.Validators
	next.Pending = merge(c.Pending, next.Pending, f.GonePending)
	next.Limits = merge(c.Limits, next.Limits, f.GoneLimits)
	next.Pools = merge(c.Pools, next.Pools, f.GonePools)
	next.Histories = merge(c.Histories, next.Histories, f.GoneHistories)
	return next
}

// complete gives an entry's generations their shares, and puts the kept ones between them.
func (n validatorNote) complete(written, earlier []CertifiedShare, shares sharesByName) ([]CertifiedShare, error) {
	for i, note := range n.Generations {
		switch {
		case note.Kept == 0 && i < len(written):
			written[i].Share = shares.find(note.Share)
		case note.Kept > 0 && int(note.Kept) <= len(earlier):
			written = slices.Insert(written, i, earlier[note.Kept-1])
		default:
			return nil, errMisfit
		}
	}
	if len(written) != len(n.Generations) {
		return nil, errMisfit
	}
	return written, nil
}

func merge[K comparable, V any](before, different map[K]V, gone []K) map[K]V {
	if len(before) == 0 {
		return different
	}
	for _, key := range gone {
		delete(before, key)
	}
	maps.Copy(before, different)
	return before
}
