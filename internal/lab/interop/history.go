package interop

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/interchange"
	"github.com/splitkey/splitkey/internal/slashing"
)

// A history is an EIP-3076 file.
type history struct {
	name   string
	floors map[bls.PublicKey]slashing.Floor
}

// exchangeHistories moves a validator from Prysm's client to us, as a staker would, and then all of ours to that client.
func (o *operators) exchangeHistories(ctx context.Context, slots duty.Slot) error {
	const mover, member = index(validators - 1), 2
	o.client.stop(syscall.SIGTERM)
	theirs, err := o.prysmExport(ctx, "prysm-before")
	if err != nil {
		return err
	}
	if err := o.importKeys(ctx, mover, mover+1, "--size=7", "--history="+theirs.name); err != nil {
		return err
	}
	o.running[member].stop(syscall.SIGTERM)
	const exported = "splitkey-history.json"
	for _, args := range [][]string{{"slashing", "import", theirs.name}, {"slashing", "export", exported}} {
		if err := o.command(ctx, operatorDir(member), args...); err != nil {
			return err
		}
	}
	ours, err := o.readHistory(ctx, exported)
	if err != nil {
		return err
	}
	if err := o.prysmHistory(ctx, "import", "--slashing-protection-json-file="+exported); err != nil {
		return err
	}
	merged, err := o.prysmExport(ctx, "prysm-after")
	if err != nil {
		return err
	}

	// Every validator has attested in the last epoch, and validator 0 has proposed in the first.
	attested := slashing.Floor{Target: duty.Epoch(slots / slotsPerEpoch)}
	for i, least := range map[index]slashing.Floor{0: attested.Max(slashing.Floor{Slot: slotsPerEpoch}), mover: attested} {
		key, err := genesisKey(i)
		if err != nil {
			return err
		}
		if err := ours.covers(key.PublicKey(), least.Max(theirs.floors[key.PublicKey()])); err != nil {
			return err
		}
	}
	for key, floor := range ours.floors {
		if err := merged.covers(key, floor); err != nil {
			return err
		}
	}
	return nil
}

func (h history) covers(key bls.PublicKey, least slashing.Floor) error {
	if floor := h.floors[key]; floor.Max(least) != floor {
		return fmt.Errorf("%s has %+v for %v, which does not cover %+v", h.name, floor, key, least)
	}
	return nil
}

func (n *network) prysmHistory(ctx context.Context, verb, flag string) error {
	return n.site.run(ctx, clientName, "validator", "slashing-protection-history", verb, flag, "--datadir="+clientName, "--accept-terms-of-use")
}

func (n *network) prysmExport(ctx context.Context, dir string) (history, error) {
	if err := n.prysmHistory(ctx, "export", "--slashing-protection-export-dir="+dir); err != nil {
		return history{}, err
	}
	return n.readHistory(ctx, filepath.Join(dir, "slashing_protection.json"))
}

func (n *network) readHistory(ctx context.Context, name string) (history, error) {
	h := history{name: name}
	var genesis struct {
		Root duty.Root `json:"genesis_validators_root"`
	}
	if err := n.judge.get(ctx, "/eth/v1/beacon/genesis", &genesis); err != nil {
		return h, err
	}
	text, err := os.ReadFile(n.site.path(name))
	if err != nil {
		return h, err
	}
	if h.floors, err = interchange.Parse(text, genesis.Root); err != nil {
		return h, fmt.Errorf("%s: %w", name, err)
	}
	return h, nil
}
