package wallet_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAFalseReceiptCostsNoSecondPayment(t *testing.T) {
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

// landBesideAForger has the wallet's node say of each transaction that it has run out of gas.
func landBesideAForger(t *testing.T, hasFallback bool) {
	run(t, ledger.Config{}, func(r rig) {
		gasUsed := regexp.MustCompile(`"status":"0x1","gasUsed":"0x[0-9a-f]+"`)
		liar := ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			answer := httptest.NewRecorder()
			r.Node(1).ServeHTTP(answer, request)
			_, _ = io.WriteString(w, gasUsed.ReplaceAllString(answer.Body.String(), `"status":"0x0","gasUsed":"0x1000000"`))
		}))
		var options wallet.Options
		if hasFallback {
			options.Fallbacks = append(options.Fallbacks, r.node)
		}
		if _, err := wallet.New(liar, payer, options).Land(r.ctx, calls("a")...); r.bodies() != "a" || hasFallback && err != nil {
			r.Errorf("paid for %d copies: %v", len(r.bodies()), err)
		}
	})
}

func TestAFallbackOverrulesAForgedLackOfGas(t *testing.T) { landBesideAForger(t, true) }

func TestAnOnlyNodeThatForgesALackOfGasCostsNoSecondPayment(t *testing.T) {
	landBesideAForger(t, false)
}
