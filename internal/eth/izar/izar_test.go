package izar

import (
	"bytes"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestARegistrationThatTheContractTookIsOurs(t *testing.T) {
	file := vectors.XMSS(t, "mpc-key")
	r := must(ParseRegistration(file.Registration, 1))
	if r.BalanceCap != 8192 || r.VRFRoot != vrf.Node(file.VRFRoot) || !bytes.Equal(must(r.CallData(1)), file.Registration) {
		t.Errorf("read the cap %d and the root %x, or wrote other bytes", r.BalanceCap, r.VRFRoot)
	}
	if _, err := ParseRegistration(file.Registration, 2); err == nil {
		t.Error("the proof holds on another chain")
	}
	r.Validator[0]++
	if _, err := r.CallData(1); err == nil {
		t.Error("the proof holds for another validator")
	}
}

func FuzzRegistration(f *testing.F) {
	key := must(xmss.NewKey([32]byte{}, 1))
	r := &Registration{Key: key.PublicKey()}
	r.Possession = *must(key.Sign(0, r.PossessionMessage(1)))
	f.Add(must(r.CallData(1)))
	f.Add(append(must(r.CallData(1)), 0))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		var read *Registration
		allocation.Check(t, data, func() { read, _ = ParseRegistration(data, 1) })
		if read != nil && (read.Validator != r.Validator || !bytes.Equal(must(read.CallData(1)), data)) {
			t.Error("took a registration that was not made")
		}
	})
}

func FuzzBlock(f *testing.F) {
	f.Add(must(heze.Wrap(new(BeaconBlock)).MarshalSSZ()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var err error
		block := heze.Wrap(new(BeaconBlock))
		allocation.Check(t, data, func() { err = block.UnmarshalSSZ(data) })
		if err == nil && !bytes.Equal(must(block.MarshalSSZ()), data) {
			t.Error("a block has two encodings")
		}
	})
}
