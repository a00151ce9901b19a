package reseating

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Trouble is something about one validator's leanXMSS key that a person should know.
type Trouble struct {
	Validator tbls.PublicKey `json:"pubkey"`
	// Renew says that the key works, and must make way for a new one.
	Renew bool `json:"renew"`
	// OfPeers says that other members lack their parts.
	OfPeers bool   `json:"of_peers"`
	Why     string `json:"why"`
}

// IsOurLack reports whether we cannot sign with the key.
func (t Trouble) IsOurLack() bool { return !t.Renew && !t.OfPeers }

func (a *Agent) noteLack(k *key, lack error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if delete(a.lacking, k.validatorID); lack != nil {
		a.lacking[k.validatorID] = Trouble{Validator: k.logged.PublicKey, Why: lack.Error()}
	}
}

// Troubles returns those of a pool's keys, or of all if its id is zero.
func (a *Agent) Troubles(pool manifest.Digest) (troubles []Trouble) {
	held := a.held()
	add := func(validatorID sharedb.ValidatorID, trouble Trouble) {
		if trouble.Why != "" && (pool == manifest.Digest{} || pool == validatorID.Pool) {
			troubles = append(troubles, trouble)
		}
	}
	for validatorID, h := range held {
		c := &h.Certificate
		add(validatorID, Trouble{Validator: c.Charter.Validator, Renew: true, Why: a.whyRenew(validatorID, c)})
		add(validatorID, Trouble{Validator: c.Charter.Validator, OfPeers: true, Why: a.whoLacks(validatorID)})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for validatorID, trouble := range a.lacking {
		add(validatorID, trouble)
	}
	for validatorID, h := range held {
		if err := a.checked[h.Certificate.Key].err; err != nil {
			why := "its table is missing or damaged"
			if pool == (manifest.Digest{}) { // a pool is not told our paths
				why += ": " + err.Error()
			}
			add(validatorID, Trouble{Validator: h.Certificate.Charter.Validator, Why: why})
		}
	}
	slices.SortFunc(troubles, func(x, y Trouble) int { return cmp.Or(x.Validator.Compare(y.Validator), cmp.Compare(x.Why, y.Why)) })
	return troubles
}

// IsIncomplete reports whether we hold a validator's key, and could not sign with it in its newest generation.
func (a *Agent) IsIncomplete(pool manifest.Digest, validator tbls.PublicKey) bool {
	c, log := a.ShareDB.Contents(), a.Logs.Final(pool)
	v, known := c.Of(pool, validator)
	if !known || log == nil {
		return false
	}
	k := a.find(c, log, v.Newest().ValidatorID)
	if k == nil || k.holding == nil {
		return false
	}
	return a.lacksTable(k.holding) || len(k.secretsIn(k.lineups.Newest().Generation).Coins) == 0
}

// whoLacks names the members that have been without their secrets for longer than a repair takes. They may not know it:
// one member's word that there is a key does not count, and the earlier release has no such keys.
func (a *Agent) whoLacks(validatorID sharedb.ValidatorID) string {
	log, repairTime := a.Logs.Final(validatorID.Pool), 2*a.SyncInterval()
	if log == nil {
		return ""
	}
	members := log.Committee(log.Validator(validatorID.Number).Members())
	var lacking []cluster.OperatorID
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, member := range members {
		if since, fails := a.failing[keyMember{validatorID, member.Identity}]; fails && time.Since(since) > repairTime {
			lacking = append(lacking, member.ID)
		}
	}
	if len(lacking) == 0 {
		return ""
	}
	return fmt.Sprintf("operators %v answer, and do not prove their secrets", lacking)
}

func (a *Agent) whyRenew(validatorID sharedb.ValidatorID, c *izarkey.Certificate) string {
	if chain := a.Host.Chain(); chain != nil {
		start := func(epoch uint64) time.Time { return chain.Start(chain.FirstSlot(duty.Epoch(epoch))) }
		if from, end := c.Life(chain.SlotsPerEpoch, chain.SlotLength); a.Host.Now().After(start(from)) {
			return "it runs out on " + start(end).UTC().Format(time.DateOnly)
		}
	}
	if log := a.Logs.Final(validatorID.Pool); log != nil {
		if lineups, err := c.Lineups(log, log.Validator(validatorID.Number)); err == nil {
			return lineups.WhyWorn()
		}
	}
	return ""
}
