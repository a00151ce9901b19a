package sharesync

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"time"
	"weak"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// A new link is greeted with our count for each validator that was ever reshared or imported, since the peer may have
// missed the last of that. Between large operators that takes seconds, and nearly always shows nothing.
// So those first exchange a summary of the counts, and send the counts only if it differs or does not come.

const (
	mostUnsummarised = 1024 // counts
	summaryPatience  = 2 * time.Minute
)

// summary stands for all the counts of one greeting.
type summary struct {
	counts int
	hash   manifest.Digest
}

type summaries struct {
	of     weak.Pointer[sharedb.Contents]
	ours   map[cluster.OperatorID]summary
	theirs map[cluster.OperatorID]manifest.Digest // since the peer's link came up
	sentAt map[cluster.OperatorID]time.Time       // for the peers to which we may still owe the counts
}

func wasDealtAgain(held *sharedb.CertifiedShare) bool {
	return held.Generation > 0 || held.Rank > 1 || held.Imported()
}

// update hashes all that generationCountOf depends on. A share key stands for its sharing, whose digest costs far more.
func (s *summaries) update(c *sharedb.Contents) {
	if s.of == weak.Make(c) {
		return
	}
	s.of, s.ours = weak.Make(c), map[cluster.OperatorID]summary{}
	if c.Validators.Len() <= mostUnsummarised {
		return
	}
	local := c.LocalIDs()
	var b []byte
	for key, v := range c.Validators.Scan {
		newest, current := v.Newest(), v.Current()
		if !wasDealtAgain(newest) {
			continue
		}
		b = append(b[:0], key[:]...)
		low := current.LowWatermark
		for _, n := range [...]uint64{uint64(newest.Generation), uint64(newest.Rank), uint64(low.Source), uint64(low.Target), uint64(low.Slot)} {
			b = binary.AppendUvarint(b, n)
		}
		if len(current.Shares) > 0 {
			b = append(b, current.Shares[0][:]...)
		}
		if current.Doppelganger.Passed() {
			b = append(b, 1)
		}
		hash := sha256.Sum256(b)
		for identity := range v.EachParty {
			sum := s.ours[local[identity]]
			sum.counts++
			subtle.XORBytes(sum.hash[:], sum.hash[:], hash[:])
			s.ours[local[identity]] = sum
		}
	}
}

// fewCounts stands in for the summary of a peer that makes none, and so differs from every summary.
var fewCounts = manifest.Digest{1}

// hearSummary answers if we have too few counts for a summary of our own, as after a restore from an old disk.
// The peer would else wait out its patience before it sends us what we have missed.
func (y *Syncer) hearSummary(from cluster.OperatorID, theirs manifest.Digest) {
	y.summaries.theirs[from] = theirs
	if !y.linked[from] { // else our counts may be outdated, and greetLinked answers
		y.answerIfFew(from)
	}
}

func (y *Syncer) answerIfFew(id cluster.OperatorID) {
	if theirs, heard := y.summaries.theirs[id]; heard && theirs != fewCounts && y.summaries.ours[id].counts <= mostUnsummarised {
		y.send(id, message{Summary: fewCounts})
	}
}

// greetLinked greets the new links. It returns how long to rest before the next greeting.
func (y *Syncer) greetLinked() (rest time.Duration) {
	began, c, s := time.Now(), y.ShareDB.Contents(), &y.summaries
	s.update(c)
	inFull := map[manifest.Key]bool{}
	for id := range y.linked {
		if ours := s.ours[id]; ours.counts > mostUnsummarised {
			y.send(id, message{Summary: ours.hash})
			if s.sentAt[id].IsZero() {
				s.sentAt[id] = began
			}
		} else {
			inFull[c.Peers[id].Identity] = true
			y.answerIfFew(id)
		}
	}
	y.sendGenerationCounts(c, y.validatorsToSync(c, inFull), y.linked)
	clear(y.linked)
	y.settleSummaries()
	return min(greetersRest*time.Since(began)+time.Duration(len(c.Peers))*restForPeer, longestRest)
}

// settleSummaries sends the counts to each peer that has another summary than ours, or is of a release that sends none.
func (y *Syncer) settleSummaries() {
	c, s := y.ShareDB.Contents(), &y.summaries
	ids, identities := map[cluster.OperatorID]bool{}, map[manifest.Key]bool{}
	for id, sent := range s.sentAt {
		theirs, heard := s.theirs[id]
		if !heard && time.Since(sent) < summaryPatience {
			continue
		}
		if delete(s.sentAt, id); !heard || theirs != s.ours[id].hash {
			ids[id], identities[c.Peers[id].Identity] = true, true
		}
	}
	if len(ids) > 0 {
		y.sendGenerationCounts(c, y.validatorsToSync(c, identities), ids)
	}
}
