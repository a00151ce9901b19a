package sharesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Tag is the first byte of every key manager frame. No frame of the engine starts with it.
const Tag = 0x80

// These limits keep a frame under 64 KiB.
const (
	generationCountsInFrame = 256
	certificatesInFrame     = 4
)

// MessageFormat is that of a frame, after its Tag.
var MessageFormat = codec.Define[message]("key manager message", 2) // a frame on a link, after the byte 0x80

// message is a frame between the key managers of two operators.
type message struct {
	GenerationCounts []generationCount       `codec:"3,generation_counts"`          // how far the sender knows some validators
	Certificates     []*manifest.Certificate `codec:"4,certificates"`               // that the receiver lacks
	Unused           []tbls.PublicKey        `codec:"5,doppelganger_checks_passed"` // the format requires it, and nothing reads it
	WantedProofs     []proofRequest          `codec:"6,wanted_proofs"`              // asked of a new member, before an old share is erased
	Proofs           []shareProof            `codec:"7,proofs"`                     // the answers
	// A hash in the place of a new link's counts, if those are over 1,024. They follow unless the peer sends the same hash
	// within two minutes.
	Summary manifest.Digest `codec:"100,summary"`
	Unknown codec.Unknown
}

// generationCount says how many generations of a validator the sender knows. Two peers compare their counts, and the one
// with the higher count sends its newest certificate to the other.
type generationCount struct {
	Key                  tbls.PublicKey `codec:"1,pubkey"`                  // the validator's key
	Generations          uint32         `codec:"2,generations"`             // the newest generation plus one, or zero for an unknown validator
	DoppelgangerChecking bool           `codec:"3,doppelganger_check_open"` // the sender may not sign with the key yet
	Rank                 int            `codec:"4,rank"`                    // of its newest sharing, within the generation
	// Import names the doppelganger check of an imported key. With no check open, the count is a verdict on that.
	Import manifest.ImportName `codec:"100,import"`
	// LiveBefore is the epoch after the one in which the sender saw the key live elsewhere, or zero.
	LiveBefore duty.Epoch `codec:"101,live_before"`
	// FirmPass says that the verdict respects other members' sightings. One that v0.3.1 or earlier has reached does not, until
	// its sender knows that 2f+1 have passed.
	FirmPass    bool       `codec:"102,firm_pass"`
	LeastSource duty.Epoch `codec:"103,least_source"` // with a firm pass: the least source that its check needs, or the highest number if that is unknown
	Unknown     codec.Unknown
}

func generationCountOf(c *sharedb.Contents, key tbls.PublicKey) generationCount {
	count := generationCount{Key: key}
	if v, known := c.Validators.Find(key); known && !c.AwaitsNextPool(key) { // a count names no pool
		count.Generations = v.Newest().Generation + 1
		count.Rank = v.Newest().Rank
		count.Import = v.Current().CheckName()
		count.DoppelgangerChecking = !v.Current().Doppelganger.Passed()
		if check := v.Current().Doppelganger; check.State == sharedb.DoppelgangerDetected {
			count.LiveBefore = check.Epoch + 1
		} else if v.Current().FirmPass {
			count.FirmPass, count.LeastSource = true, v.Current().LeastSource
		} else if v.Current().Seconded {
			count.FirmPass, count.LeastSource = true, doppelganger.UnknownSource
		}
	}
	return count
}

func (g generationCount) compare(other generationCount) int {
	renewal := 0
	if g.Import.Renews(other.Import) {
		renewal = 1
	} else if other.Import.Renews(g.Import) {
		renewal = -1
	}
	return cmp.Or(cmp.Compare(g.Generations, other.Generations), cmp.Compare(g.Rank, other.Rank), renewal)
}

// awaitsVerdict reports whether another count of the same import can end this one's check, or second its pass.
func (g generationCount) awaitsVerdict(other generationCount) bool {
	return g.DoppelgangerChecking && !other.DoppelgangerChecking || !g.FirmPass && other.FirmPass
}

func (y *Syncer) send(to cluster.OperatorID, msg message) {
	y.Host.Send(to, MessageFormat.Append([]byte{Tag}, &msg))
}

// handlePeerEvents returns how long it took to save the certificates that came.
func (y *Syncer) handlePeerEvents(events []peerEvent) (saving time.Duration) {
	c := y.ShareDB.Contents()
	var news []*manifest.Certificate
	for _, event := range events {
		if event.frame == nil {
			y.linked[event.from] = true
			delete(y.summaries.theirs, event.from)
			continue
		}
		msg, err := MessageFormat.Decode(event.frame[1:])
		if err != nil {
			y.dropMalformed(event.from, err)
			continue
		}
		if msg.Summary != (manifest.Digest{}) {
			y.hearSummary(event.from, msg.Summary)
		}
		y.exchangeProofs(c, event.from, msg)
		y.compareGenerations(c, event.from, msg.GenerationCounts)
		verified, err := verifiedNews(c, msg.Certificates)
		if err != nil {
			y.dropMalformed(event.from, err)
		}
		news = append(news, verified...)
		for _, count := range keyenv.AtMost(msg.GenerationCounts, generationCountsInFrame) {
			from, about := c.Peers[event.from].Identity, doppelganger.Verdict{Key: count.Key, On: count.Import}
			if !count.DoppelgangerChecking {
				y.verdicts.Count(from, about, doppelganger.Grounds{Firm: count.FirmPass, LeastSource: count.LeastSource})
			}
			if count.LiveBefore > 0 {
				y.Sightings.Note(c, from, about, count.LiveBefore-1)
			}
		}
	}
	y.settleSummaries()
	if len(news) > 0 {
		began := time.Now()
		if err := y.Learn(news, nil); err != nil {
			y.Log.Error("a peer's certificate is not saved", "error", err)
		}
		saving = time.Since(began)
	}
	if err := y.verdicts.Save(); err != nil {
		y.Log.Error("the end of a doppelganger check is not saved", "error", err)
	}
	return saving
}

// verifiedNews returns those of a frame's certificates that are new to us and correctly signed.
// It stops with an error at the first one that is blank or forged.
func verifiedNews(c *sharedb.Contents, certificates []*manifest.Certificate) (news []*manifest.Certificate, _ error) {
	for _, cert := range keyenv.AtMost(certificates, certificatesInFrame) {
		if cert == nil {
			return news, errors.New("it has a blank certificate")
		}
		if !c.IsNews(cert) {
			continue
		}
		// Verify trusts the members that the certificate names. Syncer.Learn compares those with the log.
		if err := cert.Verify(); err != nil {
			return news, fmt.Errorf("its certificate of validator %v is forged: %w", cert.PublicKey, err)
		}
		news = append(news, cert)
	}
	return news, nil
}

// compareGenerations answers a peer's generation counts. If the peer is behind, we send our newest certificate. If we
// are behind, we send our own count, which makes the peer send its certificate. If only the peer's doppelganger check is
// still open, or its pass is not firm, we say that ours has passed.
func (y *Syncer) compareGenerations(c *sharedb.Contents, from cluster.OperatorID, counts []generationCount) {
	var reply message
	var newer []*manifest.Certificate
	var awaited map[tbls.PublicKey][]manifest.Key
	for _, theirs := range keyenv.AtMost(counts, generationCountsInFrame) {
		v, known := c.Validators.Find(theirs.Key)
		ours := generationCountOf(c, theirs.Key)
		if theirs.Import != ours.Import || ours.Import == (manifest.ImportName{}) {
			newer = append(newer, c.StopsFor(c.Peers[from].Identity, theirs.Key, theirs.Generations)...)
		}
		switch {
		case known && ours.compare(theirs) > 0:
			newer = append(newer, c.NewsFor(theirs.Key, theirs.Generations)...)
		case ours.compare(theirs) < 0:
			if awaited == nil {
				awaited = partiesOfPendingShares(c)
			}
			if known {
				y.rumours.note(v, c.Peers[from].Identity, theirs.Generations)
			}
			if known || awaited[theirs.Key] != nil || theirs.DoppelgangerChecking { // that check may await our word
				reply.GenerationCounts = append(reply.GenerationCounts, ours)
			}
		case known && theirs.Import == ours.Import && theirs.awaitsVerdict(ours):
			reply.GenerationCounts = append(reply.GenerationCounts, ours)
		}
	}
	for chunk := range slices.Chunk(newer, certificatesInFrame) {
		y.send(from, message{Certificates: chunk})
	}
	if len(reply.GenerationCounts) > 0 {
		y.send(from, reply)
	}
}

// partiesOfPendingShares returns, for each validator with a pending share, the operators that may have its certificate.
func partiesOfPendingShares(c *sharedb.Contents) map[tbls.PublicKey][]manifest.Key {
	with := map[tbls.PublicKey][]manifest.Key{}
	for _, p := range c.Pending {
		with[p.PublicKey] = append(with[p.PublicKey], p.Parties()...)
	}
	return with
}

// validatorsToSync returns the validators whose generation counts we should send, each with the operators to send them
// to. These are the validators for which we await news: of a certificate, or of others' doppelganger checks.
// For the operators in greeted, it adds every validator that was ever reshared or imported.
func (y *Syncer) validatorsToSync(c *sharedb.Contents, greeted map[manifest.Key]bool) map[tbls.PublicKey][]manifest.Key {
	whom := partiesOfPendingShares(c)
	for key, v := range c.Validators.Scan {
		held := v.Newest()
		_, handedOver := c.Limit(sharedb.NameOf(&held.Sharing))
		checking := !held.IsStop() && (!held.Doppelganger.Passed() || held.AwaitsSeconding())
		if handedOver || held.Superseded || checking {
			whom[key] = append(whom[key], v.Parties()...)
		} else if len(greeted) > 0 && wasDealtAgain(held) {
			for identity := range v.EachParty {
				if greeted[identity] {
					whom[key] = append(whom[key], identity)
				}
			}
		}
	}
	y.rumours.addTellers(c, whom)
	// A peer's certificate may have come before the record that backs it is final here, and then we have not kept it.
	for _, key := range y.behind {
		if v, known := c.Validators.Find(key); known {
			whom[key] = append(whom[key], v.Parties()...)
		}
	}
	return whom
}

// sendGenerationCounts sends our count for each validator to the operators that whom lists for it. If only is not nil,
// it skips the operators that are not in only.
func (y *Syncer) sendGenerationCounts(
	c *sharedb.Contents,
	whom map[tbls.PublicKey][]manifest.Key,
	only map[cluster.OperatorID]bool,
) {
	byPeer := map[cluster.OperatorID][]generationCount{}
	local := c.LocalIDs()
	for key, parties := range whom {
		var ids []cluster.OperatorID
		for _, identity := range parties {
			ids = append(ids, local[identity])
		}
		for _, id := range cluster.Union(ids) {
			if id != 0 && id != y.self.ID && (only == nil || only[id]) {
				byPeer[id] = append(byPeer[id], generationCountOf(c, key))
			}
		}
	}
	for id, counts := range byPeer {
		for chunk := range slices.Chunk(counts, generationCountsInFrame) {
			y.send(id, message{GenerationCounts: chunk})
		}
	}
}

// announce sends our generation counts for these validators to their past and present members.
func (y *Syncer) announce(keys []tbls.PublicKey) {
	c, whom := y.ShareDB.Contents(), map[tbls.PublicKey][]manifest.Key{}
	for _, key := range keys {
		if v, known := c.Validators.Find(key); known {
			whom[key] = v.Parties()
		}
	}
	y.sendGenerationCounts(c, whom, nil)
}

// syncWithPeers asks the peers for the news that we await. This makes up for lost frames.
func (y *Syncer) syncWithPeers() {
	c := y.ShareDB.Contents()
	y.sendGenerationCounts(c, y.validatorsToSync(c, nil), nil)
	y.Sightings.Tidy(c)
	y.settleSummaries()
}
