package monitor

import (
	"slices"

	"github.com/splitkey/splitkey/internal/node/keymanager"
)

func izarKeyLacking(r *review) []Concern {
	const fix = "The other members send what is missing by themselves, once they run. If that lasts, tell the pool."
	return r.izarTroubles(keymanager.IzarTrouble.IsOurLack, fix, "we cannot sign under Izar with %d leanXMSS keys, such as that of %v: %s")
}

func izarKeyRenewal(r *review) []Concern {
	const fix = "Tell the pool: it must consolidate each into a new validator."
	renews := func(t keymanager.IzarTrouble) bool { return t.Renew }
	return r.izarTroubles(renews, fix, "%d leanXMSS keys must be renewed, such as that of %v: %s")
}

func izarKeyAtRisk(r *review) []Concern {
	const fix = "Tell the pool and those operators at once: a key is lost for good with the secrets of two members. " +
		"They must upgrade, or restore their newest vault."
	ofPeers := func(t keymanager.IzarTrouble) bool { return t.OfPeers }
	return r.izarTroubles(ofPeers, fix, "other members lack their parts of %d leanXMSS keys, such as that of %v: %s")
}

func (r *review) izarTroubles(counts func(keymanager.IzarTrouble) bool, fix, format string) []Concern {
	troubles := slices.DeleteFunc(slices.Clone(r.IzarKeys), func(t keymanager.IzarTrouble) bool { return !counts(t) })
	if len(troubles) == 0 {
		return nil
	}
	return when(true, fix, format, len(troubles), troubles[0].Validator, troubles[0].Why)
}

func izarMisregistered(r *review) []Concern {
	if len(r.Misregistered) == 0 {
		return nil
	}
	return when(true, "Tell the pool: it must run `splitkey pool izar check` well before the fork.",
		"%d registrations for Izar are wrong: %s", len(r.Misregistered), r.Misregistered[0])
}
