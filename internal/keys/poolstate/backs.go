package poolstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file compares sharings and certificates, which lie off the chain, with what the log says of them.

// ErrNotLogged says that the log does not have a sharing, or not with a certain watermark. The log may be behind.
var ErrNotLogged = errors.New("the pool's log does not have it")

var errNotAsMandated = errors.New("the sharing is not what the guardian has mandated")

// Find returns the generation that a sharing is of. The log holds only the sharing's digest, so Find also compares the
// sharing itself with what the guardian has mandated.
func (s *State) Find(sharing *manifest.Sharing) (*Generation, error) {
	generation := s.Validator(sharing.ValidatorID).Generation(sharing.Generation)
	if generation == nil || !generation.Has(sharing.Digest()) {
		return nil, ErrNotLogged
	}
	if !s.Mandates(sharing) {
		return nil, errNotAsMandated
	}
	return generation, nil
}

// Mandates reports whether a sharing has the key, the parameters, the members and the former members that the log has
// for its generation.
func (s *State) Mandates(sharing *manifest.Sharing) bool {
	v := s.Validator(sharing.ValidatorID)
	generation := v.Generation(sharing.Generation)
	return generation != nil && s.fits(v, sharing, generation.Members)
}

// fits is Mandates for a generation that the log need not have yet.
func (s *State) fits(v *Validator, sharing *manifest.Sharing, members []cluster.OperatorID) bool {
	var former []cluster.OperatorID
	if sharing.Generation > 0 {
		former = v.Generations[sharing.Generation-1].Members
	}
	sameValidator := sharing.ValidatorParameters == v.ValidatorParameters && v.mayHaveKey(sharing.PublicKey)
	return sameValidator && s.Lists(sharing.Members, members) && s.Lists(sharing.Former, former)
}

// Lists reports whether a committee is exactly these of the pool's operators, with their identities.
func (s *State) Lists(committee manifest.Committee, ids []cluster.OperatorID) bool {
	return slices.EqualFunc(committee, ids, func(m manifest.Member, id cluster.OperatorID) bool {
		return m == s.Operators[id].Member()
	})
}

// Committee returns the members of a generation or of an open move, with their identities. It is nil for none.
func (s *State) Committee(ids []cluster.OperatorID) (committee manifest.Committee) {
	for _, id := range ids {
		committee = append(committee, s.Operators[id].Member())
	}
	return committee
}

// StopSharing returns the one sharing that stops a validator, or has stopped it. It has no members, and so no shares.
// A key that the pool never had is stopped in generation 0, which has no former members and needs no certificate.
func (s *State) StopSharing(v *Validator) manifest.Sharing {
	generation := v.NextGeneration()
	if v.Stopped() {
		generation--
	}
	sharing := manifest.Sharing{
		ValidatorParameters: v.ValidatorParameters, ValidatorID: v.ValidatorID, PublicKey: v.PublicKey, Generation: generation,
	}
	if generation > 0 {
		sharing.Former = s.Committee(v.Generations[generation-1].Members)
	}
	return sharing
}

// FirstEpoch returns the epoch before which no share of a sharing's generation can have signed. It returns zero where
// the log cannot tell, and for generation 0, which begins with no handover.
func (s *State) FirstEpoch(sharing *manifest.Sharing) duty.Epoch {
	generation, err := s.Find(sharing)
	if err != nil || sharing.Generation == 0 {
		return 0
	}
	return generation.FirstEpoch
}

// Watermark returns the one watermark at which a generation can be handed over for an epoch.
func (s *State) Watermark(epoch duty.Epoch) duty.Watermark {
	return manifest.WatermarkOf(epoch, uint64(s.Definition.ChainSpec.SlotsPerEpoch))
}

// Certify puts together the certificate of a sharing that a switch has named, and verifies it. Generation 0 has no
// handovers, and the epoch then does not count. Only a generated key's generation 0 needs receipts.
func (s *State) Certify(
	sharing manifest.Sharing, receipts []manifest.Signature, handovers []manifest.Handover, epoch duty.Epoch,
) (*manifest.Certificate, error) {
	generation, err := s.Find(&sharing)
	if err != nil {
		return nil, err
	}
	c := &manifest.Certificate{
		Sharing: sharing, Receipts: receipts, Handovers: handovers,
		LowWatermark: generation.History, History: generation.History,
	}
	if sharing.Generation > 0 {
		c.LowWatermark = s.Watermark(epoch)
	}
	if err := errors.Join(s.Backs(c), c.Verify()); err != nil {
		return nil, err
	}
	return c, nil
}

// Backs fails unless the log has a certificate's sharing, and allows its watermark. It checks no signature.
func (s *State) Backs(c *manifest.Certificate) error {
	generation, err := s.Find(&c.Sharing)
	if err != nil {
		return err
	}
	watermark := c.LowWatermark
	switch {
	case c.OfOldLog && len(generation.Old) == 0, !c.OfOldLog && generation.OfOldLog():
		return errors.New("its version is not that of the log which has its sharing")
	case c.OfOldLog:
		if !slices.Contains(generation.old(c.Digest()).Watermarks, watermark) {
			return fmt.Errorf("its watermark: %w", ErrNotLogged)
		}
	case c.History != generation.History:
		return fmt.Errorf("its history: %w", ErrNotLogged)
	case c.Generation > 0 && (watermark != s.Watermark(watermark.Target) || watermark.Target < max(generation.FirstEpoch, 1)):
		return fmt.Errorf("its watermark is not that of epoch %d, or of a later one", max(generation.FirstEpoch, 1))
	}
	return s.Validator(c.ValidatorID).CheckFirstReceipts(c)
}

// CheckFirstReceipts fails for a new key's certificate that lacks a receipt. Once the key is reshared a threshold will do:
// its first shares can then only deal again, and a first member may be gone. No deposit is signed by such a certificate.
func (v *Validator) CheckFirstReceipts(c *manifest.Certificate) error {
	if missing := c.MissingFirstReceipts(); missing > 0 && len(v.Generations) < 2 {
		return fmt.Errorf("%d members have not signed that they hold a share", missing)
	}
	return nil
}
