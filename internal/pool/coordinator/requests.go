package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// seating has the present members' seats of some validators.
type seating = map[tbls.PublicKey][]report.Seat

func (p *Pool) askSeats(ctx context.Context, validators []*validator) seating {
	conns := p.Caller().Connect(ctx, nil)
	defer conns.Close()
	seats := seating{}
	survey.Census(conns, slices.Values(validators), func(k *survey.Key) { seats[k.PublicKey] = k.Seats() })
	return seats
}

// ConfirmedStaking returns the pool's validators, with what the members say of their keys. It needs the log read.
// Months may lie between a ceremony and the fork, and until then no duty shows that they still hold a leanXMSS key.
// It asks about every validator, since the members may have begun a key that this folder lacks.
func (p *Pool) ConfirmedStaking(ctx context.Context) ([]requests.Validator, error) {
	seated := filter(p.State().InOrder(), (*validator).HasSeats)
	var seats seating
	var asking sync.WaitGroup // so that a silent operator is awaited only once
	asking.Go(func() { seats = p.askSeats(ctx, seated) })
	custodies := izarkeys.Pool{Caller: p.Caller()}.Custodies(ctx, seated)
	asking.Wait()
	keys, err := p.loadIzarKeys()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	all, err := p.staking(keys, seats, custodies)
	foreign := fundedElsewhere(p.folder, p.State().InOrder())
	places := placesOf(keysOf(foreign))
	for i := range all {
		_, all[i].MayBeAThiefs = places[all[i].Key]
	}
	return all, err
}

// Staking is ConfirmedStaking for a summary that is at hand. Before Izar it asks only about this folder's leanXMSS keys.
// It returns nothing if the folder has none and that fork is far off, since the list would double a large pool's memory.
func (l Look) Staking(summary report.Summary) ([]requests.Validator, error) {
	keys, err := l.c.loadIzarKeys()
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 && l.c.izarIsFarOff() {
		return nil, l.c.ctx.Err()
	}
	seats := make(seating, len(summary.Validators))
	for i := range summary.Validators {
		seats[summary.Validators[i].PublicKey] = summary.Validators[i].Seats
	}
	rules, unread := l.c.presentRules(l.c.ctx) // the status has a finding for a node that cannot say
	isIzar := unread == nil && rules.HashBased
	keyed := filter(l.State().InOrder(), func(v *validator) bool { return v.HasSeats() && (isIzar || keys[v.PublicKey] != nil) })
	all, err := l.c.staking(keys, seats, izarkeys.Pool{Caller: l.Caller(), Silent: l.c.silent}.Custodies(l.c.ctx, keyed))
	return all, cmp.Or(err, l.c.ctx.Err())
}

// izarIsFarOff is false if no node can say.
func (c *command) izarIsFarOff() bool {
	ctx, cancel := context.WithTimeout(c.ctx, c.Timeout)
	defer cancel()
	chain, err := c.presentChain(ctx)
	return err == nil && !requests.IzarIsNear(chain, time.Now())
}

func (p *Pool) loadIzarKeys() (map[tbls.PublicKey]*izarkeys.Key, error) {
	keys, err := izarkeys.Load(p.folder.Path(""))
	byValidator := map[tbls.PublicKey]*izarkeys.Key{}
	for i := range keys {
		byValidator[keys[i].Validator()] = &keys[i]
	}
	return byValidator, err
}

// staking returns the validators that the pool runs, and the stopped ones that have a leanXMSS key.
func (p *Pool) staking(
	keys map[tbls.PublicKey]*izarkeys.Key, seats seating, custodies map[tbls.PublicKey]izarkeys.Custody,
) ([]requests.Validator, error) {
	counts := func(v *validator) bool { return !v.GivenUp && !v.HasLeft() || v.Stopped() && keys[v.PublicKey] != nil }
	counted, err := planner.Find(filter(p.State().InOrder(), counts), nil)
	all := make([]requests.Validator, len(counted))
	book, noBook := p.Customers()
	for i, v := range counted {
		all[i] = requests.Validator{Key: v.PublicKey, Members: v.Members(), Evidence: survey.EvidenceOf(v, seats[v.PublicKey])}
		all[i].Customer, all[i].CustomerUnread = book.Latest(v.ValidatorID), noBook
		if terms := book.Terms(v.ValidatorID); len(terms) > 0 {
			all[i].Sellers, all[i].CustomerFrom = terms[:len(terms)-1], terms[len(terms)-1].From
		}
		if err := p.addIzarKey(&all[i], v, keys[v.PublicKey], custodies[v.PublicKey]); err != nil {
			return nil, err
		}
	}
	return all, err
}

// addIzarKey takes this folder's key, or nil. Another folder may have made one, so the members' certificate counts too.
func (p *Pool) addIzarKey(to *requests.Validator, v *validator, key *izarkeys.Key, custody izarkeys.Custody) error {
	to.Silent = len(to.Members) - custody.Answered
	switch {
	case key != nil:
		to.XMSS = new(key.Registration())
	case custody.Holders > 1:
		to.XMSSBegun, key = true, &izarkeys.Key{Certificate: *custody.Certificate}
	default:
		to.XMSSBegun = custody.Making > 1
		return nil
	}
	lineups, err := key.Lineups(p.folder.Path(""), p.State(), v)
	if err != nil && to.XMSS != nil {
		return err
	}
	if err != nil { // two members have made it up, which must not hide the pool's other validators
		to.XMSSUnseen = true
		return nil
	}
	renewFrom, end := key.Certificate.Life(uint64(p.Definition().ChainSpec.SlotsPerEpoch), p.slotLength())
	to.XMSSEnd = duty.Epoch(key.Certificate.Charter.Layout.End())
	to.Renewal = &requests.Renewal{From: duty.Epoch(renewFrom), By: duty.Epoch(end), Worn: lineups.WhyWorn()}
	if custody.Key != key.Certificate.Key {
		custody.Holders, custody.Ready, custody.Lacking = 0, nil, cluster.Union(custody.Lacking, custody.Ready)
		custody.BackedUp = nil
	}
	to.XMSSUnbacked = filter(to.Members, func(member cluster.OperatorID) bool { return !slices.Contains(custody.BackedUp, member) })
	lacksTable := to.XMSS != nil && p.nobodyHasTable(&key.Certificate, custody)
	lacksSecrets := custody.Answered-custody.Holders > txmss.Members-txmss.Threshold
	isMoving := v.NextGeneration() > 1 && v.Newest().FirstEpoch >= p.State().EpochAt(time.Now()) // a newcomer may not have its part yet
	to.XMSSLacking, to.XMSSUnseen, to.XMSSLost = custody.Lacking, len(custody.Ready) < txmss.Threshold, (lacksSecrets || lacksTable) && !isMoving
	return nil
}

// nobodyHasTable reports whether no member can sign with a key, and this folder has no copy of its table.
func (p *Pool) nobodyHasTable(key *izarkey.Certificate, custody izarkeys.Custody) bool {
	_, err := os.Stat(izarkey.TablesIn(p.folder.Path("")).TablePath(key.Key))
	return len(custody.Lacking) == txmss.Members && errors.Is(err, os.ErrNotExist)
}

// IzarKeys is for beacon.Client.KnowIzarKeys.
func (p *Pool) IzarKeys() (map[tbls.PublicKey]xmss.PublicKey, error) {
	keys, err := izarkeys.Load(p.folder.Path(""))
	byValidator := map[tbls.PublicKey]xmss.PublicKey{}
	for i := range keys {
		byValidator[keys[i].Validator()] = keys[i].Certificate.Key
	}
	return byValidator, err
}

// checkTakesDeposits fails if Izar has come or would exit a new validator, or if our beacon node cannot say.
// A chain that has not begun needs no node.
func (p *Pool) checkTakesDeposits(ctx context.Context) error {
	rules, err := p.presentRules(ctx)
	switch {
	case err != nil && p.Beacon != nil && p.log.HeadBlock().Time > 0 && p.State().EpochAt(time.Now()) > 0:
		return fmt.Errorf("cannot find out whether the chain still takes deposits: %w", err)
	case err != nil:
		return nil
	case rules.HashBased:
		return errIzarHasCome
	}
	chain, err := p.Chain(ctx)
	if err != nil {
		return err
	}
	return StakeReader(p).CheckTimeToCreate(ctx, chain)
}

var errIzarHasCome = errors.New("since Izar, the chain only refunds a deposit for a BLS key, and this release writes no other")

func (p *Pool) presentRules(ctx context.Context) (*duty.Rules, error) {
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	chain, err := p.presentChain(ctx)
	if err != nil {
		return nil, err
	}
	slot, _ := chain.SlotAt(time.Now())
	return chain.RulesAt(slot), nil
}
