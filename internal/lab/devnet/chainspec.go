package devnet

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// A run's genesis is fixed only once every operator is linked. So the folders are prepared with no chain spec,
// and the host then confirms it for each, as a person would with `splitkey chain-spec confirm`.

// readIdentities reads from each vault what it takes to sign the operator record. That is slow, so it comes before
// the chain starts.
func (h *host) readIdentities(ctx context.Context) ([]*sharedb.Contents, error) {
	identities := make([]*sharedb.Contents, h.Operators.Last+1)
	err := inParallel(ctx, h.Operators, func(id uint32) error {
		contents, err := readVault(h.members[id].dir())
		if err == nil {
			identities[id] = sharedb.NewContents(contents.Identity, contents.Record)
		}
		return err
	})
	return identities, err
}

// confirmChainSpec gives the chain spec of a chain that has started to the host's operators, and to the run's pool.
func (h *host) confirmChainSpec(ctx context.Context, identities []*sharedb.Contents) error {
	claim, err := readClaim(ctx, sockets.TCP, h.setup.Chain)
	if err != nil {
		return err
	}
	err = inParallel(ctx, h.Operators, func(id uint32) error {
		return operator.ConfirmChainSpec(h.members[id].dir(), identities[id], claim.Spec)
	})
	if err != nil || h.whenChainKnown == nil {
		return err
	}
	return h.whenChainKnown()
}

// readClaim asks the chain's node 0, which no fault touches.
func readClaim(ctx context.Context, over sockets.Network, chainAddress string) (beacon.Claim, error) {
	seams := beacon.Seams{Sockets: over, Monotonic: monotonic.Now}
	node, err := beacon.NewWith(seams, chain.NewClient(chainAddress).BeaconURL(0))
	if err != nil {
		return beacon.Claim{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return node.ReadClaims(ctx)
}

// giveGenesisToPool adds the operators' records to the pool of a run, once they have confirmed the chain spec.
// The pool was made before the genesis time was fixed, and learns it from them.
func giveGenesisToPool(recordDir string) (err error) {
	p, err := OpenPool(filepath.Join(recordDir, poolDir))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	var admitted []uint32
	for _, first := range p.Definition().Operators {
		admitted = append(admitted, uint32(first.ID))
	}
	records, err := loadRecords(recordDir, admitted)
	if err != nil {
		return err
	}
	return p.UpdateRecords(records...)
}
