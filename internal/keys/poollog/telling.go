package poollog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A witness that is resumed from a snapshot has lost votes, and nothing on its own machine need show that. This file has
// rule 9, by which the other witnesses show it: they remember its last vote, and their clocks have gone on.

// TellingFormat is what a witness signs, and what the others save.
var TellingFormat = codec.Define[Telling]("witness telling", 1)

const (
	// LongestLag is how far a witness's clock may be behind those of the others that it tells.
	LongestLag = 10 * time.Second
	// mostUnconfirmed bounds a Telling. A witness that meets an earlier one of its own takes that for a lost vote.
	mostUnconfirmed = 16
)

// Telling is a witness's word to the others that it has saved a vote, and is about to give it.
type Telling struct {
	Pool   manifest.Digest `codec:"1,pool_id"`
	Start  Moment          `codec:"2,start"`  // the round of its Challenge
	Number uint64          `codec:"3,number"` // counts its tellings since that start
	At     Moment          `codec:"4,at"`
	Vote   manifest.Digest `codec:"5,vote_digest"` // not the vote, which a liar could use before it is given
	// Confirmed is the number of the last one that 2f others have taken, and Since has the digests of the later ones.
	Confirmed uint64             `codec:"6,confirmed"`
	Since     []manifest.Digest  `codec:"7,since"`
	Signature manifest.Signature `codec:"8,signature"`
}

func (t Telling) digest() manifest.Digest {
	t.Signature = manifest.Signature{}
	return manifest.Hash(TellingFormat, t)
}

// Follows reports whether the witness knew of another of its tellings when it made this one.
func (t *Telling) Follows(other *Telling) bool {
	if other.Start != t.Start {
		return other.Start < t.Start
	}
	return other.Number <= t.Confirmed || other.digest() == t.digest() || slices.Contains(t.Since, other.digest())
}

// Echo answers a Telling.
type Echo struct {
	Clock     Moment          `codec:"1,clock"`
	Forgotten *Telling        `codec:"2,forgotten"` // one that the present one does not follow
	To        manifest.Digest `codec:"3,telling_digest"`
}

// IsBy reports whether the witness with this identity has signed the telling.
func (t *Telling) IsBy(identity manifest.Key) bool { return identity.Signed(t.digest(), t.Signature) }

// Echo returns the answer of a witness that knows of no forgotten vote.
func (t *Telling) Echo(now time.Time) Echo { return Echo{Clock: MomentOf(now), To: t.digest()} }

// Check fails for the echo of another telling. A snapshot has the keys of its open calls, so whoever has recorded an
// encrypted echo can play it again.
func (e *Echo) Check(to *Telling) error {
	if e.To != to.digest() {
		return errors.New("its echo is for another telling")
	}
	return nil
}

// tellings is what a Start has told.
type tellings struct {
	number, confirmed uint64
	since             []manifest.Digest
}

// Tell returns the telling of a vote that is saved, and that has not left the witness.
func (s *Start) Tell(vote Vote, identity ed25519.PrivateKey, now time.Time) Telling {
	told := &s.told
	told.number++
	t := Telling{
		Pool: s.challenge.Pool, Start: s.challenge.Round, Number: told.number, At: MomentOf(now),
		Vote: sha256.Sum256(vote.Signature[:]), Confirmed: told.confirmed, Since: slices.Clone(told.since),
	}
	t.Signature = manifest.Sign(identity, t.digest())
	told.since = append(told.since[max(0, len(told.since)+1-mostUnconfirmed):], t.digest())
	return t
}

// IsLatest reports whether one of this start's tellings is its last so far.
func (s *Start) IsLatest(t *Telling) bool { return t.Number == s.told.number }

// Confirm notes that 2f others have taken the latest telling.
func (s *Start) Confirm() { s.told.confirmed, s.told.since = s.told.number, nil }

// ShowsLoss reports whether an echo proves that the witness with this identity has forgotten a vote.
func (e *Echo) ShowsLoss(to *Telling, identity manifest.Key) bool {
	lost := e.Forgotten
	return lost != nil && lost.Pool == to.Pool && !to.Follows(lost) && lost.IsBy(identity)
}
