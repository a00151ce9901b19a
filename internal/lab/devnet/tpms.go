package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/softtpm"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// pinTPMs does for the operators that have a TPM what `splitkey init --tpm` does to their records.
func pinTPMs(plan *scenario.Plan, keys *dealer.Keys, records map[cluster.OperatorID]manifest.OperatorRecord) (err error) {
	for _, operator := range plan.TPMs {
		id := cluster.OperatorID(operator)
		record := records[id]
		record.TPMIndex = tpm.NewIndex()
		if records[id], err = record.Sign(keys.Secrets[id].Identity); err != nil {
			return err
		}
	}
	return nil
}

// tpmBriefing says where an operator's TPM is. No fault touches it.
type tpmBriefing struct {
	Socket string       // of swtpm
	File   softtpm.File // counts if there is no socket
}

func (b *tpmBriefing) open(contents *sharedb.Contents) keeper.TPM {
	if b.Socket == "" {
		return b.File
	}
	return keeper.CellOf(b.Socket, contents.Record.TPMIndex, contents.Identity)
}

func (h *host) tpmBriefing(id uint32) *tpmBriefing {
	switch {
	case !h.setup.Plan.HasTPM(id):
		return nil
	case h.tpmSockets == "":
		return &tpmBriefing{File: softtpm.File(h.path(scratchDir, fmt.Sprint(id, "-tpm")))}
	}
	return &tpmBriefing{Socket: filepath.Join(h.tpmSockets, fmt.Sprint(id))}
}

// startTPMs runs swtpm for each of the host's operators that has a TPM. Those processes end with the host's group.
func (h *host) startTPMs(ctx context.Context) (err error) {
	if len(h.setup.Plan.TPMs) == 0 {
		return nil
	}
	if !softtpm.Installed() {
		say(h.Out, "swtpm is not installed, so a file stands in for each TPM")
		return nil
	}
	if h.tpmSockets, err = os.MkdirTemp("", "tpms"); err != nil { // the record's path may be too long for a socket
		return err
	}
	say(h.Out, "Starting swtpm for each operator with a TPM")
	return inParallel(ctx, h.Operators, func(id uint32) error {
		if !h.setup.Plan.HasTPM(id) {
			return nil
		}
		if err := h.members[id].startTPM(); err != nil {
			return fmt.Errorf("the TPM of operator %d: %w", id, err)
		}
		return nil
	})
}

func (m *member) startTPM() error {
	state, socket := m.scratch("tpm", 0), m.host.tpmBriefing(m.id).Socket
	contents, err := readVault(m.dir())
	if err = errors.Join(err, os.MkdirAll(state, 0o700)); err != nil {
		return err
	}
	if _, err := m.host.group.Start(softtpm.Command(state, socket), machine.Nobody); err != nil {
		return err
	}
	if err := softtpm.Await(socket); err != nil {
		return err
	}
	cell := keeper.CellOf(socket, contents.Record.TPMIndex, contents.Identity)
	if _, err := cell.Read(); !errors.Is(err, tpm.ErrNoCell) { // after a power cut, the cell is there
		return err
	}
	return cell.Define()
}
