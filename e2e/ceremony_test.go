package e2e

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
)

var ceremonyLeaves = flag.Uint("ceremony-leaves", 2048, "the size of the key that the ceremony's script makes")

func TestScriptACeremonysKeySignsAtItsLastLeaf(t *testing.T) {
	s, result := awaitScript(t, "ceremony.sh"), t.TempDir()
	s.env = []string{fmt.Sprint("LEAVES=", *ceremonyLeaves), "RESULT=" + result}
	s.longer = time.Duration(*ceremonyLeaves) * 20 * time.Millisecond
	s.run()

	key := must(izarkeys.Load(filepath.Join(result, "tidewell")))[0]
	if err := ceremony.CheckTable(&key.Certificate, key.TablePath(filepath.Join(result, "tidewell"))); err != nil {
		t.Error("the pool's copy:", err)
	}
	request := txmss.Request{Key: key.Certificate.Key, Leaf: uint32(*ceremonyLeaves) - 1, Message: xmss.Message{7}}
	var signers []txmss.Secrets
	var coins, partials txmss.Shares
	for _, name := range []string{"bob", "carol", "dave"} {
		db := must(operator.OpenShareDB(filepath.Join(result, name), must(vault.ReadPassword(filepath.Join(result, "password"), "password"))))
		h := db.Contents().Validators[key.Validator()].Izar
		secrets := txmss.Secrets{Seat: h.Seat, Masks: h.Masks, Coins: h.Seatings[0].Coins, Veils: h.Seatings[0].Veils}
		signers, coins[h.Seat] = append(signers, secrets), secrets.CoinShare(request)
	}
	entry, path, err := izarkey.TablesIn(filepath.Join(result, "bob")).Leaf(&key.Certificate, request.Leaf)
	if err != nil {
		t.Fatal(err)
	}
	signing := must(request.Toss(&coins))
	for _, secrets := range signers {
		partials[secrets.Seat] = secrets.Partial(signing, entry)
	}
	signature, _, err := signing.CombineOn(path, entry, &partials)
	if err != nil || signature.Leaf != request.Leaf || !request.Key.Verify(request.Message, signature) {
		t.Fatalf("leaf %d does not sign: %v", request.Leaf, err)
	}
	t.Logf("key %x has signed at leaf %d", request.Key, signature.Leaf)
}
