package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// commit is the Commit step. It sends each certificate to its members and former members, and combines the deposit
// signatures that are still missing.
func (conns *connections) commit(jobs []*job) {
	answers := map[*job][]keyapi.Committed{}
	askAll(conns, keyapi.Commit, jobs, func(j *job, ask asker[manifest.Certificate, keyapi.Committed]) {
		c := j.certificate
		got := make([]keyapi.Committed, len(c.Members))
		answers[j] = got
		for place, m := range c.Members {
			ask(m.ID, *c, func(a keyapi.Committed, err error) {
				if err == nil && !a.Holds {
					err = errors.New("it holds no share")
				}
				got[place] = a
				if err != nil {
					j.blame(m.ID, err)
				}
			})
		}
		for _, m := range c.Former {
			if !slices.Contains(c.Members, m) {
				ask(m.ID, *c, ignore) // a later survey shows whether this former member has erased its share
			}
		}
	})
	if slices.ContainsFunc(jobs, func(j *job) bool { return j.isResharing() && conns.lacksDeposit(conns.validatorOf(j)) }) {
		planned, _ := conns.store.PlannedHere() // this only chooses the words, and no deposit is written by it
		for _, j := range jobs {
			j.plannedHere = planned[j.ticket]
		}
	}
	fanout.Cores(len(jobs), func(i int) { jobs[i].err = conns.confirm(jobs[i], answers[jobs[i]]) })
}

// confirm fails unless enough members hold their shares: all for generation 0, and a threshold after a resharing.
// An import may do without the members that the staker has named.
// The answers are by place. If the validator lacks its deposit, confirm also combines the deposit's signature.
func (conns *connections) confirm(j *job, answers []keyapi.Committed) (err error) {
	c := j.certificate
	if c.IsStop() {
		return nil
	}
	if err := j.cameTooLate(answers); err != nil {
		j.noRetry = true // the members would not say it twice
		return err
	}
	if j.hasOldShares {
		j.noRetry = true // new shares take a mandate
		return errOldShares
	}
	holders := 0
	lacksMember := false
	partials := make([][]byte, len(answers))
	for place, a := range answers {
		partials[place] = a.Deposit
		if a.Holds {
			holders++
		} else if !c.Imported() || !slices.Contains(conns.Without, c.Members[place].ID) {
			lacksMember = true
		}
	}
	if holders < c.Members.Threshold() && lacksMember && j.secret != nil && c.Generation == 0 {
		return errors.New("too few of its members have confirmed that they hold a share: " +
			"bring the silent ones back, or import it again with --without for each that is dead")
	}
	if holders < c.Members.Threshold() || lacksMember && c.Generation == 0 && !j.recertifies {
		return errors.New("too few of its members have confirmed that they hold a share")
	}
	if !conns.lacksDeposit(conns.validatorOf(j)) {
		return nil
	}
	err = conns.combineDeposit(j, holders, partials)
	if err == nil || !j.isResharing() || j.forDeposit {
		return err
	}
	// The resharing has taken effect. It fails only in the folder that owes the deposit, and that a second try can help.
	if j.noDeposit = !c.FullyHeld() || !j.plannedHere; j.noDeposit {
		return nil
	}
	return fmt.Errorf("its new shares are in force, but %w", err)
}

func (conns *connections) combineDeposit(j *job, holders int, partials [][]byte) (err error) {
	c := j.certificate
	if holders < len(c.Members) || !c.FullyHeld() {
		return errors.New("it has no deposit here, and gets none until every member holds a share: " +
			"bring them back, and run `splitkey pool refresh`")
	}
	data := deposit.Data{Message: c.Deposit(), GenesisForkVersion: conns.Definition().Network.GenesisForkVersion}
	data.Signature, err = j.combine(data.SigningRoot(data.GenesisForkVersion), partials)
	if err == nil {
		j.deposit = &data
	}
	return err
}

// combine makes the validator's signature from its members' partial signatures, which are by place, and verifies it.
// If the first try fails, combine blames the members whose partials are invalid.
func (j *job) combine(root duty.Root, encoded [][]byte) (tbls.Signature, error) {
	c := j.certificate
	digest := tbls.Hash(root[:])
	var partials []tbls.Partial
	for place, b := range encoded {
		if len(b) == len(tbls.Point{}) {
			partials = append(partials, tbls.Partial{X: place + 1, Point: tbls.Point(b)})
		}
	}
	shares := tbls.PublicShares{Key: c.PublicKey, Shares: c.Shares, Threshold: c.Members.Threshold()}
	if signature, _ := shares.Recover(digest, partials, nil); signature != nil {
		return *signature, nil
	}
	// Checking each partial costs a pairing, so it is done only after the combination has failed.
	signature, bad := shares.Recover(digest, nil, partials)
	for _, x := range bad {
		j.blame(c.Members[x-1].ID, errors.New("its partial signature is false"))
	}
	if signature == nil {
		return tbls.Signature{}, errors.New("too few of its members signed")
	}
	return *signature, nil
}
