package sharedb

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestOnlyALaterVaultOutdatesACopy(t *testing.T) {
	var key tbls.PublicKey
	type part func(*Contents)
	sharing := func(generation uint32, rank int) (s manifest.Sharing) {
		s.Generation, s.Shares = generation, make([]tbls.PublicKey, rank)
		return s
	}
	certified := func(generation uint32, rank int, share *tbls.SecretKey) part {
		s := CertifiedShare{Certificate: manifest.Certificate{Sharing: sharing(generation, rank)}, Share: share, Rank: rank}
		return func(c *Contents) {
			c.changeOrAdd(key, func(v *ValidatorShares) { v.Generations = append(v.Generations, s) })
		}
	}
	share := func(generation uint32, rank int) part { return certified(generation, rank, new(tbls.SecretKey)) }
	pending := func(c *Contents) {
		s := sharing(1, 1)
		c.Pending[s.Digest()] = PendingShare{Sharing: s, Share: new(tbls.SecretKey), Expiry: 7}
	}
	limit := func(target duty.Epoch) part {
		return func(c *Contents) { c.End(GenerationName{}, duty.Watermark{Target: target}, manifest.Digest{}) }
	}
	raised := func(c *Contents) { c.Validators.Get(key).Newest().LowWatermark.Target = 9 }
	history := func(c *Contents) { c.Histories[key] = duty.Watermark{Target: 9} }
	superseded := func(c *Contents) { c.Validators.Get(key).Newest().Superseded = true }
	copiedAt := func(reach duty.Epoch) part { return func(c *Contents) { c.noteCopied(manifest.Digest{}, reach) } }
	var none Log
	empty := func(reach duty.Epoch) Log { return Log{Final: &poolstate.State{}, Reach: reach} }
	freed := Log{Final: poolstate.Unopened(manifest.PoolDefinition{}, 0, poolstate.Terms{}, []*poolstate.Validator{{Freed: true}}, nil)}

	for name, c := range map[string]struct {
		vault, file []part
		log         Log
		outdates    bool
	}{
		"the same":                                {[]part{share(0, 1)}, []part{share(0, 1)}, none, true},
		"a validator that came later":             {nil, []part{share(0, 1)}, none, false},
		"a validator that was freed":              {nil, []part{share(0, 1)}, freed, true},
		"an erased share":                         {[]part{share(1, 1)}, []part{share(0, 1)}, none, true},
		"a validator that has left":               {[]part{certified(1, 1, nil)}, []part{share(0, 1)}, none, true},
		"only the certificate":                    {[]part{certified(1, 1, nil)}, []part{share(1, 1)}, none, false},
		"a share between two":                     {[]part{share(0, 1), certified(2, 1, nil)}, []part{share(1, 1)}, none, false},
		"an earlier dealing":                      {[]part{share(1, 2)}, []part{share(1, 1)}, none, true},
		"a later dealing":                         {[]part{share(1, 1)}, []part{share(1, 2)}, none, false},
		"a higher low watermark":                  {[]part{share(0, 1)}, []part{share(0, 1), raised}, none, false},
		"a pending share":                         {[]part{share(0, 1)}, []part{pending}, none, false},
		"a pending share, certified":              {[]part{share(1, 1)}, []part{pending}, none, true},
		"a pending share, replaced":               {[]part{share(2, 1)}, []part{pending}, none, true},
		"a pending share that has expired":        {[]part{copiedAt(8)}, []part{pending}, empty(8), true},
		"a pending share that may get its switch": {[]part{copiedAt(7)}, []part{pending}, empty(8), false},
		"a switch that the stored log may lack":   {[]part{copiedAt(8)}, []part{pending}, empty(7), false},
		"an imported history":                     {nil, []part{history}, none, false},
		"a share that was superseded":             {[]part{share(0, 1)}, []part{share(0, 1), superseded}, none, false},
		"a share that is superseded":              {[]part{share(0, 1), superseded}, []part{share(0, 1)}, none, true},
		"a successor that was dropped":            {[]part{certified(1, 0, nil)}, []part{share(0, 1)}, none, false},
		"a limit":                                 {nil, []part{limit(5)}, none, false},
		"a lower limit":                           {[]part{limit(6)}, []part{limit(5)}, none, false},
		"a higher limit":                          {[]part{limit(4)}, []part{limit(5)}, none, true},
	} {
		build := func(parts []part) *Contents {
			contents := NewContents(nil, manifest.OperatorRecord{})
			for _, add := range parts {
				add(contents)
			}
			return contents
		}
		logs := map[manifest.Digest]Log{{}: c.log}
		if got := build(c.vault).Outdates(build(c.file), logs); got != c.outdates {
			t.Errorf("%s: the vault outdates the file: %v", name, got)
		}
	}
}

func TestAShareThatWasPendingInACopyCountsAsErasedOnceItIsReplaced(t *testing.T) {
	for generation, wantErased := range []bool{false, true} {
		vault, file := NewContents(nil, manifest.OperatorRecord{}), NewContents(nil, manifest.OperatorRecord{})
		var sharing manifest.Sharing
		sharing.Members = slices.Grow(sharing.Members, 4)[:4] // with none, it would be a stop
		file.Pending[sharing.Digest()] = PendingShare{Sharing: sharing, Share: new(tbls.SecretKey)}
		sharing.Generation = uint32(generation)
		vault.changeOrAdd(sharing.PublicKey, func(v *ValidatorShares) {
			v.Generations = []CertifiedShare{{Certificate: manifest.Certificate{Sharing: sharing}, Share: new(tbls.SecretKey), Rank: 1}}
		})
		if erased := vault.ErasedFrom(file); (len(erased) == 1) != wantErased {
			t.Errorf("with generation %d, the vault has erased the shares of %d keys", generation, len(erased))
		}
	}
}
