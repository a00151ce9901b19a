package poolcli

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestMainnetGetsNoRegistrationUntilAPersonAcceptsTheLackOfAnAudit(t *testing.T) {
	var mainnet, private duty.Network
	if err := mainnet.GenesisValidatorsRoot.UnmarshalText([]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95")); err != nil {
		t.Fatal(err)
	}
	if err := checkAccepted(mainnet, false); !errors.Is(err, poolstate.ErrUnaudited) {
		t.Errorf("on mainnet: %v", err)
	}
	if err := errors.Join(checkAccepted(mainnet, true), checkAccepted(private, false)); err != nil {
		t.Error(err)
	}
}
