package ceremony

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestSamples(t *testing.T) {
	samples.CheckFilled(t, orderFormat)
	samples.CheckFilled(t, recordFormat)
	samples.CheckFilled(t, charterFormat)
}

// steps counts what one member sends another outside the batches, less the farewell.
func steps(t *testing.T) (count int) {
	newCommittee(t, 1).finish(func(from, to txmss.Seat, stream, nth int, _ []byte) bool {
		if from == 0 && to == 1 && stream == parties {
			count = nth
		}
		return true
	})
	return count
}

// endWith takes the certificate that somebody has got. If nobody has, one more meeting must give one.
func (c *committee) endWith(certificates [4]*izarkey.Certificate) {
	c.Helper()
	if c.restart(); cmp.Or(certificates[:]...) != nil {
		c.checkKey(cmp.Or(certificates[:]...))
	} else {
		c.finish(nil)
	}
}

func TestALieAtEachStepIsCaughtAndCostsOneMeeting(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	bits := rand.New(rand.NewPCG(1, 0))
	for step := range steps(t) {
		for liar := range txmss.Seat(4) {
			c, victim, bit := newCommittee(t, 1), (liar+1+txmss.Seat(step%3))%4, bits.Int()
			certificates, errs := c.meet(func(from, to txmss.Seat, stream, nth int, payload []byte) bool {
				if from == liar && to == victim && stream == parties && nth == step {
					payload[bit/8%len(payload)] ^= 1 << (bit % 8)
				}
				return true
			})
			if !errors.Is(errors.Join(errs[:]...), mpc.ErrLie) || certificates[victim] != nil {
				t.Fatalf("bit %d of step %d from seat %d: %v", bit, step, liar, errs)
			}
			c.endWith(certificates)
		}
	}
	t.Log(4*steps(t), "lies, all caught")
}

func TestARestartAtEachStepCostsOneMeeting(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for step := range steps(t) + 1 {
		for _, cutOff := range []txmss.Seats{0b0001, 0b1111} {
			c := newCommittee(t, 1)
			certificates, _ := c.meet(func(from, to txmss.Seat, stream, nth int, _ []byte) bool {
				return from != 2 || !cutOff.Has(to) || stream != parties || nth != step
			})
			c.endWith(certificates)
		}
	}
}

func TestALieInABatchCostsNoFinishedBatch(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCommittee(t, 2*batchLeaves)
	c.makeAllButForget()
	kept := c.secondSalt()
	for meeting := range uint32(2) {
		_, errs := c.meet(func(from, _ txmss.Seat, stream, nth int, payload []byte) bool {
			if from == 1 && stream == 0 && nth == 9 {
				payload[0] ^= 1
			}
			return true
		})
		if c.restart(); !errors.Is(errs[0], mpc.ErrLie) || c.members[0].Progress().Futile != meeting+1 {
			t.Fatal(errs, c.members[0].Progress())
		}
	}
	if c.finish(nil); c.secondSalt() != kept {
		t.Error("a finished batch was made again")
	}
}

func TestTwoKeysOfOneCharterDoNotShareTheFirstLeaf(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2*batchLeaves)
	c.makeAllButForget()
	restore := c.backUp()
	one := c.checkKey(c.finish(nil))
	restore(0, 1, 2, 3)
	two := c.checkKey(c.finish(nil))
	if one[0][0][0] == two[0][0][0] || *one[batchLeaves] != *two[batchLeaves] {
		t.Error("the keys share leaf 0, or do not share their second batch")
	}
}

func TestABatchIsKeptOnlyIfEachMemberHasMadeIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	spoil := func(c *committee, seats ...int) {
		for _, seat := range seats {
			table := c.table(seat)
			clear(table[len(table)-100:])
			must(0, os.WriteFile(c.members[seat].TablePath(), table, 0o600))
		}
	}
	for name, harm := range map[string]func(*committee){
		"damaged at one":    func(c *committee) { spoil(c, 2) },
		"torn alike at all": func(c *committee) { spoil(c, 0, 1, 2, 3) },
		"lost at one":       func(c *committee) { must(0, os.Remove(c.members[3].TablePath())) },
		"copied from a peer": func(c *committee) {
			marks := must(os.ReadFile(filepath.Join(c.members[0].Dir, marksFile)))
			must(0, os.WriteFile(filepath.Join(c.members[1].Dir, marksFile), marks, 0o600))
		},
	} {
		c := newCommittee(t, 2*batchLeaves)
		c.makeAllButForget()
		before := c.secondSalt()
		harm(c)
		if c.finish(nil); c.secondSalt() == before {
			t.Errorf("%s: the batch was kept", name)
		}
	}
}

func TestAMemberWithNoCharterGetsAllNewSecrets(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 1)
	restore := c.backUp()
	c.makeAllButForget()
	old := c.members[0].stored().Charter.Draft.Charter
	restore(1)
	fresh := c.finish(nil).Charter
	for kind, names := range fresh.KeyNames {
		for lacking, name := range names {
			if name != [32]byte{} && name == old.KeyNames[kind][lacking] || fresh.VRFRoot == old.VRFRoot {
				t.Fatal("a secret serves two charters")
			}
		}
	}
}

// The liar holds a whole certificate, and the others do not. It must get no second one, to give some of them each.
func TestAMemberThatHoldsBackItsSignatureGetsNoOtherCertificate(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 1)
	forgetCharter := c.backUp()
	c.makeAllButForget()
	forgetTable := c.backUp()
	c.meet(func(from, _ txmss.Seat, stream, _ int, payload []byte) bool {
		if from == 3 && stream == parties && c.members[3].stored().Pledged {
			clear(payload)
		}
		return true
	})
	remember, signed := c.backUp(), c.members[3].stored().Charter.whole()
	for _, pretend := range []func(...int){forgetCharter, forgetTable} {
		pretend(3)
		if certificates, errs := c.meet(nil); cmp.Or(certificates[:]...) != nil || !strings.Contains(errors.Join(errs[:]...).Error(), "we have signed") {
			t.Fatal(errs)
		}
	}
	if remember(3); c.finish(nil).Digest() != signed {
		t.Error("another certificate was signed")
	}
}

func TestNoLiarChoosesTheAnchor(t *testing.T) {
	t.Parallel()
	for _, lie := range []uint64{0, 1 << 62} {
		c := newCommittee(t, 1)
		c.epochs = [4]uint64{500, lie, 501, 500}
		if made := c.finish(nil); made.Charter.Layout.Anchor != 500 || made.VRFFrom != 500*32 {
			t.Errorf("the anchor is %d, and the VRF tree begins at slot %d", made.Charter.Layout.Anchor, made.VRFFrom)
		}
	}
}

func TestThreeMembersProvePossessionBesideALiar(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2)
	certificate := c.finish(nil)
	tree, _, _ := izarkey.Scan(c.members[0].TablePath(), certificate.Key.Parameter(), 2)
	var proofs [][]byte
	for liar := range txmss.Seat(2) {
		c.restart()
		for _, m := range c.members {
			m.BeginProof(certificate, txmss.ParseEntry((*[txmss.EntrySize]byte)(c.table(0))), must(tree.Path(0)))
		}
		var proof []byte
		for range 2 {
			for _, m := range c.members {
				for _, other := range c.members {
					standing := other.Standing()
					if other.seat == liar {
						standing = keyapi.CeremonyStanding{
							CoinShare: make([]byte, 20), Partial: make([]byte, len(m.Standing().Partial)), Possession: make([]byte, xmss.SignatureSize),
						}
					}
					if other != m {
						proof = m.Hear(other.seat, standing)
					}
				}
			}
		}
		must(must(Registration(certificate, 1337, proof)).CallData(1337))
		proofs = append(proofs, proof)
	}
	if !bytes.Equal(proofs[0], proofs[1]) {
		t.Error("the first leaf has two uses")
	}
}

// The test of real processes' memory is in package e2e.
func TestNoMessageOrFileHasAValueBelowTheTops(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2)
	var mu sync.Mutex
	var seen [4][4][parties + 1][]byte
	rows := c.checkKey(c.finish(func(from, to txmss.Seat, stream, _ int, payload []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		seen[from][to][stream] = append(seen[from][to][stream], payload...)
		return true
	}))
	var all []byte
	for seat, m := range c.members {
		r := m.stored()
		sealed := must(os.ReadFile(filepath.Join(m.Dir, recordFile)))
		if bytes.Contains(sealed, r.Charter.VRFSeed[:]) {
			t.Error("the record is not encrypted")
		}
		all = slices.Concat(all, recordFormat.Encode(&r), c.table(seat), must(os.ReadFile(filepath.Join(m.Dir, marksFile))))
		for _, streams := range seen[seat] {
			all = append(all, slices.Concat(streams[:]...)...)
		}
	}
	positions := map[xmss.Value]int{}
	for _, row := range rows {
		for _, chain := range row {
			for position, value := range chain {
				positions[value] = position
			}
		}
	}
	var found [xmss.Top + 1]int
	for ; len(all) >= xmss.ValueSize; all = all[1:] {
		if position, isValue := positions[xmss.Value(all)]; isValue {
			found[position]++
		}
	}
	if found != [...]int{0, 0, 0, 4 * len(rows) * xmss.Chains} {
		t.Errorf("values found, by position: %v", found)
	}
}
