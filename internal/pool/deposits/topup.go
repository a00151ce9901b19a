package deposits

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// TopUps are the further deposits of one command. They are written only if every one is signed, into a file that is named
// after its contents. So a second run writes the same file again, or fails, and never a second file for the same stake.
type TopUps struct {
	Orders []mandate.TopUp

	folder  *folder.Folder
	signers []*manifest.Certificate // of each
}

// ChooseTopUps takes each validator's credentials from the chain. It fails if one should get no deposit.
func ChooseTopUps(
	f *folder.Folder, keys []*survey.Key, onChain map[tbls.PublicKey]beacon.ValidatorState, gwei uint64,
) (*TopUps, error) {
	t := &TopUps{folder: f}
	for _, k := range keys {
		state := onChain[k.PublicKey]
		order := mandate.TopUp{ValidatorID: k.ValidatorID, Key: mandate.BLS(k.PublicKey), Credentials: state.Credentials, Gwei: gwei}
		if err := cmp.Or(checkTopUp(k, state), order.Deposit().Check()); err != nil {
			return nil, fmt.Errorf("validator %v: %w; no deposit was written", k.PublicKey, err)
		}
		t.Orders, t.signers = append(t.Orders, order), append(t.signers, signers(k)[0])
	}
	return t, t.checkInNoOtherFile()
}

func checkTopUp(k *survey.Key, state beacon.ValidatorState) error {
	switch standing := k.BLSStanding(); {
	case k.GivenUp:
		return errors.New("the log has given it up: take it back with `splitkey pool refresh`")
	case state.Status == "":
		return errors.New("the chain does not know it yet: wait until its first deposit has left the queue")
	case standing.IsBarred() && state.Status.Staked(): // with less than a full stake, it needs a top-up before it can exit
		return standing.Err()
	case state.Status.Leaving():
		return fmt.Errorf("it is %.30s, so it would stake no further deposit", state.Status)
	case !k.Imported() && state.Credentials.Address() != k.Credentials.Address():
		return fmt.Errorf("THE CHAIN PAYS IT OUT TO %v, and not to %v: check that with another beacon node",
			state.Credentials.Address(), k.Credentials.Address())
	case len(signers(k)) == 0:
		return errNoCertificate
	}
	return nil
}

// Path returns the path of their file.
func (t *TopUps) Path() string {
	digest := sha256.Sum256(codec.Marshal(t.Orders))
	return t.folder.Path(folder.TopUpsDir, fmt.Sprintf("%x", digest[:6]), freshFile)
}

// ErrInOtherFile says that an earlier file has one of the same top-ups.
var ErrInOtherFile = errors.New("no deposit was written")

// checkInNoOtherFile fails if another file has the same amount for one of these validators. The same command names
// another file once a validator has begun to leave, or has changed the type of its credentials.
func (t *TopUps) checkInNoOtherFile() error {
	amounts := map[tbls.PublicKey]uint64{}
	for _, order := range t.Orders {
		amounts[order.Key.BLS] = order.Gwei
	}
	dir, ours := t.folder.Path(folder.TopUpsDir), t.Path()
	folders, _ := os.ReadDir(dir) // there is none before the first top-up
	for _, entry := range folders {
		path := filepath.Join(dir, entry.Name(), freshFile)
		if _, missing := os.Stat(path); path == ours || missing != nil {
			continue
		}
		earlier, err := readDeposits(path)
		if err != nil {
			return err
		}
		for _, d := range earlier {
			if amounts[d.PublicKey] == d.Gwei {
				return fmt.Errorf("%s has this amount for validator %v already, so %w. "+
					"If that file was sent and you want to stake more, or if you will never send it, "+
					"move it out of %s and run this again", path, d.PublicKey, ErrInOtherFile, dir)
			}
		}
	}
	return nil
}

// WereOrdered reports whether any of them may have been written before, given all of the log's mandates.
// The log's state would not do, since it keeps only the last few.
func (t *TopUps) WereOrdered(mandates []*mandate.Mandate) bool {
	wanted := map[mandate.TopUp]bool{}
	for _, order := range t.Orders {
		wanted[order] = true
	}
	_, missing := os.Stat(t.Path())
	return missing == nil || slices.ContainsFunc(mandates, func(m *mandate.Mandate) bool {
		return slices.ContainsFunc(m.TopUp, func(order mandate.TopUp) bool { return wanted[order] })
	})
}

// Sign has the members sign, once the mandate is final. It returns no deposit unless it has all, and writes none.
func (t *TopUps) Sign(conns *calls.Conns) ([]deposit.Data, *report.Outcome) {
	places := make([]int, len(t.Orders))
	signings := make([]*calls.Signing, len(places))
	for i := range places {
		places[i], signings[i] = i, &calls.Signing{Sharing: &t.signers[i].Sharing}
	}
	calls.Ask(conns, keyapi.TopUp, places, func(i int, ask calls.Asker[keyapi.TopUpRequest, []byte]) {
		calls.AskMembers(signings[i], ask, keyapi.TopUpRequest{TopUp: t.Orders[i], Sharing: t.signers[i].Digest()})
	})
	deposits, failures := make([]deposit.Data, len(places)), make([]error, len(places))
	fanout.Cores(len(places), func(i int) {
		deposits[i], failures[i] = sign(signings[i], t.Orders[i].Deposit(), t.folder.Definition.Network)
	})
	outcome := new(report.Outcome)
	for i := range places {
		outcome.Add(failures[i], signings[i].Faults, conns.Operators)
	}
	if outcome.Err() != nil {
		outcome.Done = 0
		return nil, outcome
	}
	return deposits, outcome
}

// Signers returns the members that are to sign.
func (t *TopUps) Signers() (ids []cluster.OperatorID) {
	for _, c := range t.signers {
		ids = cluster.Union(ids, c.Members.IDs())
	}
	return ids
}
