package poolstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Lead is how many epochs lie between a record's block and the first epoch of what it changes. In a healthy chain the
// record is final when the epoch before that begins.
const Lead = 4

// proofDomain is the domain tag of a switch's proof. No duty is signed under it.
const proofDomain = "SPLITKEY_SWITCH_BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_AUG_"

// The statement is built again to check its proof, so its version can never rise.
var proofFormat = codec.Define[proofStatement]("switch proof", 1) // the whole record is signed with the validator's key: see the lane

// Switch carries out a validator's open move.
type Switch struct {
	ValidatorID manifest.Digest      `codec:"1,ticket"`         // the validator
	Key         mandate.ValidatorKey `codec:"2,key"`            // its key
	Generation  uint32               `codec:"3,generation"`     // the one that begins
	Sharing     manifest.Digest      `codec:"4,sharing_digest"` // that generation's one sharing
	History     duty.Watermark       `codec:"5,history"`        // an import's: over all that the key has signed elsewhere
}

// Switches is the switches of one record.
type Switches struct {
	List  []Switch `codec:"1,list"`  // 1 to 256
	Proof Proof    `codec:"2,proof"` // the sum of each key's signature on its `switch proof`
}

// Proof is the sum of each validator's signature on [State.ProofMessage].
type Proof struct {
	Scheme mandate.Scheme `codec:"1,scheme"` // 2, for BLS
	BLS    tbls.Signature `codec:"2,bytes"`  // the sum
}

// proofStatement names its key, so that no key can be chosen to cancel another in the sum. It names the mandate
// because the fold sees only a digest of the sharing. Without that, shares that were dealt under a replaced mandate
// could close the move, and fix a list of members who hold nothing.
type proofStatement struct {
	Lane    anchor.Lane     `codec:"1,lane"`           // so that the proof counts in no other pool
	Mandate manifest.Digest `codec:"2,mandate_digest"` // of the open move, or the digest of its `mending`
	Switch  Switch          `codec:"3,switch"`         // as in the entry
	Expiry  duty.Epoch      `codec:"4,expiry"`         // as in the entry
}

// SwitchOf returns the switch for a sharing, if that sharing is just what the validator's open move orders.
// The history is zero unless the move is an import.
func (s *State) SwitchOf(sharing *manifest.Sharing, history duty.Watermark) (Switch, error) {
	sw := Switch{sharing.ValidatorID, mandate.BLS(sharing.PublicKey), sharing.Generation, sharing.Digest(), history}
	v, err := s.checkSwitch(sw)
	if err != nil {
		return Switch{}, err
	}
	if !s.fits(v, sharing, v.Open.Members) {
		return Switch{}, errNotAsMandated
	}
	return sw, nil
}

// ProofMessage returns what the validator's key signs for a switch, in an entry with this expiry. The new shares sign
// it, or the whole key for an import or a stop. It holds only while the present mandate of the move is open.
//
// A signer must know that the expiry is near, or a thief could keep the proof until the shares are gone: see CheckExpiry.
func (s *State) ProofMessage(sw Switch, expiry duty.Epoch) (*tbls.Digest, error) {
	v, err := s.checkSwitch(sw)
	if err != nil {
		return nil, err
	}
	return tbls.HashIn(proofDomain, s.proofStatement(v.Open.Mandate, sw, expiry)), nil
}

func (s *State) proofStatement(order manifest.Digest, sw Switch, expiry duty.Epoch) []byte {
	statement := proofStatement{s.Lane.ID, order, sw, expiry}
	return proofFormat.Encode(&statement)
}

// NewSwitches returns the entry for at most [mandate.MaxItems] switches, given each validator's signature on its message.
func NewSwitches(list []Switch, signatures []tbls.Signature, expiry duty.Epoch) (Entry, error) {
	sum, err := tbls.Aggregate(signatures)
	return Entry{Expiry: expiry, Switches: &Switches{list, Proof{mandate.SchemeBLS, sum}}}, err
}

// mayHaveKey reports whether a key is the validator's, or the validator's key is yet to be made.
func (v *Validator) mayHaveKey(key tbls.PublicKey) bool {
	return v.PublicKey == key || v.PublicKey == tbls.PublicKey{}
}

// checkSwitch checks all but the proof, and returns the switch's validator.
func (s *State) checkSwitch(sw Switch) (*Validator, error) {
	v := s.Validator(sw.ValidatorID)
	switch {
	case v == nil || v.Open == nil || v.Open.Generation != sw.Generation:
		return nil, fmt.Errorf("validator %v: %w", sw.Key, ErrNoOpenMove)
	case sw.Key.Scheme != mandate.SchemeBLS || !v.mayHaveKey(sw.Key.BLS):
		return nil, fmt.Errorf("the sharing is not of validator %v", v.PublicKey)
	case v.Open.Kind != Import && sw.History != duty.Watermark{}:
		return nil, errors.New("only an import has a history")
	case v.Open.Kind == Stop && sw.Sharing != new(s.StopSharing(v)).Digest():
		return nil, fmt.Errorf("validator %v: %w", sw.Key, errNotAsMandated)
	}
	return v, nil
}

// applySwitches leaves the proof for the end, since that costs a pairing for each key.
func (s *State) applySwitches(switches *Switches, expiry duty.Epoch, check ProofCheck) error {
	if count := len(switches.List); count == 0 || count > mandate.MaxItems {
		return fmt.Errorf("a record has 1 to %d switches, and this has %d", mandate.MaxItems, count)
	}
	var orders []manifest.Digest
	for _, sw := range switches.List {
		v, err := s.checkSwitch(sw)
		if err != nil {
			return err
		}
		orders = append(orders, v.Open.Mandate)
		s.begin(s.edit(v), sw)
	}
	holds := check(func() bool {
		var keys []tbls.PublicKey
		var statements [][]byte
		for i, sw := range switches.List {
			keys, statements = append(keys, sw.Key.BLS), append(statements, s.proofStatement(orders[i], sw, expiry))
		}
		return s.verifier.holds(keys, statements, switches.Proof.BLS)
	})
	if !holds {
		return ErrBadProof
	}
	return switches.Proof.Scheme.Check(mandate.SchemeBLS)
}

// begin closes a validator's open move, and adds its generation.
func (s *State) begin(v *Validator, sw Switch) {
	generation := Generation{
		Kind: v.Open.Kind, Members: v.Open.Members, Leaver: v.Open.Leaver,
		Sharing: sw.Sharing, History: v.History().Max(sw.History), Record: s.Records, Word: s.Word,
	}
	if s.Time != 0 {
		generation.FirstEpoch = s.epochAt(s.Time) + Lead
	}
	v.Generations = append(slices.Clip(v.Generations), generation)
	v.PublicKey = sw.Key.BLS
	v.Open = nil
}
