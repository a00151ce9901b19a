package dkg

import (
	"crypto/rand"
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

var order, _ = new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)

// owed sums what the other dealers have dealt to a member, which that member knows before the Byzantine operator deals.
func (s *stage) owed(member id) *big.Int {
	sum := new(big.Int)
	for dealer := range s.participants {
		if dealer != byzantine {
			sum.Add(sum, new(big.Int).SetBytes(s.dealFor(dealer, member).Share))
		}
	}
	return sum
}

// rush has the Byzantine member deal a valid polynomial g, changed by what shift returns for g's values, and returns the
// honest members' sharing.
func (s *stage) rush(shift func(g []*big.Int, x int64) *big.Int) (manifest.Sharing, *tbls.SecretKey, error) {
	n := len(s.Members)
	secret := must(tbls.GenerateKey(rand.Reader))
	var g []*big.Int
	for _, k := range append([]*tbls.SecretKey{secret}, must(tbls.Split(secret, n, s.Members.Threshold(), rand.Reader))...) {
		g = append(g, new(big.Int).SetBytes(k.Bytes()))
	}
	var values []*tbls.SecretKey
	var d Dealing
	for x := range g {
		v := new(big.Int).Add(g[x], shift(g, int64(x)))
		values = append(values, must(tbls.SecretKeyFromBytes(v.Mod(v, order).FillBytes(make([]byte, 32)))))
		d.Keys = append(d.Keys, values[x].PublicKey())
	}
	d.Proof = must(values[0].Prove(proofContext(s.Name, manifest.KeyOf(identity(byzantine))), rand.Reader))
	d.Signature = manifest.Sign(identity(byzantine), d.sighting().statement(s.Name))
	var all []int
	for place, m := range s.Members {
		all = append(all, place)
		deal := s.dealFor(m.ID, 1)
		if m.ID == byzantine {
			deal = Deal{Session: s.Name, Dealing: d, Share: values[1].Bytes()}
		}
		_ = s.participants[1].Receive(m.ID, deal)
	}
	return s.participants[1].Finish(all)
}

func TestByzantineMembersWithEqualSharesHarmNobody(t *testing.T) {
	s := newStage(Session{ValidatorParameters: manifest.ValidatorParameters{Gwei: 1}, Members: committee(1, 2, 3, 4, 5, 6, 7)}, nil)
	sharing, share, err := s.rush(func(g []*big.Int, x int64) *big.Int {
		gap := new(big.Int).Add(s.owed(2), g[2])
		gap.Sub(gap, s.owed(3)).Sub(gap, g[3])
		return gap.Mul(gap, big.NewInt(x))
	})
	if err != nil {
		return
	}
	c := sharedb.NewContents(identity(1), manifest.OperatorRecord{ID: 1, Identity: manifest.KeyOf(identity(1))})
	for _, m := range s.Members {
		c.Peers[m.ID] = manifest.OperatorRecord{ID: m.ID, Identity: m.Identity}
	}
	c.Validators.Set(sharing.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{{Certificate: manifest.Certificate{Sharing: sharing}, Share: share, Doppelganger: sharedb.Passed}}, Indexed: true})
	var seats *cluster.Cluster
	if seats, _, err = c.InService(); len(seats.Validators()) == 0 {
		t.Errorf("an honest member signs the sharing, verify says %v, and the member then never signs a duty: %v", tbls.CheckSharing(sharing.PublicKey, sharing.Shares, 5), err)
	}
}

func TestAByzantineMemberWhoseShareIsZeroHarmsNobody(t *testing.T) {
	s := newStage(Session{ValidatorParameters: manifest.ValidatorParameters{Gwei: 1}, Members: committee(1, 2, 3, 4)}, nil)
	sharing, _, err := s.rush(func(g []*big.Int, _ int64) *big.Int {
		sum := new(big.Int).Add(s.owed(2), g[2])
		return sum.Neg(sum)
	})
	if err != nil {
		return
	}
	if err := tbls.CheckSharing(sharing.PublicKey, sharing.Shares, 3); err != nil {
		t.Errorf("an honest member signs the sharing, and the pool's whole cluster file fails verify: %v", err)
	}
}

// The pool passes a sealed deal on to a member, so a padded one could crowd others out of that request.
func TestAPaddedDealIsNotPassedOn(t *testing.T) {
	s := newStage(newKey(1, 2, 3, 4), nil)
	request := must(s.participants[3].Requests())[1]
	padded := must(s.participants[byzantine].Seal(request))
	padded.Box = append(padded.Box, 0)
	padded.Signature = manifest.Sign(identity(byzantine), padded.statement())
	if s.HearSealed(request, padded) {
		t.Error("the pool passes it on")
	}
}
