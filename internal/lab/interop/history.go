package interop

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/migrate"
)

type watermarks = map[tbls.PublicKey]duty.Watermark

// A history is an EIP-3076 file.
type history struct {
	name       string
	watermarks watermarks
}

// exchangeHistories gives the history of Prysm's client to an operator, and then that operator's to the client.
func (o *operators) exchangeHistories(ctx context.Context, slots duty.Slot) error {
	const member = 2
	o.client.stop(syscall.SIGTERM)
	theirs, err := o.prysmExport(ctx, "prysm-before")
	if err != nil {
		return err
	}
	o.running[member].stop(syscall.SIGTERM)
	if err := o.command(ctx, operatorDir(member), "slashing", "import", theirs.name); err != nil {
		return err
	}
	// A full export covers all that could have been signed by now, so only the disk's shows what was taken in.
	stored, err := o.export(ctx, member, "splitkey-disk.json", "--disk-only")
	if err != nil {
		return err
	}
	full, err := o.export(ctx, member, "splitkey-history.json")
	if err != nil {
		return err
	}
	if err := o.prysmHistory(ctx, clientName, "import", "--slashing-protection-json-file="+full.name); err != nil {
		return err
	}
	merged, err := o.prysmExport(ctx, "prysm-after")
	if err != nil {
		return err
	}
	first, err := genesisKey(0)
	if err != nil {
		return err
	}
	// Validator 0 has attested in the last epoch, and proposed all of the first.
	onChain := history{"the chain", watermarks{first.PublicKey(): {Target: duty.Epoch(slots / slotsPerEpoch), Slot: slotsPerEpoch}}}
	return errors.Join(stored.covers(theirs), stored.covers(onChain), full.covers(stored), merged.covers(full))
}

func (h history) covers(other history) error {
	if len(other.watermarks) == 0 {
		return fmt.Errorf("%s is empty", other.name)
	}
	for key, least := range other.watermarks {
		if watermark := h.watermarks[key]; !watermark.Covers(least) {
			return fmt.Errorf("for %v, %s has %+v, which does not cover the %+v of %s", key, h.name, watermark, least, other.name)
		}
	}
	return nil
}

func (o *operators) export(ctx context.Context, i int, name string, flags ...string) (history, error) {
	if err := o.command(ctx, operatorDir(i), append([]string{"slashing", "export", name}, flags...)...); err != nil {
		return history{}, err
	}
	return o.readHistory(ctx, name)
}

func (n *network) prysmHistory(ctx context.Context, client, verb, flag string) error {
	return n.site.run(ctx, client, "validator", "slashing-protection-history", verb, flag, "--datadir="+client, "--accept-terms-of-use")
}

func (n *network) prysmExport(ctx context.Context, dir string) (history, error) {
	if err := n.prysmHistory(ctx, clientName, "export", "--slashing-protection-export-dir="+dir); err != nil {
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
	if h.watermarks, err = migrate.ParseInterchange(text, genesis.Root); err != nil {
		return h, fmt.Errorf("%s: %w", name, err)
	}
	return h, nil
}
