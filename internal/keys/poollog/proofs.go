package poollog

import (
	"crypto/rand"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file tells the owner's watermarks of an imported key from those of a thief of the hot key. Each proved one counts.
// One with no proof counts too, unless no import could have chosen it, or it follows the log's first proof.

// The statement is built again to check its proof, so its version can never rise.
var loggedImportFormat = codec.Define[loggedImport]("logged import", 1) // of the old log: its digest is the context of an outcome's `owner_proof`

type loggedImport struct {
	Pool   manifest.Digest     `codec:"1,pool_id"` // so that the proof counts in no other pool
	Import manifest.ImportName `codec:"2,import"`  // the sharing and the watermark that the owner logs
}

func (s *State) ownerStatement(o Outcome) []byte {
	name := manifest.ImportName{Sharing: o.Sharing, LowWatermark: o.Watermark}
	digest := manifest.Hash(loggedImportFormat, loggedImport{s.Pool, name})
	return digest[:]
}

// Prove returns an import's outcome with its owner's proof.
func (s *State) Prove(o Outcome, whole *tbls.SecretKey) (_ Outcome, err error) {
	o.Owner, err = whole.Prove(s.ownerStatement(o), rand.Reader)
	return o, err
}

// Proved reports whether the outcome comes with a proof. In a decided entry, the witnesses have checked that.
func (o Outcome) Proved() bool { return o.Owner != tbls.Proof{} }

// author is what the log can tell of who has chosen an import's watermark.
type author uint8

const (
	byAnybody author = iota
	byOwner
	byThief
)

// noteAuthor is for an import's watermark that is about to be added to a sharing.
func (s *State) noteAuthor(logged *LoggedSharing, o Outcome) {
	logged.authors = append(slices.Clip(logged.authors), s.authorOf(logged, o))
	if o.Proved() {
		// After a takeover, a watermark from before the first proof may still come back from the dropped entries.
		s.ownersProve = s.ownersProve || s.Takeover == 0
	}
}

// authorOf is for a watermark that would come next in a sharing, which is nil if the log lacks it.
func (s *State) authorOf(logged *LoggedSharing, o Outcome) author {
	switch {
	case o.Proved():
		return byOwner
	case s.ownersProve, logged != nil && len(logged.authors) > 0 && logged.authors[0] == byOwner:
		return byThief
	}
	return byAnybody
}

func (by author) counts(watermark, furthest duty.Watermark) bool {
	return by == byOwner || by == byAnybody && furthest.Covers(watermark)
}

// OwnersHistory returns a watermark over each in the log that an imported key's owner may have chosen.
// Without a proof, one counts only if it lies under furthest.
func (s *State) OwnersHistory(validatorID manifest.Digest, furthest duty.Watermark) (history duty.Watermark) {
	v := s.Validators[validatorID]
	if v == nil || len(v.Generations) == 0 {
		return history
	}
	for _, logged := range v.Generations[0].Sharings {
		for i, by := range logged.authors {
			if watermark := logged.Watermarks[i]; by.counts(watermark, furthest) {
				history = history.Max(watermark)
			}
		}
	}
	return history
}
