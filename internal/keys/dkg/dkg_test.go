package dkg

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

type id = cluster.OperatorID

// byzantine is the one party that the tests corrupt.
const byzantine id = 2

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func identity(of id) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(of)))
}

func committee(ids ...id) (c manifest.Committee) {
	for _, member := range ids {
		c = append(c, manifest.Member{ID: member, Identity: manifest.KeyOf(identity(member))})
	}
	return c
}

// stage is one session, with every party's side of it.
type stage struct {
	*Coordinator
	participants map[id]*Participant

	// What the Byzantine operator does.
	request  func(*[]DealRequest)
	answer   func(*SealedDeal)
	disclose func(SealedDeal) []byte // about the deal from operator 1
}

// dealFor returns a dealer's deal for a member, in the clear.
func (s *stage) dealFor(dealer, member id) Deal {
	return s.participants[dealer].dealt[s.Members.Place(member)]
}

func newStage(session Session, shares map[id]*tbls.SecretKey) *stage {
	s := &stage{Coordinator: NewCoordinator(session), participants: map[id]*Participant{}}
	for _, m := range session.Parties() {
		s.participants[m.ID] = must(NewParticipant(session, m.ID, identity(m.ID), shares[m.ID]))
	}
	return s
}

// redeal has the Byzantine operator sign what change makes of its dealing.
func (s *stage) redeal(change func(place int, d *Deal)) {
	for place := range s.participants[byzantine].dealt {
		d := &s.participants[byzantine].dealt[place]
		d.Keys = slices.Clone(d.Keys)
		if s.Members[place].ID != byzantine {
			change(place, d)
			d.Signature = manifest.Sign(identity(byzantine), d.sighting().statement(s.Name))
		}
	}
	own := s.Dealers().Place(byzantine)
	s.participants[byzantine].received[own].dealing = s.participants[byzantine].dealt[0].Dealing
	keys := s.participants[byzantine].dealt[0].Keys
	s.participants[byzantine].received[own].commitment, _ = tbls.ReadCommitment(keys, s.Members.Threshold())
}

func (s *stage) run() (*manifest.Sharing, map[id]*tbls.SecretKey, error) {
	var requests []DealRequest
	for _, m := range s.Members {
		own := must(s.participants[m.ID].Requests())
		if m.ID == byzantine && s.request != nil {
			s.request(&own)
		}
		requests = append(requests, s.HearRequests(m.ID, own)...)
	}
	for _, request := range requests {
		sealed := must(s.participants[request.Dealer].Seal(request))
		if request.Dealer == byzantine && s.answer != nil {
			s.answer(&sealed)
		}
		if !s.HearSealed(request, sealed) {
			continue
		}
		if request.From == byzantine && request.Dealer == 1 && s.disclose != nil {
			s.HearDisclosure(sealed, s.disclose(sealed))
		} else if disclosed := must(s.participants[request.From].Unseal(sealed)); disclosed != nil {
			s.HearDisclosure(sealed, disclosed)
		}
	}
	if err := s.Err(); err != nil {
		return nil, nil, err
	}
	shares := map[id]*tbls.SecretKey{}
	for _, member := range s.Holding() {
		sharing, share, err := s.participants[member].Finish(s.Choose())
		if err != nil {
			return nil, nil, err
		}
		shares[member] = share
		s.HearReceipt(member, sharing, manifest.Sign(identity(member), sharing.Digest()))
	}
	sharing, _, err := s.Close()
	return sharing, shares, err
}

func newKey(members ...id) Session {
	return Session{ValidatorParameters: manifest.ValidatorParameters{Gwei: 1}, Members: committee(members...)}
}

func checkShares(t *testing.T, sharing *manifest.Sharing, shares map[id]*tbls.SecretKey) {
	t.Helper()
	if err := tbls.CheckSharing(sharing.PublicKey, sharing.Shares, sharing.Members.Threshold()); err != nil {
		t.Fatal(err)
	}
	for place, m := range sharing.Members {
		if share := shares[m.ID]; m.ID != byzantine && (share == nil || share.PublicKey() != sharing.Shares[place]) {
			t.Errorf("honest member %d has no share", m.ID)
		}
	}
}

func TestEveryCheatIsExcludedAndNobodyElse(t *testing.T) {
	other := func() *tbls.SecretKey { return must(tbls.GenerateKey(rand.Reader)) }
	withKeys := func(s *stage, threshold int) {
		secret := other()
		shares := must(tbls.Split(secret, len(s.Members), threshold, rand.Reader))
		proof := must(secret.Prove(proofContext(s.Name, manifest.KeyOf(identity(byzantine))), rand.Reader))
		s.redeal(func(place int, d *Deal) {
			d.Keys, d.Share, d.Proof = []tbls.PublicKey{secret.PublicKey()}, shares[place].Bytes(), proof
			for _, share := range shares {
				d.Keys = append(d.Keys, share.PublicKey())
			}
		})
	}
	for name, c := range map[string]struct {
		cheat  func(*stage)
		blame  string // empty if it does no harm
		proved bool
	}{
		"nothing":       {func(*stage) {}, "", false},
		"withholds":     {func(s *stage) { s.answer = func(d *SealedDeal) { *d = SealedDeal{} } }, "did not sign its deal", false},
		"one bad share": {func(s *stage) { s.participants[byzantine].dealt[2].Share = other().Bytes() }, "does not fit", true},
		"a box that does not open": {func(s *stage) {
			s.answer = func(d *SealedDeal) { d.Box[40]++; d.Signature = manifest.Sign(identity(byzantine), d.statement()) }
		}, "does not fit", true},
		"a long commitment":  {func(s *stage) { s.redeal(func(_ int, d *Deal) { d.Keys = append(d.Keys, d.Keys[0]) }) }, "points, not", true},
		"a short commitment": {func(s *stage) { s.redeal(func(_ int, d *Deal) { d.Keys = nil }) }, "points, not", true},
		"a higher degree":    {func(s *stage) { withKeys(s, 4) }, "one polynomial|than its share", true},
		"a lower degree":     {func(s *stage) { withKeys(s, 2) }, "fewer than|than its share", true},
		"a point at infinity": {func(s *stage) {
			s.redeal(func(_ int, d *Deal) { d.Keys[4] = tbls.PublicKey{0xc0} })
		}, "not a valid public key", true},
		"a false proof": {func(s *stage) { s.redeal(func(_ int, d *Deal) { d.Proof[70]++ }) }, "proof of knowledge", true},
		"another's dealing": {func(s *stage) {
			s.redeal(func(place int, d *Deal) { *d = s.participants[1].dealt[place] })
		}, "proof of knowledge|than its share", true},
		"two dealings": {func(s *stage) {
			own := s.participants[byzantine]
			secret := must(tbls.CombineSecrets([]int{1, 2, 3}, []*tbls.SecretKey{
				must(tbls.SecretKeyFromBytes(own.dealt[0].Share)), must(tbls.SecretKeyFromBytes(own.dealt[1].Share)), must(tbls.SecretKeyFromBytes(own.dealt[2].Share)),
			}))
			own.dealt[2] = must(s.Split(secret, identity(byzantine)))[2]
		}, "two different", true},
		"a forged request": {func(s *stage) { s.request = func(r *[]DealRequest) { (*r)[0].Key[0]++ } }, "malformed", false},
		"too few requests": {func(s *stage) { s.request = func(r *[]DealRequest) { *r = (*r)[1:] } }, "malformed", false},
		"a request that cannot be answered": {func(s *stage) {
			s.request = func(r *[]DealRequest) {
				request := DealRequest{Session: s.Name, From: byzantine, Dealer: 1, Key: make([]byte, 32)}
				request.Signature = manifest.Sign(identity(byzantine), request.statement())
				(*r)[0] = request
			}
		}, "malformed", false},
		"a false accusation": {func(s *stage) {
			s.disclose = func(SealedDeal) []byte { return must(s.participants[byzantine].received[0].key.Bytes()) }
		}, "falsely", false},
		"a false key": {func(s *stage) {
			s.disclose = func(SealedDeal) []byte { return must(must(kem.GenerateKey()).Bytes()) }
		}, "falsely", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, shares, err := newStage(newKey(1, 2, 3, 4), nil).run()
			if err != nil {
				t.Fatal(err)
			}
			refresh := newKey(1, 2, 3, 5)
			refresh.Previous, refresh.Generation, refresh.Former = &manifest.Certificate{Sharing: *first}, 1, first.Members
			for _, session := range []Session{newKey(1, 2, 3, 4), refresh} {
				s := newStage(session, shares)
				c.cheat(s)
				sharing, shares, err := s.run()
				if failed := c.blame != "" && session.Previous == nil; failed != (err != nil) {
					t.Fatalf("resharing %v: %v, with %v", session.Previous != nil, err, s.Faults)
				} else if !failed {
					checkShares(t, sharing, shares)
				}
				if session.Previous != nil && sharing.PublicKey != first.PublicKey {
					t.Error("the key has changed")
				}
				named := c.blame == ""
				for _, f := range s.Faults {
					if f.Operator != byzantine || c.blame == "" {
						t.Errorf("operator %d is blamed: %v", f.Operator, f.Err)
					}
					for want := range strings.SplitSeq(c.blame, "|") {
						named = named || strings.Contains(f.Err.Error(), want) && (f.Evidence != nil) == c.proved
					}
				}
				if !named {
					t.Errorf("resharing %v: got %v, want %q", session.Previous != nil, s.Faults, c.blame)
				}
			}
		})
	}
}

func TestAPoolCannotDrawOutAShare(t *testing.T) {
	s := newStage(newKey(1, 2, 3, 4), nil)
	request := must(s.participants[3].Requests())[0]
	forged := request
	forged.Key = must(kem.GenerateKey()).PublicKey().Bytes()
	if _, err := s.participants[1].Seal(forged); err == nil {
		t.Error("a dealer encrypted a share to the pool's key")
	}
	sealed := must(s.participants[1].Seal(request))
	spoilt := sealed
	spoilt.Box = slices.Concat(sealed.Box, []byte{0})
	if key, err := s.participants[3].Unseal(spoilt); key != nil || err == nil {
		t.Error("a member disclosed its key over a box that the pool spoilt")
	}
	for range 2 {
		if key, _ := s.participants[3].Unseal(sealed); key != nil {
			t.Error("a member disclosed the key to a good share")
		}
	}
	for _, dealers := range [][]int{{0, 2}, {0, 0, 2, 2}, {0, 1, 2, 3}, {-1, 0, 2, 9}} {
		if _, _, err := s.participants[3].Finish(dealers); err == nil {
			t.Errorf("a member made its share from dealers %v", dealers)
		}
	}
}

func TestADealCountsOnlyFromItsDealerAndForItsAttempt(t *testing.T) {
	s, again := newStage(newKey(1, 2, 3, 4), nil), newKey(1, 2, 3, 4)
	again.Attempt[0]++
	deal := s.dealFor(1, 3)
	for name, err := range map[string]error{
		"from a stranger":      s.participants[3].Receive(9, deal),
		"from another member":  s.participants[3].Receive(2, deal),
		"for another member":   s.participants[4].Receive(1, deal),
		"in another attempt":   newStage(again, nil).participants[3].Receive(1, deal),
		"in another committee": newStage(newKey(1, 2, 3, 5), nil).participants[3].Receive(1, deal),
	} {
		if err == nil {
			t.Errorf("a deal was taken %s", name)
		}
	}
}

func FuzzWhatOthersSay(f *testing.F) {
	session := newKey(1, 2, 3, 4)
	s := newStage(session, nil)
	deal := s.dealFor(1, 3)
	requests := must(s.participants[3].Requests())
	for _, seed := range []any{deal, requests, requests[0], must(s.participants[1].Seal(requests[0]))} {
		f.Add([]byte(codec.Marshal(seed)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = codec.Unmarshal[Deal](data) })
		allocation.Check(t, data, func() { _, _ = codec.Unmarshal[[]DealRequest](data) })
		allocation.Check(t, data, func() { _, _ = codec.Unmarshal[SealedDeal](data) })
		d, _ := codec.Unmarshal[Deal](data)
		all, _ := codec.Unmarshal[[]DealRequest](data)
		request, _ := codec.Unmarshal[DealRequest](data)
		sealed, _ := codec.Unmarshal[SealedDeal](data)
		_ = s.participants[3].Receive(1, d)
		_, _ = s.participants[1].Seal(request)
		_, _ = s.participants[3].Unseal(sealed)
		c := NewCoordinator(session)
		c.HearRequests(3, all)
		c.HearSealed(requests[0], sealed)
	})
}
