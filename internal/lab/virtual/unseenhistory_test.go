//go:build unported

package virtual_test

import (
	"context"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Only the dead witnesses have the second import's history. After the takeover the status asks for an import, and a copy
// of the pool that has never had that history makes one.
func TestAnImportAfterATakeoverKeepsAnUnseenHistory(t *testing.T) {
	t.Parallel()
	for name, importAgain := range map[string]func(*twoImports){
		"the second import was interrupted": (*twoImports).interruptSecondImport,
		"the members were restored":         (*twoImports).forgetSecondImport,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFarWitnesses(t, func(k *twoImports) {
				importAgain(k)
				k.RunTo(k.Now() + 1)
				k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{
						Witnesses: []cluster.OperatorID{1, 2, 3, 4},
						Cost:      vault.Light, Confirm: func([]poollog.Decided) error { return nil },
					})
					return nil, err
				})
				k.RunTo(k.Now() + 12)
				k.keepsHistory()
				_, err := k.older.Try(importWith(k.secret, duty.Watermark{}))
				k.RunTo(k.Now() + 24)
				k.keepsHistory()
				if err == nil || !strings.Contains(err.Error(), "a fuller history") {
					k.T.Errorf("the import ends in %v", err)
				}
			})
		})
	}
}
