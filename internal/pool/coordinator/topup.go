package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// TopUpsDir holds the files of further deposits.
const TopUpsDir = "top-ups"

// AddWithdrawalAddress lets new validators pay out to a further address, after the pool's delay.
func (p *Pool) AddWithdrawalAddress(ctx context.Context, address duty.Address) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	if slices.Contains(p.State().WithdrawalAddresses(), address) {
		return nil
	}
	return p.orderDelayed(ctx, poollog.Order{WithdrawalAddress: &address})
}

// toppingUp is one validator whose members are asked for a further deposit.
type toppingUp struct {
	*job
	topUp    poollog.TopUp
	partials [][]byte // by place
}

// TopUp has the guardian mandate, and the members sign, a further deposit for each of these validators, or for all if
// keys is empty. It writes the deposits only if every one is signed, and names the file after its contents. So a second
// run writes the same file again, or fails. It never writes a second file for the same stake.
func (p *Pool) TopUp(ctx context.Context, keys []tbls.PublicKey, gwei uint64) ([]deposit.Data, *Outcome, error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return nil, nil, err
	}
	all, err := p.chooseTopUps(ctx, keys, gwei)
	if err != nil {
		return nil, nil, err
	}
	if err := p.checkInNoOtherFile(all); err != nil {
		return nil, nil, err
	}
	repeated := p.wasOrdered(all)
	err = p.orderAfresh(ctx, func() ([]poollog.Order, error) {
		var order poollog.Order
		for _, t := range all {
			if !p.State().AllowsTopUp(t.topUp) {
				order.TopUp = append(order.TopUp, t.topUp)
			}
		}
		repeated = repeated || len(order.TopUp) < len(all)
		return []poollog.Order{order}, nil
	})
	if err != nil {
		return nil, nil, err
	}

	p.Progress("signing", 0, len(all))
	p.writer.Spread(ctx)
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.TopUp, all, (*toppingUp).askMembers)
	deposits := make([]deposit.Data, len(all))
	jobs := make([]*job, len(all))
	version := p.Definition().Network.GenesisForkVersion
	fanout.Cores(len(all), func(i int) {
		t := all[i]
		jobs[i] = t.job
		deposits[i] = deposit.Data{Message: t.topUp.Deposit(), GenesisForkVersion: version}
		deposits[i].Signature, t.err = t.combine(deposits[i].SigningRoot(version), t.partials)
	})
	outcome, err := p.summarise(jobs)
	if err != nil || len(outcome.Failed) > 0 || len(all) == 0 {
		outcome.Done = 0
		return nil, outcome, err
	}
	// The cluster file comes first, since `splitkey verify` needs its log to check the deposits.
	if err := p.saveClusterFile(); err != nil {
		return nil, nil, err
	}
	path := p.topUpPath(all)
	if err := manifest.Save(path, deposits); err != nil {
		return nil, nil, err
	}
	outcome.Deposits, outcome.Repeated = path, repeated
	return deposits, outcome, nil
}

// wasOrdered reports whether any of these top-ups may have been written before. The log's state would not do, since it
// keeps only the last few. Our own file may be from an entry that a takeover has dropped.
func (p *Pool) wasOrdered(all []*toppingUp) bool {
	wanted := map[poollog.TopUp]bool{}
	for _, t := range all {
		wanted[t.topUp] = true
	}
	isWanted := func(topUp poollog.TopUp) bool { return wanted[topUp] }
	return exists(p.topUpPath(all)) || slices.ContainsFunc(p.log.Entries(), func(entry poollog.Decided) bool {
		return entry.Mandate != nil && slices.ContainsFunc(entry.Mandate.TopUp, isWanted)
	})
}

func (p *Pool) topUpPath(all []*toppingUp) string {
	var topUps []poollog.TopUp
	for _, t := range all {
		topUps = append(topUps, t.topUp)
	}
	digest := sha256.Sum256(codec.Marshal(topUps))
	return p.path(TopUpsDir, fmt.Sprintf("%x", digest[:6]), "deposit_data.json")
}

// checkInNoOtherFile fails if another file has the same amount for one of these validators. The same command names
// another file once a validator has begun to leave, or has changed the type of its credentials.
func (p *Pool) checkInNoOtherFile(all []*toppingUp) error {
	amounts := map[tbls.PublicKey]uint64{}
	for _, t := range all {
		amounts[t.topUp.PublicKey] = t.topUp.Gwei
	}
	ours := p.topUpPath(all)
	folders, _ := os.ReadDir(p.path(TopUpsDir)) // there is none before the first top-up
	for _, folder := range folders {
		path := p.path(TopUpsDir, folder.Name(), filepath.Base(ours))
		if path == ours || !exists(path) {
			continue
		}
		earlier, err := readDeposits(path)
		if err != nil {
			return err
		}
		for _, d := range earlier {
			if amounts[d.PublicKey] == d.Gwei {
				return fmt.Errorf("%s has this amount for validator %v already, so no deposit was written. "+
					"If that file was sent and you want to stake more, or if you will never send it, "+
					"move it out of %s and run this again", path, d.PublicKey, p.path(TopUpsDir))
			}
		}
	}
	return nil
}

// chooseTopUps takes each validator's credentials from the chain. It fails if a named validator should get no
// deposit. With no keys, it passes over those that are leaving.
func (p *Pool) chooseTopUps(ctx context.Context, keys []tbls.PublicKey, gwei uint64) (all []*toppingUp, _ error) {
	validators, err := p.find(keys)
	if err != nil {
		return nil, err
	}
	onChain, err := p.OnChain(ctx, keysOf(validators))
	if err == nil {
		err = p.checkHeadIsRecent(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, v := range validators {
		state := onChain[v.PublicKey]
		if len(keys) == 0 && state.Status.Leaving() {
			continue
		}
		topUp := poollog.TopUp{Ticket: v.Ticket, PublicKey: v.PublicKey, Credentials: state.Credentials, Gwei: gwei}
		held := p.certificatesForExit(v)
		if err := checkTopUp(v, state, topUp, len(held) > 0); err != nil {
			return nil, fmt.Errorf("validator %v: %w; no deposit was written", v.PublicKey, err)
		}
		partials := make([][]byte, len(held[0].Members))
		all = append(all, &toppingUp{&job{ticket: v.Ticket, certificate: held[0]}, topUp, partials})
	}
	return all, nil
}

func checkTopUp(v *validator, state beacon.ValidatorState, topUp poollog.TopUp, certified bool) error {
	switch {
	case v.GivenUp:
		return errors.New("the log has given it up: take it back with `splitkey pool refresh`")
	case state.Status == "":
		return errors.New("the chain does not know it yet: wait until its first deposit has left the queue")
	case state.Status.Leaving():
		return fmt.Errorf("it is %.30s, so it would stake no further deposit", state.Status)
	case !v.Imported() && state.Credentials.Address() != v.Credentials.Address():
		return fmt.Errorf("THE CHAIN PAYS IT OUT TO %v, and not to %v: check that with another beacon node",
			state.Credentials.Address(), v.Credentials.Address())
	case !certified:
		return errors.New("no member that answers has a certificate of it")
	}
	return topUp.Deposit().Check()
}

func (t *toppingUp) askMembers(ask asker[keyapi.TopUpRequest, []byte]) {
	request := keyapi.TopUpRequest{TopUp: t.topUp, Sharing: t.certificate.Digest()}
	for place, m := range t.certificate.Members {
		ask(m.ID, request, func(partial []byte, err error) {
			t.partials[place] = partial
			if err != nil {
				t.blame(m.ID, err)
			}
		})
	}
}
