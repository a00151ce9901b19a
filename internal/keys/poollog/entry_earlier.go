package poollog

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// entryV1 is an entry of version 1, which knew no replacement. The structs in this file never change again.
type entryV1 struct {
	Height   uint64          `codec:"1,height"`
	Previous manifest.Digest `codec:"2,previous_entry"`
	HotKey   *Mandate        `codec:"3,hot_key_notice"`
	Change   changeV1        `codec:"4,change"`
}

type changeV1 struct {
	Mandate    *Mandate         `codec:"1,mandate"`
	Sharings   []outcomeV2      `codec:"2,sharings"`
	Watermarks []outcomeV2      `codec:"3,watermarks"`
	Confirm    *manifest.Digest `codec:"4,confirm"`
}

// entryV2 is an entry of version 2, which has no owner's proofs. An entry that needs none is still written so.
type entryV2 struct {
	Height   uint64          `codec:"1,height"`
	Previous manifest.Digest `codec:"2,previous_entry"`
	HotKey   *Mandate        `codec:"3,hot_key_notice"`
	Change   changeV2        `codec:"4,change"`
}

type changeV2 struct {
	Mandate     *Mandate         `codec:"1,mandate"`
	Sharings    []outcomeV2      `codec:"2,sharings"`
	Watermarks  []outcomeV2      `codec:"3,watermarks"`
	Confirm     *manifest.Digest `codec:"4,confirm"`
	Replacement *Replacement     `codec:"5,mending"`
}

type outcomeV2 struct {
	ValidatorID manifest.Digest `codec:"1,ticket"`
	PublicKey   tbls.PublicKey  `codec:"2,pubkey"`
	Generation  uint32          `codec:"3,generation"`
	Sharing     manifest.Digest `codec:"4,sharing_digest"`
	Watermark   duty.Watermark  `codec:"5,watermark"`
}

func entryFromV1(old entryV1) Entry {
	c := old.Change
	return entryFromV2(entryV2{old.Height, old.Previous, old.HotKey, changeV2{c.Mandate, c.Sharings, c.Watermarks, c.Confirm, nil}})
}

func entryFromV2(old entryV2) Entry {
	c := old.Change
	change := Change{c.Mandate, outcomesFromV2(c.Sharings), outcomesFromV2(c.Watermarks), c.Confirm, c.Replacement}
	return Entry{Height: old.Height, Previous: old.Previous, HotKey: old.HotKey, Change: change}
}

func entryToV2(e Entry) (_ entryV2, fits bool) {
	if slices.ContainsFunc(e.Sharings, Outcome.Proved) || slices.ContainsFunc(e.Watermarks, Outcome.Proved) {
		return entryV2{}, false
	}
	change := changeV2{e.Mandate, outcomesToV2(e.Sharings), outcomesToV2(e.Watermarks), e.Confirm, e.Replacement}
	return entryV2{e.Height, e.Previous, e.HotKey, change}, true
}

func outcomesFromV2(old []outcomeV2) []Outcome {
	outcomes := slices.Grow([]Outcome(nil), len(old))
	for _, o := range old {
		outcomes = append(outcomes, Outcome{o.ValidatorID, o.PublicKey, o.Generation, o.Sharing, o.Watermark, tbls.Proof{}})
	}
	return outcomes
}

func outcomesToV2(outcomes []Outcome) []outcomeV2 {
	old := make([]outcomeV2, len(outcomes))
	for i, o := range outcomes {
		old[i] = outcomeV2{o.ValidatorID, o.PublicKey, o.Generation, o.Sharing, o.Watermark}
	}
	return old
}
