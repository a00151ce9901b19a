package requests

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// IzarIsNear reports whether Heze has come or Izar has a date. Until then that fork concerns only a pool with leanXMSS keys.
func IzarIsNear(chain *duty.Chain, now time.Time) bool {
	slot, _ := chain.SlotAt(now)
	rules := chain.RulesAt(slot)
	return rules.HashBased || rules.Name == duty.Heze || slices.ContainsFunc(chain.Forks(), func(f duty.Fork) bool { return f.Name == duty.Izar })
}

// MayBeRegistered reports whether a pool has a leanXMSS key, by its folder or by the members. With none it has no target.
func MayBeRegistered(validators []Validator) bool {
	return slices.ContainsFunc(validators, func(v Validator) bool { return v.XMSS != nil || v.XMSSBegun })
}
