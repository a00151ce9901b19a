package beacon

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// This file has the requests and answers that Izar changes. eth/izar/assumed.go says what they rest on.

var errIzarAsJSON = errors.New("the block is not SSZ, which is its only form under Izar")

func readBareIzarBlock(body []byte, isSSZ bool) (*duty.BidBlock, error) {
	if !isSSZ {
		return nil, errIzarAsJSON
	}
	return duty.ParseIzarBlock(body)
}

func readIzarBlockWithEnvelope(body []byte, isSSZ bool) (*duty.BidBlock, error) {
	if !isSSZ {
		return nil, errIzarAsJSON
	}
	contents := new(izar.BlockContents)
	if err := heze.Wrap(contents).UnmarshalSSZ(body); err != nil {
		return nil, err
	}
	return duty.NewIzarBlock(contents)
}

func hexOf(b []byte) string { return string(hextext.Encode(b)) }

// signatureOf returns a duty's signature, of either scheme, for JSON.
func signatureOf(s duty.Signed) any {
	if s.LeafSignature != nil {
		return hexOf(s.LeafSignature[:])
	}
	return s.Signature
}

// revealOf returns a proposer's RANDAO reveal, of either scheme, for a URL.
func revealOf(q duty.Query) string {
	if q.VRFProof != nil {
		return hexOf(q.VRFProof.Append(nil))
	}
	return fmt.Sprint(q.RandaoReveal)
}

// izarBuilderConfig is builderConfigFor with leanXMSS keys and signatures.
func izarBuilderConfig(q duty.Query) object {
	config := builderConfigFor(q)
	builders := []object{}
	for i, entry := range config.Builders {
		builder := (*q.Builders)[i]
		keys := []string{}
		if key, trusted := duty.HashBasedBuilderKey(builder.Key); trusted {
			keys = append(keys, hexOf(key[:]))
		}
		builders = append(builders, object{
			"url":                   builder.URL,
			"auth":                  signed{entry.Auth.Message, signatureOf(duty.Signed{LeafSignature: builder.LeafSignature})},
			"builder_pubkeys":       keys,
			"max_execution_payment": number(izarPaymentCap(builder.ListedBuilder)),
			"min_bid":               number(entry.MinBid),
			"builder_boost_factor":  number(entry.BuilderBoostFactor),
		})
	}
	return object{
		"min_bid": number(config.MinBid), "builder_boost_factor": number(config.BuilderBoostFactor), "builders": builders,
	}
}

// izarPaymentCap is paymentCap under Izar, where a BLS key names no builder.
func izarPaymentCap(builder duty.ListedBuilder) uint64 {
	if _, trusted := duty.HashBasedBuilderKey(builder.Key); trusted {
		return anyPayment
	}
	return 0
}

// listedKey is a "pubkey" of either scheme.
type listedKey struct {
	padded    tbls.PublicKey // a leanXMSS key as by duty.BuilderKeyOf
	hashBased bool
}

func (k *listedKey) UnmarshalText(text []byte) error {
	size := len(xmss.PublicKey{})
	if *k = (listedKey{hashBased: len(text) == len("0x")+2*size}); k.hashBased {
		return hextext.Decode(k.padded[:size], text)
	}
	return k.padded.UnmarshalText(text)
}

// mayName reports whether a key in a list of duties may be a validator's. While we lack its leanXMSS key we cannot tell,
// and take its duties, so that each shows as a miss.
func (k *listedKey) mayName(v FollowedValidator) bool {
	if k.hashBased {
		return v.IzarKey == nil || duty.BuilderKeyOf(*v.IzarKey) == k.padded
	}
	return k.padded == v.PublicKey
}

// UseHeldIzarKeys says where to find the leanXMSS key of a validator whose index is yet to be looked up. held may return nil.
func (c *Client) UseHeldIzarKeys(held func(tbls.PublicKey) *xmss.PublicKey) {
	c.heldIzarKey.Store(&held)
}
