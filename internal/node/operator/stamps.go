package operator

import (
	"context"
	"io"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// Parent is the keeper's process, as its worker sees it. A *keeper.Worker is one.
type Parent interface {
	Serving()
	CheckSuccessor(context.Context) error
}

// ownTPM returns an operator's cell in this machine's TPM.
func ownTPM(contents *sharedb.Contents) keeper.TPM {
	return keeper.CellOf(tpm.Device, contents.Record.TPMIndex, contents.Identity)
}

// pinnedTPM returns the TPM that the vault names, or nil. Every backup of the vault names it too.
func (o *operator) pinnedTPM() keeper.TPM {
	contents := o.shareDB.Contents()
	if contents.Record.TPMIndex == 0 {
		return nil
	}
	return o.seams.TPM(contents)
}

func (o *operator) openStamps() (io.Closer, error) {
	o.stamps = keeper.NewStamps(o.store, o.shareDB.Contents().Identity, o.controls.Keeper, o.pinnedTPM())
	o.tokens = keeper.NewTokens(func(to cluster.OperatorID, frame []byte) { o.openedLinks().Send(p2p.ID(to), frame) })
	if err := o.tokens.Load(filepath.Join(o.dir, TokensFile)); err != nil {
		o.warnOfTokens(err)
	}
	return leaving{o}, nil
}

func (o *operator) warnOfTokens(err error) {
	o.log.Warn("we cannot keep our peers' tokens on the disk, so we may fail to show a peer that a copy of it has run", "error", err)
}

// leaving stamps the TPM at a stop, once nothing can write a plan.
type leaving struct{ *operator }

func (l leaving) Close() error {
	if err := l.stamps.Leave(); err != nil {
		l.log.Warn("the TPM has no stamp of this stop, so it will not prove the next start", "error", err)
	}
	return nil
}

// twinJudge returns a driver.Folder.RunsTwice. It takes the committees from the vault until the engine runs.
func (o *operator) twinJudge() func() bool {
	var early *cluster.Cluster
	return func() bool {
		committees := o.driver.InService()
		if committees != nil {
			early = nil
		} else if committees = early; early == nil {
			early, _, _ = o.shareDB.Contents().InService() // the driver reports the validators that are left out
			committees = early
		}
		return monitor.Snapshot{Cluster: committees, Status: monitor.Status{Links: o.countLinks()}}.RunsTwice()
	}
}
