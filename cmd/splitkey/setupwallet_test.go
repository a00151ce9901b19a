package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// startSetup has four operators join a new pool. It returns the command less the added flags.
func (s *shell) startSetup(flags string) (string, *job) {
	addresses := s.freeAddresses(5)
	setup := "pool setup --dir p --name tidewell --beacon BEACON --validators 2 --yes --address " + addresses[4] +
		" --guardian g.vault --guardian-password-file second --withdrawal-address " + withdrawal + " --fee-recipient " + withdrawal
	first := s.start(setup+flags, "yes\n")
	for i, name := range []string{"a", "b", "c", "d"} {
		s.start(first.joinCommand()+" --dir "+name+" --name "+name+" --address "+addresses[i], "yes\n")
	}
	return setup, first
}

func TestAnotherWalletPaysForSetup(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	setup, first := s.startSetup(" --transactions mandate.json")
	first.await("Your wallet pays")
	<-first.ended
	if said := fmt.Sprint(first.err); !strings.Contains(said, "mandate.json has 1 transaction") || strings.Contains(said, "Fix that") {
		t.Fatalf("setup ended in: %s", said)
	}
	s.sendFromAnotherWallet("mandate.json")
	s.fails(setup+" --transactions switches.json", "switches.json has 1 transaction")
	s.sendFromAnotherWallet("switches.json")
	s.ok(setup+" --transactions unused.json", "Made 2 validators")
	s.ok("verify p/cluster.json --deposits p/deposits/1/deposit_data.json", "valid: 2 deposits")
	s.ok("pool payer --dir p", "It holds 1000 ETH")
}

func (s *shell) sendFromAnotherWallet(file string) {
	var messages []execution.Message
	s.must(json.Unmarshal([]byte(s.read(file)), &messages))
	chainID := func(context.Context, duty.Network) (uint64, error) { return ledger.ChainID, nil }
	node, err := execution.New(s.beacon, execution.Config{ChainID: chainID})
	s.must(err)
	another := wallet.New(node, wallet.DeriveKey([]byte("test"), "another"), wallet.Options{Poll: 50 * time.Millisecond})
	for _, message := range messages {
		_, err := another.Land(s.Context(), message.Call())
		s.must(err)
	}
}
