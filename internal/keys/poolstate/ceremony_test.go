package poolstate_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestMainnetTakesOnlyAnAcceptedCeremonyOfFullSize(t *testing.T) {
	var mainnet duty.Network
	testpool.Must(0, mainnet.GenesisValidatorsRoot.UnmarshalText([]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95")))
	for want, terms := range map[string]mandate.Ceremony{
		"<nil>":              {Leaves: 1 << 18, ChainID: 1, AcceptsUnaudited: true},
		"--accept-unaudited": {Leaves: 1 << 18, ChainID: 1},
		"at least":           {Leaves: 1 << 17, ChainID: 1, AcceptsUnaudited: true},
		"of width 1":         {Leaves: 1 << 18, Width: 2, ChainID: 1, AcceptsUnaudited: true},
		"power of two":       {Leaves: 1 << 21, ChainID: 1, AcceptsUnaudited: true},
		"id is 1":            {Leaves: 1 << 18, ChainID: 5, AcceptsUnaudited: true},
	} {
		if got := fmt.Sprint(CheckCeremonyTerms(mainnet, &terms)); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAnEntryWithACeremonyIsUnreadable(t *testing.T) {
	key, l := ed25519.NewKeyFromSeed(make([]byte, 32)), lane.Of(manifest.Digest{1})
	order := mandate.Order{Ceremony: &mandate.Ceremony{HotKey: mandate.Ed25519(manifest.KeyOf(key))}}
	record, err := (&Entry{Mandate: &mandate.Mandate{Order: order}}).Write(l, key)
	if err == nil {
		_, err = ReadEntry(l, record.Body)
	}
	if order.CheckShape() != nil || err == nil {
		t.Error("the entry was read")
	}
}
