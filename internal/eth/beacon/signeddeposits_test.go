package beacon

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestOnlyASignedDepositInTheQueueCounts(t *testing.T) {
	secret, err := tbls.GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	genesis := duty.Version{1}
	m := deposit.Message{PublicKey: secret.PublicKey(), Credentials: deposit.Credentials{1}, Gwei: 32e9}
	root := m.SigningRoot(genesis)
	entry := func(credentials deposit.Credentials, signature tbls.Signature) string {
		return fmt.Sprintf(`{"pubkey": "%v", "withdrawal_credentials": "0x%x", "amount": "%d", "signature": "0x%x", "slot": "1"}`,
			m.PublicKey, credentials[:], m.Gwei, signature[:])
	}
	valid, void := entry(m.Credentials, secret.Sign(tbls.Hash(root[:]))), entry(deposit.Credentials{9, 9}, tbls.Signature{7})
	for entries, want := range map[string]bool{void: false, void + "," + valid: true, valid + "," + void: true} {
		var queue DepositQueue
		if err := json.Unmarshal([]byte("["+entries+"]"), &queue); err != nil {
			t.Fatal(err)
		}
		if got := queue.Signed([]tbls.PublicKey{m.PublicKey}, genesis)[m.PublicKey]; got != want {
			t.Errorf("%s: got %v, want %v", entries, got, want)
		}
	}
}
