package coordinator

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/keyjob"
)

// readIzarKeys lets the planner choose only moves that the leanXMSS keys can follow.
func (c *command) readIzarKeys() {
	keys, _ := izarkeys.Load(c.folder.Path("")) // a damaged file must not keep a dead member seated, and the members check too
	c.izarCertificates = map[tbls.PublicKey]*izarkey.Certificate{}
	for i := range keys {
		c.izarCertificates[keys[i].Validator()] = &keys[i].Certificate
	}
}

// partEpochs is how long a command waits for the next newcomer to have its part of a leanXMSS key.
// On Ethereum that is enough for one table at 20 Mbit/s.
const partEpochs = 3

var (
	errNoIzarPart = errors.New("it does not show its part of the leanXMSS key, and the table")
	errIzarBehind = errors.New("it has moved, but its new member cannot sign under Izar yet. The other members send what " +
		"is missing, with no command: stop none of them while `splitkey pool status` names that member")
)

// awaitIzarParts waits until each newcomer has its part of the validator's leanXMSS key, and fails the jobs whose newcomer
// has not. The handover waits for that only while the leaver runs.
func (c *command) awaitIzarParts(r *keyjob.Runner) error {
	newcomers := c.izarNewcomers(r.Jobs())
	total, epoch := len(newcomers), c.State().EpochLength()
	for progressed := time.Now(); len(newcomers) > 0; {
		if c.dropReady(newcomers) {
			progressed = time.Now()
			continue
		}
		c.Progress("waiting for the new members to have their leanXMSS keys", total-len(newcomers), total)
		if time.Since(progressed) > partEpochs*epoch || !wait.Sleep(c.ctx, epoch/32) {
			break
		}
	}
	for j, newcomer := range newcomers {
		j.Err, j.Faults = errIzarBehind, append(j.Faults, dkg.Fault{Operator: newcomer, Err: errNoIzarPart})
	}
	if len(newcomers) > 0 {
		return c.ctx.Err()
	}
	return nil
}

// izarNewcomers returns the new member of each finished move whose validator may have a leanXMSS key.
// From Heze on, that is any validator, since another copy of the folder may have made its key.
// One that is retired already waits for its own replacement, which it must not hold up.
func (c *command) izarNewcomers(jobs []*keyjob.Job) map[*keyjob.Job]cluster.OperatorID {
	newcomers := map[*keyjob.Job]cluster.OperatorID{}
	keysCount := sync.OnceValue(c.izarKeysCount)
	for _, j := range jobs {
		v := c.State().Validator(j.ValidatorID)
		if j.Err != nil || j.Phase != keyjob.Done || j.Kind != poolstate.Reshare || v.NextGeneration() != j.Generation+1 {
			continue
		}
		if id := newcomerOf(v); id != 0 && !c.State().Retired[id] && (c.izarCertificates[v.PublicKey] != nil || keysCount()) {
			newcomers[j] = id
		}
	}
	return newcomers
}

// newcomerOf returns a member that came with a validator's last switch, or 0.
func newcomerOf(v *validator) cluster.OperatorID {
	for _, id := range v.Members() {
		if v.NextGeneration() > 1 && !slices.Contains(v.Generation(v.NextGeneration()-2).Members, id) {
			return id
		}
	}
	return 0
}

// findLackingNewcomers returns the validators whose last move an earlier command has left short of a leanXMSS part.
func (c *command) findLackingNewcomers(validators []*validator) map[tbls.PublicKey]bool {
	moved := filter(validators, func(v *validator) bool { return c.izarCertificates[v.PublicKey] != nil && newcomerOf(v) != 0 })
	if len(moved) == 0 {
		return nil
	}
	custodies := izarkeys.Pool{Caller: c.Caller(), Silent: c.silent}.Custodies(c.ctx, moved)
	lacking := map[tbls.PublicKey]bool{}
	for _, v := range moved {
		custody := custodies[v.PublicKey]
		lacking[v.PublicKey] = slices.Contains(custody.Lacking, newcomerOf(v)) && !c.izarKeyIsLost(v, custody)
	}
	return lacking
}

// izarKeyIsLost reports whether a key cannot sign, whatever its newcomer is sent. No move waits for such a key, and
// `pool status` names it.
func (c *command) izarKeyIsLost(v *validator, custody izarkeys.Custody) bool {
	const tooMany = txmss.Members - txmss.Threshold + 1
	if len(custody.Bare) == tooMany && slices.Contains(custody.Bare, newcomerOf(v)) {
		// The leaver may still have that seat's secrets. Only its own word rules that out.
		before := *v
		before.Generations = v.Generations[:len(v.Generations)-1]
		former := izarkeys.Pool{Caller: c.Caller(), Silent: c.silent}.Custodies(c.ctx, []*validator{&before})
		return len(former[v.PublicKey].Bare) >= tooMany
	}
	certificate := c.izarCertificates[v.PublicKey]
	return len(custody.Bare) >= tooMany || certificate != nil && c.nobodyHasTable(certificate, custody)
}

// izarKeysCount reports whether Heze or Izar may have come: only a beacon node that answers rules that out.
func (c *command) izarKeysCount() bool {
	rules, err := c.presentRules(c.ctx)
	return err != nil || rules.Name == duty.Heze || rules.HashBased
}

// dropReady asks the members, and drops the jobs whose newcomer is ready, or whose validator has no leanXMSS key left.
func (c *command) dropReady(newcomers map[*keyjob.Job]cluster.OperatorID) (dropped bool) {
	var validators []*validator
	for j := range newcomers {
		validators = append(validators, c.State().Validator(j.ValidatorID))
	}
	custodies := izarkeys.Pool{Caller: c.Caller()}.Custodies(c.ctx, validators)
	for j, newcomer := range newcomers {
		v := c.State().Validator(j.ValidatorID)
		key := v.PublicKey
		mayHaveKey := c.izarCertificates[key] != nil || custodies[key].Holders > 1 || c.ctx.Err() != nil
		if !mayHaveKey || slices.Contains(custodies[key].Ready, newcomer) || c.izarKeyIsLost(v, custodies[key]) {
			delete(newcomers, j)
			dropped = true
		}
	}
	return dropped
}
