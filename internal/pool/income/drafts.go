package income

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// draft is all that an epoch's income takes from the beacon chain's states. It holds on any chain that has its pin.
type draft struct {
	Income   Epoch // its validators include those that owed nothing, and its proposals have no payloads yet
	Asked    []duty.ValidatorIndex
	Attested bool      // it has the attestations, which are known one epoch after the rest
	Pin      duty.Root // the last block before end
}

// end returns the first epoch on whose blocks the draft does not depend.
func (d *draft) end() duty.Epoch {
	if d.Attested {
		return d.Income.Epoch + 2
	}
	return d.Income.Epoch + 1
}

// Draft reads what it can of the epochs that are not settled yet, and saves that for Read. Call it a few times an epoch.
//
// By default, Lighthouse and Teku drop every state before the finalised one. So an epoch can no longer be read from
// them once it is settled. Read takes a draft only if finality has kept the block that the draft rests on.
func (r *Reader) Draft(ctx context.Context, indices []duty.ValidatorIndex) error {
	if r.Drafts == nil || len(indices) == 0 {
		return nil
	}
	var sources []*source
	var failures []error
	for _, past := range r.Node.Pasts() {
		if s, err := r.open(ctx, past); err != nil {
			failures = append(failures, err)
		} else {
			sources = append(sources, s)
		}
	}
	// A node that is stuck would have nothing to draft, and so would never fail.
	slices.SortStableFunc(sources, func(a, b *source) int { return int(b.chain.EpochOf(b.head)) - int(a.chain.EpochOf(a.head)) })
	for _, s := range sources {
		isWhole, err := s.draftAll(ctx, inOrder(indices))
		if isWhole {
			return nil
		}
		failures = append(failures, err)
	}
	if slices.Contains(failures, nil) { // some node lacks only what any node may
		return nil
	}
	return errors.Join(failures...)
}

// draftAll begins with the oldest epoch, whose states go first. One epoch's failure must not cost the others their drafts.
// A node may lack an epoch that is final, or that was over before our first draft: Read will say so. To lack another is a failure.
func (s *source) draftAll(ctx context.Context, indices []duty.ValidatorIndex) (isWhole bool, failure error) {
	const reorgEpochs = 3 // how far back drafts are looked at again. Read finds a deeper reorg
	present, isWhole := s.chain.EpochOf(s.head), true
	s.began = cmp.Or(s.began, present)
	for epoch := max(s.unsettled(), s.undrafted); epoch < present && ctx.Err() == nil; epoch++ {
		wanted := slices.DeleteFunc(slices.Clone(indices), func(v duty.ValidatorIndex) bool { return epoch < s.Lives[v].WantedFrom })
		if len(wanted) == 0 {
			continue
		}
		d, changed, err := s.advance(ctx, epoch, wanted)
		isWhole = isWhole && err == nil
		if isPruned(err) && epoch < max(s.finalized, s.began) {
			err = nil
		}
		if changed {
			err = errors.Join(err, s.save(d))
		}
		if err != nil && failure == nil {
			isWhole, failure = false, fmt.Errorf("epoch %d: %w", epoch, err)
		}
		if isWhole && epoch+reorgEpochs < present {
			s.undrafted = epoch + 1
		}
	}
	return isWhole, failure
}

// advance returns an epoch's draft on the node's chain, as complete as the node's head allows.
// If changed is set, the draft is worth saving even beside an error.
func (s *source) advance(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (_ *draft, changed bool, _ error) {
	if err := s.chain.CheckFork(epoch); err != nil {
		return nil, false, err
	}
	d, err := s.soundDraft(ctx, epoch, indices)
	if err != nil {
		return nil, false, err
	}
	if d == nil {
		d, changed = &draft{Income: Epoch{Epoch: epoch}, Asked: indices}, true
		if err := s.pinned(ctx, d, s.readBlocks); err != nil {
			return nil, false, err
		}
	}
	if d.Attested || s.chain.EpochOf(s.head) < epoch+2 {
		return d, changed, nil
	}
	whole := *d
	whole.Attested, whole.Income.Validators = true, slices.Clone(d.Income.Validators)
	if err := s.pinned(ctx, &whole, s.readAttestations); err != nil {
		return d, changed, err
	}
	if err := s.checkPin(ctx, d); err != nil {
		return nil, false, err
	}
	return &whole, true, nil
}

var errReorg = errors.New("the beacon node's chain changed during the reading")

// pinned fills a draft in, and sees that the node stayed on one chain meanwhile.
func (s *source) pinned(ctx context.Context, d *draft, fill func(context.Context, *draft) error) (err error) {
	if d.Pin, err = s.lastBlockBefore(ctx, d.end()); err != nil {
		return err
	}
	if err := fill(ctx, d); err != nil {
		return err
	}
	return s.checkPin(ctx, d)
}

func (s *source) checkPin(ctx context.Context, d *draft) error {
	root, err := s.lastBlockBefore(ctx, d.end())
	if err == nil && root != d.Pin {
		return errReorg
	}
	return err
}

func (s *source) lastBlockBefore(ctx context.Context, epoch duty.Epoch) (duty.Root, error) {
	slot := s.chain.FirstSlot(epoch)
	span, err := s.past.Blocks(ctx, slot, slot)
	return span.Before.Root, err
}

// soundDraft returns the fullest saved draft that is of the node's chain and leaves out no validator, or else nil.
// An epoch has two, since a reorg of the next epoch leaves the one without attestations sound.
func (s *source) soundDraft(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (*draft, error) {
	for _, attested := range []bool{true, false} {
		d, err := s.load(epoch, attested)
		if err != nil {
			return nil, err
		}
		if d == nil || d.end() > s.chain.EpochOf(s.head) {
			continue
		}
		if err := s.checkPin(ctx, d); errors.Is(err, errReorg) {
			continue
		} else if err != nil {
			return nil, err
		}
		newcomers := slices.DeleteFunc(slices.Clone(indices), func(v duty.ValidatorIndex) bool { return d.Income.find(v) != nil })
		if active, err := s.anyActiveBy(ctx, epoch, newcomers); err != nil {
			return nil, err
		} else if !active {
			return d, nil
		}
	}
	return nil, nil
}

// draftName has the format's version, which must rise with any change of a draft's fields.
// A draft lives for three epochs, and one of another version is read from the chain again.
func draftName(epoch duty.Epoch, attested bool) string {
	if attested {
		return fmt.Sprintf("%d-whole.draft1", epoch)
	}
	return fmt.Sprintf("%d-blocks.draft1", epoch)
}

// DraftedIn returns, in order, the epochs that have a draft in a folder.
func DraftedIn(dir string) (epochs []duty.Epoch) {
	files, _ := os.ReadDir(dir) // a reading of any epoch names the failure
	for _, file := range files {
		var epoch duty.Epoch
		if _, err := fmt.Sscanf(file.Name(), "%d-", &epoch); err == nil {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

func (r *Reader) save(d *draft) error {
	var file bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&file, gzip.BestSpeed) // the level is valid
	if err := errors.Join(gob.NewEncoder(packer).Encode(d), packer.Close()); err != nil {
		return err
	}
	return disk.Replace(r.Drafts, draftName(d.Income.Epoch, d.Attested), file.Bytes())
}

// load returns nil if there is no such draft, or if its checksum shows damage.
func (r *Reader) load(epoch duty.Epoch, attested bool) (*draft, error) {
	if r.Drafts == nil {
		return nil, nil
	}
	file, err := r.Drafts.ReadFile(draftName(epoch, attested))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if d := unpack(file); d != nil && d.Income.Epoch == epoch && d.Attested == attested {
		return d, nil
	}
	return nil, nil
}

func unpack(file []byte) *draft {
	unpacker, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil
	}
	d := new(draft)
	if plain, err := io.ReadAll(unpacker); err != nil || gob.NewDecoder(bytes.NewReader(plain)).Decode(d) != nil {
		return nil
	}
	return d
}

// Forget deletes an epoch's drafts. Call it once that epoch's income is stored.
func (r *Reader) Forget(epoch duty.Epoch) {
	if r.Drafts == nil {
		return
	}
	for _, attested := range []bool{false, true} {
		_ = r.Drafts.Remove(draftName(epoch, attested)) // a draft that stays costs only its room
	}
}
