package scenario

// The dialects of the Beacon API. The first two differ in what a beacon node that is in sync gives as its sync_distance.
const (
	DialectDistance = "distance" // `sync_distance` is its clock's slot less its head's
	DialectZero     = "zero"     // `sync_distance` is 0

	// DialectCaching is as `distance`, but the node keeps its first attestation data of each slot.
	DialectCaching = "caching"

	DialectLighthouse = "lighthouse" // Lighthouse's habits, which package chain lists
	DialectTeku       = "teku"       // Teku's habits, which package chain lists
	DialectNimbus     = "nimbus"     // Nimbus's habits, which package chain lists
	DialectPrysm      = "prysm"      // Prysm's habits, which package chain lists
	DialectGrandine   = "grandine"   // Grandine's habits, which package chain lists
)

var dialects = []string{
	DialectDistance, DialectZero, DialectCaching,
	DialectLighthouse, DialectTeku, DialectNimbus, DialectPrysm, DialectGrandine,
}

// Dialect returns the dialect that an operator's beacon node speaks.
func (s *Scenario) Dialect(operator uint32) string {
	if len(s.Dialects) == 0 {
		return DialectDistance
	}
	return s.Dialects[int(operator)%len(s.Dialects)]
}
