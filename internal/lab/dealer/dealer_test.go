package dealer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func order(committees ...[]uint32) Order {
	o := Order{Network: duty.Network{GenesisValidatorsRoot: duty.Root{1}}, Committees: committees}
	for i := range 8 {
		o.Addresses = append(o.Addresses, fmt.Sprintf("127.0.0.1:%d", 9000+i))
	}
	return o
}

func deal(t testing.TB, seed byte) *Keys {
	t.Helper()
	keys, err := Deal(order([]uint32{4, 2, 3, 1}, []uint32{1, 2, 3, 4, 5, 6, 7}, []uint32{1, 2, 3, 4}), rand.NewChaCha8([32]byte{seed}))
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestThresholdOfDealtSharesSignsAndFewerDoNot(t *testing.T) {
	keys, digest := deal(t, 1), tbls.Hash([]byte("message"))
	for _, v := range keys.Cluster.Validators() {
		var partials []tbls.Partial
		for k, id := range v.Operators {
			share := keys.Secrets[id].Shares[v.GenerationID()]
			if share.PublicKey() != v.Shares[k] {
				t.Fatalf("validator %d: operator %d holds another's share", v.Index, id)
			}
			partials = append(partials, tbls.Partial{X: v.X(id), Point: share.SignPartial(digest)})
			signature, err := tbls.Combine(partials)
			valid := err == nil && tbls.Verify(v.PublicKey, digest, signature)
			if valid != (len(partials) >= v.Committee().Threshold()) {
				t.Errorf("validator %d: %d of %d shares: valid = %v", v.Index, len(partials), len(v.Operators), valid)
			}
		}
	}
	if held := len(keys.Secrets[8].Shares); held != 0 {
		t.Errorf("an operator with no seat holds %d shares", held)
	}
}

func TestKeysFollowTheReader(t *testing.T) {
	first := deal(t, 1)
	if !reflect.DeepEqual(first.Cluster.Operators(), deal(t, 1).Cluster.Operators()) ||
		!reflect.DeepEqual(first.Cluster.Validator(2).Shares, deal(t, 1).Cluster.Validator(2).Shares) {
		t.Error("one seed gave different keys")
	}
	if first.Cluster.Validator(0).PublicKey == deal(t, 2).Cluster.Validator(0).PublicKey {
		t.Error("two seeds gave one key")
	}
}

func TestBadOrdersAreRefused(t *testing.T) {
	for _, members := range [][]uint32{{}, {1, 2, 3}, {1, 2, 3, 9}} {
		if _, err := Deal(order(members), rand.NewChaCha8([32]byte{})); err == nil {
			t.Errorf("dealt to %v", members)
		}
	}
	if _, err := Deal(order([]uint32{1, 2, 3, 4}), strings.NewReader("short")); err == nil {
		t.Error("dealt without randomness")
	}
}
