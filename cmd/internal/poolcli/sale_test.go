package poolcli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func (t *table) applySettings(rows, flags string, code cli.Code) {
	t.T.Helper()
	must(0, os.WriteFile(filepath.Join(t.tmp, "sale.csv"), []byte("pubkey,customer,fee_recipient\n"+t.expand(rows)), 0o600))
	t.expect(row{line: "settings apply TMP/sale.csv --yes " + flags, code: code}, "")
}

// expectSaleIn looks at the customers of KEY1.
func (t *table) expectSaleIn(epoch duty.Epoch) {
	t.withPool(func(p *coordinator.Pool) {
		sold, book := t.Pool.Log().InOrder()[0].ValidatorID, must(p.Customers())
		if before, after := book.At(sold, epoch-1), book.At(sold, epoch); before != "seller" || after != "buyer" {
			t.T.Errorf("the customers around epoch %d are %q and %q", epoch, before, after)
		}
	})
}

func TestTheAdviceOnASaleWhoseDraftIsDroppedWorks(t *testing.T) {
	withTable(t, func(t *table) {
		t.applySettings("KEY1,seller,", "", "")
		t.applySettings("KEY1,buyer,ADDRESS", "--draft TMP/draft.json", cli.Unsigned)
		t.expect(row{line: "settings apply TMP/sale.csv --yes GUARDIAN", code: cli.Failed}, "say with --customers-from")
		t.applySettings("KEY1,buyer,ADDRESS", "--customers-from 1010 GUARDIAN", "")
		t.expectSaleIn(1010)
	})
}

func TestACorrectionOfOneCustomerBackdatesNoOtherSale(t *testing.T) {
	withTable(t, func(t *table) {
		t.applySettings("KEY1,seller,\nKEY2,typo,", "", "")
		t.applySettings("KEY1,buyer,", "--customers-from 1500", "")
		t.applySettings("KEY1,buyer,ADDRESS\nKEY2,right,", "--customers-from 0 GUARDIAN", cli.Failed)
		t.expectSaleIn(1500)
	})
}
