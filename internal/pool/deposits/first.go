package deposits

import (
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// First is the first deposit of a generated key, on its way to being signed.
type First struct {
	// Certificate must be of a final switch. Each of its members must hold its share.
	Certificate *manifest.Certificate
	Receipts    []manifest.Signature // every member's

	Data   deposit.Data
	Err    error
	Faults []dkg.Fault
}

// SignFirst has the members sign some first deposits.
func SignFirst(conns *calls.Conns, network duty.Network, all []*First) {
	signings := map[*First]*calls.Signing{}
	calls.Ask(conns, keyapi.SignDeposit, all, func(f *First, ask calls.Asker[keyapi.SwitchRequest, []byte]) {
		signings[f] = &calls.Signing{Sharing: &f.Certificate.Sharing}
		name := keyapi.SharingName{PublicKey: f.Certificate.PublicKey, Digest: f.Certificate.Digest()}
		calls.AskMembers(signings[f], ask, keyapi.SwitchRequest{SharingName: name, Receipts: f.Receipts})
	})
	messages, agree := make([]*tbls.Digest, len(all)), make([]bool, len(all))
	fanout.Cores(len(all), func(i int) {
		f := all[i]
		f.Data, messages[i] = unsigned(f.Certificate.Deposit(), network)
		f.Data.Signature, agree[i] = signings[f].Reconcile()
	})
	var claims []tbls.Claim
	var digests []*tbls.Digest
	for i, f := range all {
		if agree[i] {
			claims, digests = append(claims, tbls.Claim{Key: f.Data.PublicKey, Signature: f.Data.Signature}), append(digests, messages[i])
		}
	}
	allHold := tbls.VerifyAll(claims, digests)
	fanout.Cores(len(all), func(i int) {
		if f := all[i]; !agree[i] || !allHold {
			f.Data.Signature, f.Err = signings[f].Combine(messages[i])
			f.Faults = signings[f].Faults
		}
	})
}

// unsigned returns a deposit, and what its key is to sign.
func unsigned(message deposit.Message, network duty.Network) (deposit.Data, *tbls.Digest) {
	data := deposit.Data{Message: message, GenesisForkVersion: network.GenesisForkVersion}
	root := data.SigningRoot(network.GenesisForkVersion)
	return data, tbls.Hash(root[:])
}

func sign(signing *calls.Signing, message deposit.Message, network duty.Network) (_ deposit.Data, err error) {
	data, digest := unsigned(message, network)
	data.Signature, err = signing.Combine(digest)
	return data, err
}
