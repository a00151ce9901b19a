package dkg

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Participant is one operator's side of one session. It is never stored: after a crash, the pool starts a new session.
type Participant struct {
	Session
	digest    manifest.Digest
	self      cluster.OperatorID
	identity  ed25519.PrivateKey
	place     int      // among the members; -1 if we only deal
	dealt     []Deal   // by member; none if we only receive
	received  []intake // by dealer
	unsealing sync.Mutex
}

// intake is what we have from one dealer.
type intake struct {
	dealing    Dealing
	commitment *tbls.Commitment // the dealing's keys, checked
	share      *tbls.SecretKey  // nil until we have a good one
	request    manifest.Digest  // the digest of our request to the dealer, if we made one
	key        hpke.PrivateKey  // decrypts the answer to that request
}

// NewParticipant joins a session that has passed Check, and makes our deals if we are a dealer. In a resharing, secret
// is our present share; with a nil secret we only receive. For a new key the secret is drawn here.
func NewParticipant(
	s Session, self cluster.OperatorID, identity ed25519.PrivateKey, secret *tbls.SecretKey,
) (p *Participant, err error) {
	if !slices.Contains(s.Parties(), manifest.Member{ID: self, Identity: manifest.KeyOf(identity)}) {
		return nil, errors.New("we are not a party to this session")
	}
	p = &Participant{Session: s, digest: s.Digest(), self: self, identity: identity, place: s.Members.Place(self)}
	p.received = make([]intake, len(s.Dealers()))
	own := s.Dealers().Place(self)
	if own >= 0 && s.Previous == nil {
		if secret, err = tbls.GenerateKey(rand.Reader); err != nil {
			return nil, err
		}
	}
	if own < 0 || secret == nil {
		return p, nil
	}
	dealt, commitment, err := s.split(p.digest, secret, identity)
	if err != nil {
		return nil, err
	}
	p.dealt = dealt
	if p.place < 0 {
		return p, nil
	}
	share, err := tbls.SecretKeyFromBytes(dealt[p.place].Share)
	if err != nil {
		return nil, err
	}
	p.received[own] = intake{dealing: dealt[p.place].Dealing, commitment: commitment, share: share}
	return p, nil
}

// Deals reports whether we have dealt.
func (p *Participant) Deals() bool { return p.dealt != nil }

// Receive checks a deal that came from an authenticated dealer, and keeps it if it is good.
func (p *Participant) Receive(from cluster.OperatorID, d Deal) error {
	dealer := p.Dealers().Place(from)
	if dealer < 0 || p.place < 0 || p.received[dealer].share != nil {
		return errors.New("we expect no deal from it")
	}
	commitment, err := p.checkDealing(p.digest, dealer, &d.Dealing)
	if err != nil {
		return err
	}
	share := d.share(p.place, d.Share)
	if share == nil {
		return errBadShare
	}
	// This also forgets the request's key, or Unseal could disclose a good share.
	p.received[dealer] = intake{dealing: d.Dealing, commitment: commitment, share: share}
	return nil
}

var errBadShare = errors.New("it dealt a share that does not fit its commitment")

// Requests returns our request to each operator that may deal to us. Call it once.
func (p *Participant) Requests() ([]DealRequest, error) {
	if p.place < 0 {
		return nil, nil
	}
	var requests []DealRequest
	for i, dealer := range p.Dealers() {
		if dealer.ID == p.self || dealer.ID == PoolDealer {
			continue
		}
		key, err := kem.GenerateKey()
		if err != nil {
			return nil, err
		}
		request := DealRequest{Session: p.digest, From: p.self, Dealer: dealer.ID, Key: key.PublicKey().Bytes()}
		p.received[i].key = key
		p.received[i].request = request.statement()
		request.Signature = manifest.Sign(p.identity, p.received[i].request)
		requests = append(requests, request)
	}
	return requests, nil
}

// Seal answers a request with the member's share, encrypted to the request's key. The member must have signed the
// request, or the pool could name a key of its own and read the share. Several calls of Seal may run at once.
func (p *Participant) Seal(request DealRequest) (SealedDeal, error) {
	if !p.Deals() || request.Dealer != p.self || !request.signedIn(p.digest, p.Members) {
		return SealedDeal{}, errors.New("this is no member's request for a deal of ours")
	}
	return p.dealt[p.Members.Place(request.From)].SealTo(request, p.identity)
}

// Unseal decrypts the answer to one of our requests, and keeps the deal if it is good. If the dealer has signed a bad
// deal, Unseal returns the private key that proves it. An honest dealer never signs a bad deal, so no good share is
// ever disclosed. Several calls of Unseal may run at once.
func (p *Participant) Unseal(sealed SealedDeal) (disclosed []byte, err error) {
	p.unsealing.Lock()
	defer p.unsealing.Unlock()
	dealer := p.Dealers().Place(sealed.Request.Dealer)
	if dealer < 0 || p.received[dealer].key == nil || p.received[dealer].request != sealed.Request.statement() ||
		!p.Dealers()[dealer].Identity.Signed(sealed.statement(), sealed.Signature) {
		return nil, errors.New("this is no dealer's answer to a request of ours")
	}
	key := p.received[dealer].key
	p.received[dealer].key = nil
	if p.Receive(sealed.Request.Dealer, Deal{Dealing: sealed.Dealing, Share: sealed.decrypt(key)}) == nil {
		return nil, nil
	}
	return key.Bytes()
}

// Finish makes our share, and the sharing, from the deals of the dealers at these places. The sharing's transcript
// covers their dealings, so members that sign the same sharing have seen the same dealings.
func (p *Participant) Finish(dealers []int) (manifest.Sharing, *tbls.SecretKey, error) {
	if len(dealers) != p.needed() {
		return manifest.Sharing{}, nil, fmt.Errorf("it takes %d dealers, not %d", p.needed(), len(dealers))
	}
	var seen []manifest.Digest
	for i, dealer := range dealers {
		if dealer < 0 || dealer >= len(p.received) || i > 0 && dealer <= dealers[i-1] ||
			p.received[dealer].share == nil {
			return manifest.Sharing{}, nil, errors.New("we have no good deal from each of these dealers")
		}
		seen = append(seen, p.received[dealer].dealing.sighting().Dealing)
	}
	share, keys, err := p.mix(dealers)
	if err != nil {
		return manifest.Sharing{}, nil, err
	}
	if p.Previous != nil && keys[0] != p.Previous.PublicKey {
		return manifest.Sharing{}, nil, errors.New("the former members' shares do not make the validator's key")
	}
	return p.sharing(keys, manifest.Hash(transcriptFormat, transcript{p.digest, dealers, seen})), share, nil
}

// mix returns our share, and the validator's key followed by the share keys. For a new key they are the sums of the
// deals. For a resharing they are interpolated from the deals.
func (p *Participant) mix(dealers []int) (*tbls.SecretKey, []tbls.PublicKey, error) {
	var xs []int
	var shares []*tbls.SecretKey
	var commitments []*tbls.Commitment
	for _, dealer := range dealers {
		xs = append(xs, dealer+1)
		shares = append(shares, p.received[dealer].share)
		commitments = append(commitments, p.received[dealer].commitment)
	}
	if p.Previous == nil {
		share, shareErr := tbls.SumSecrets(shares)
		keys, keysErr := tbls.SumCommitments(commitments)
		return share, keys, cmp.Or(shareErr, keysErr)
	}
	share, shareErr := tbls.CombineSecrets(xs, shares)
	keys, keysErr := tbls.CombineCommitments(xs, commitments)
	return share, keys, cmp.Or(shareErr, keysErr)
}
