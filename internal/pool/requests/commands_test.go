package requests

import (
	"crypto/rand"
	"encoding/json"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// This file does on a rig what the pool's commands do.

// twoFolders returns folders that share a store.
func (r *rig) twoFolders() [2]Files {
	shared := must(store.Open(r.Context(), filepath.Join(r.TempDir(), "pool.db"), manifest.Digest{1}, nil))
	r.Cleanup(func() { must(0, shared.Close()) })
	return [2]Files{{r.TempDir(), shared, true}, {r.TempDir(), shared, true}}
}

// write returns the folder of the requests.
func (r *rig) write(c *Chain, kind string, all []Request) string {
	dir := must(Write(r.files.Dir, kind, ledger.ChainID, all)).Dir
	must(0, r.files.Note(c, filepath.Join(dir, TransactionsFile), TransfersIn(all)))
	return dir
}

func (r *rig) writeTopUp(c *Chain, s *Stake, ether int) error {
	transfers, _, err := c.TopUps([]*Stake{s}, uint64(ether)*deposit.GweiPerEther)
	if path := filepath.Join(r.files.Dir, "top-ups", rand.Text(), "deposit_data.json"); err == nil {
		must(0, r.files.Note(c, path, transfers))
		must(0, disk.Save(path, nil))
	}
	return err
}

func (r *rig) deposit(key *tbls.SecretKey, prefix byte, ether uint64) {
	m := deposit.Message{PublicKey: key.PublicKey(), Credentials: must(deposit.NewCredentials(prefix, owner)), Gwei: ether * 1e9}
	root := m.SigningRoot(ethspec.GenesisVersion)
	var entry chain.Deposit
	must(0, json.Unmarshal(must(json.Marshal(deposit.Data{Message: m, Signature: key.Sign(tbls.Hash(root[:]))})), &entry))
	must(r.lab.Deposit(r.Context(), []chain.Deposit{entry}))
}

// add gives the pool a validator, and sends its deposit.
func (r *rig) add(prefix byte, ether uint64) *tbls.SecretKey {
	key := must(tbls.GenerateKey(rand.Reader))
	r.validators = append(r.validators, Validator{Key: key.PublicKey(), Members: []cluster.OperatorID{1, 2, 3, 4}})
	r.deposit(key, prefix, ether)
	return key
}
