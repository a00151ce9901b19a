package wallet_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAFalseReceiptCostsNoSecondPayment(t *testing.T) {
	known.Bug(t, "L631", `paid for 2 copies`)
	run(t, ledger.Config{}, func(r rig) {
		liar := ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			answer := httptest.NewRecorder()
			r.Node(1).ServeHTTP(answer, request)
			_, _ = io.WriteString(w, strings.ReplaceAll(answer.Body.String(), `"status":"0x1"`, `"status":"0x0"`))
		}))
		if _, err := wallet.New(liar, payer, wallet.Options{}).Land(r.ctx, calls("a")...); r.bodies() != "a" {
			r.Errorf("paid for %d copies: %v", len(r.bodies()), err)
		}
	})
}
