package devnet

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// RecordPoolChanges adds to a record what a pool has changed of its first validators: each later generation that the
// pool's store has, and each later policy. No command may be running in the pool's folder.
func RecordPoolChanges(recordDir, poolDir string, founders int) (err error) {
	if _, err := os.Stat(filepath.Join(poolDir, folder.DefinitionFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	p, err := coordinator.OpenWith(context.Background(), poolDir, folder.Access{ReadOnly: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	state := p.State()
	var validatorIDs []manifest.Digest
	for v := range state.Validators() {
		validatorIDs = append(validatorIDs, v.ValidatorID)
	}
	// A pool that is only read has the certificates of imported keys alone.
	db, err := store.Open(context.Background(), filepath.Join(poolDir, folder.StoreFile), state.Pool, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	certificates, err := db.Certificates(validatorIDs)
	if err != nil {
		return err
	}
	var successors []record.Successor
	for i := range certificates {
		c := &certificates[i]
		v := state.Validator(c.ValidatorID)
		if v != nil && v.Position < founders && c.Generation > 0 {
			successors = append(successors, successorOf(v.Position, c))
		}
	}
	policies := laterPolicies(state, founders)
	return errors.Join(addSuccessors(recordDir, successors), record.Policies.Save(recordDir, policies))
}

// RecordMembersCertificates adds to a record the sharings that members have certified, and that it has from no pool.
// Members finish a switch with no command.
func RecordMembersCertificates(recordDir string, operators int) error {
	certificates := laterCertificates(recordDir, operators)
	if len(certificates) == 0 {
		return nil
	}
	public, err := record.ClusterFile.Load(recordDir)
	if err != nil {
		return err
	}
	known, err := record.Successors.Load(recordDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	indices, sharings := map[tbls.PublicKey]int{}, map[tbls.PublicKey][]record.Successor{}
	for i, v := range public.Validators {
		indices[v.PublicKey] = i
	}
	for _, s := range known {
		sharings[s.PublicKey] = append(sharings[s.PublicKey], s)
	}
	var more []record.Successor
	for _, c := range certificates {
		index, isFounder := indices[c.PublicKey]
		isKnown := slices.ContainsFunc(sharings[c.PublicKey], func(s record.Successor) bool { return slices.Equal(s.Shares, c.Shares) })
		if isFounder && !isKnown && c.Verify() == nil {
			more = append(more, successorOf(index, c))
		}
	}
	if len(more) == 0 {
		return nil
	}
	return addSuccessors(recordDir, more)
}

// laterCertificates returns those of the newest shares in the operators' vaults, but for first generations.
func laterCertificates(recordDir string, operators int) []*manifest.Certificate {
	held := make([][]*manifest.Certificate, operators)
	fanout.Cores(operators, func(i int) {
		contents, err := readVault(record.OperatorDir(recordDir, uint32(i+1)))
		if err != nil {
			return // a test has taken its vault, and the audit finds any signature that the record cannot explain
		}
		for _, v := range contents.Validators.All {
			if newest := v.Newest(); newest.Generation > 0 && newest.Share != nil {
				held[i] = append(held[i], &newest.Certificate)
			}
		}
	})
	return slices.Concat(held...)
}

func successorOf(index int, c *manifest.Certificate) record.Successor {
	keys := record.Validator{Index: duty.ValidatorIndex(index), PublicKey: c.PublicKey, Shares: c.Shares}
	for _, m := range c.Members {
		keys.Operators = append(keys.Operators, uint32(m.ID))
	}
	return record.Successor{Validator: keys, FromEpoch: c.LowWatermark.Target, Generation: c.Generation}
}

func laterPolicies(state *poolstate.State, founders int) (policies []record.Policy) {
	for _, v := range state.InOrder() {
		if v.Position >= founders {
			break
		}
		for _, change := range state.PolicyChanges(v.ValidatorID)[1:] {
			policies = append(policies, record.Policy{
				Validator:    duty.ValidatorIndex(v.Position),
				FromEpoch:    change.From,
				FeeRecipient: change.Policy.FeeRecipient,
				Graffiti:     change.Policy.Graffiti,
				Builder:      change.Policy.Builder,
			})
		}
	}
	return policies
}

// addSuccessors keeps the generations that the record has already. A sharing counts from its earliest certificate,
// and one that was dealt again from that of the first dealing.
func addSuccessors(recordDir string, more []record.Successor) error {
	all, err := record.Successors.Load(recordDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	all = append(all, more...)
	inOrder := func(a, b record.Successor) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.FromEpoch, b.FromEpoch))
	}
	slices.SortStableFunc(all, inOrder)
	var kept []record.Successor
	first := 0 // where in kept the present validator begins
	for _, s := range all {
		if first < len(kept) && kept[first].Index != s.Index {
			first = len(kept)
		}
		earlier := kept[first:]
		if slices.ContainsFunc(earlier, func(e record.Successor) bool { return slices.Equal(e.Shares, s.Shares) }) {
			continue
		}
		if i := slices.IndexFunc(earlier, s.DealtAgain); i >= 0 {
			s.FromEpoch = earlier[i].FromEpoch
		}
		kept = append(kept, s)
	}
	slices.SortStableFunc(kept, inOrder)
	return record.Successors.Save(recordDir, kept)
}

// watchGenerations records each generation that the run's pool publishes, since its store keeps only the last few.
// It reads the cluster file, because a command may be using the store. The function that it returns ends the watch.
func watchGenerations(recordDir string, founders int) (stop func() error) {
	const interval = 200 * time.Millisecond // far under an epoch, in which a validator is reshared once at most
	path := filepath.Join(recordDir, poolDir, folder.ClusterFile)
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	var failure error
	watching.Go(func() {
		var seen time.Time
		for failure == nil && wait.Sleep(ctx, interval) {
			info, err := os.Stat(path)
			if err != nil || info.ModTime().Equal(seen) {
				continue
			}
			if !seen.IsZero() { // the first file has only the first generations
				failure = recordPublished(recordDir, path, founders)
			}
			seen = info.ModTime()
		}
	})
	return func() error {
		cancel()
		watching.Wait()
		return failure
	}
}

func recordPublished(recordDir, clusterFile string, founders int) error {
	public, err := clusterfile.Load(clusterFile)
	if err != nil {
		return err
	}
	var successors []record.Successor
	for i, c := range public.Validators {
		if i < founders && c.Generation > 0 {
			successors = append(successors, successorOf(i, c))
		}
	}
	return addSuccessors(recordDir, successors)
}
