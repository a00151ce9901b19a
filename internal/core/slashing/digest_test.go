package slashing

import (
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestTheTableServesOnlyAMessageThatIsSignedOften(t *testing.T) {
	chain := &duty.Chain{SlotsPerEpoch: 32}
	chain.SetForks([]duty.Fork{{Name: duty.Fulu}})
	request := SignRequest{Duty: duty.Duty{Kind: duty.KindAttestation}, Message: duty.Attestation{}}
	root := chain.SigningRoot(request.Message)
	plain := tbls.Hash(root[:])

	for _, allowed := range []bool{true, false} {
		signer := NewSigner(new(cluster.Cluster), Shares{}, nil, chain, nil)
		if !allowed {
			signer.NeverUseTable()
		}
		for made := range 2 * plainSignatures {
			hasTable := !reflect.DeepEqual(signer.digest(request), plain)
			if want := allowed && made >= plainSignatures; hasTable != want {
				t.Fatalf("table allowed: %v; after %d signatures, table used: %v", allowed, made, hasTable)
			}
		}
	}
}

func TestAMessageGetsItsTableAtOnceOnlyIfTheLastOneNeededATable(t *testing.T) {
	chain := &duty.Chain{SlotsPerEpoch: 32}
	chain.SetForks([]duty.Fork{{Name: duty.Fulu}})
	signer := NewSigner(new(cluster.Cluster), Shares{}, nil, chain, nil)
	for slot, c := range []struct {
		signatures int
		atOnce     bool
	}{{plainSignatures, false}, {plainSignatures + 1, false}, {1, true}, {1, false}} {
		request := SignRequest{Duty: duty.Duty{Kind: duty.KindAttestation}}
		request.Message = duty.Attestation{Slot: duty.Slot(slot)}
		root := chain.SigningRoot(request.Message)
		hasTable := !reflect.DeepEqual(signer.digest(request), tbls.Hash(root[:]))
		if hasTable != c.atOnce {
			t.Errorf("slot %d: table used for the first signature: %v", slot, hasTable)
		}
		for range c.signatures - 1 {
			signer.digest(request)
		}
	}
}
