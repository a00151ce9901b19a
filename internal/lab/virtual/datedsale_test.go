package virtual_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

func TestASaleThatIsDatedAfterItsRecipientChargesTheBuyerFromThen(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 1, slots_per_epoch: 4, slots: 152, own_blocks: true, proposal_share: 0.5}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		const file = "pubkey,customer,fee_recipient\n%v,%s,%v"
		h := &poolHistory{Network: n}
		n.RunTo(1)
		h.applySettings(fmt.Sprintf(file, n.Pool.Keys()[0], "seller", duty.Address{0x44}), nil)
		n.RunTo(29)
		h.applySettings(fmt.Sprintf(file, n.Pool.Keys()[0], "buyer", duty.Address{0x55}), new(epochAt(n, 88)))
		n.RunTo(151)

		r := reportAccounts(n, n.T.TempDir(), epochQuery(accounts.ByCustomer, epochAt(n, 88), epochAt(n, 132)))
		if _, err := r.Payouts(accounts.Fees{}); !errors.Is(err, accounts.ErrUnknownOwner) {
			n.T.Errorf("with no word on the account that both have had: %v", err)
		}
		r.Owners.Named = map[duty.Address]string{buyersAccount: "buyer"}
		charged := map[string]int64{}
		for _, row := range must(r.Payouts(accounts.Fees{})).Rows {
			charged[row.Name] = row.OwnRecipient
		}
		if charged["seller"] != 0 || charged["buyer"] == 0 {
			n.T.Errorf("the payouts charge %v, and only the buyer's account was paid", charged)
		}
	})
}

func TestARepeatedSaleAwaitsTheRecipientThatItsFirstRunHasOrdered(t *testing.T) {
	t.Parallel()
	expectEachIsChargedItsOwnFees(t, func(n *virtual.Network, h *poolHistory, sale string) {
		n.RunTo(69)
		h.applySettings(strings.Replace(sale, "buyer", "seller", 1), nil) // all that an interrupted run leaves
		h.applySettings(sale, new(epochAt(n, 48)))
	}, sellersAccount)
}

func TestASaleThatIsRepeatedAfterItsRecipientHasBegunChargesEachItsOwnFees(t *testing.T) {
	t.Parallel()
	expectEachIsChargedItsOwnFees(t, func(n *virtual.Network, h *poolHistory, sale string) {
		n.RunTo(69)
		h.applySettings(strings.Replace(sale, "buyer", "seller", 1), nil)
		n.RunTo(125)
		h.applySettings(sale, new(epochAt(n, 48)))
	}, sellersAccount, buyersAccount)
}

func TestASaleThatBeginsWithItsRecipientNeedsNoWordFromTheOwner(t *testing.T) {
	t.Parallel()
	expectEachIsChargedItsOwnFees(t, func(n *virtual.Network, h *poolHistory, sale string) {
		n.RunTo(69)
		h.applySettings(sale, nil)
	})
}

func TestACustomerThatACorrectionRemovesIsChargedWhatItsAccountHasGot(t *testing.T) {
	t.Parallel()
	expectEachIsChargedItsOwnFees(t, func(n *virtual.Network, h *poolHistory, sale string) {
		n.RunTo(69)
		h.applySettings(sale, new(duty.Epoch(0)))
	}, sellersAccount)
}
