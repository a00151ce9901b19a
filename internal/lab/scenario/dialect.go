package scenario

// The dialects of the Beacon API. The first two differ in what a beacon node that is in sync gives as its sync_distance.
const (
	DialectDistance = "distance" // its clock's slot less its head's
	DialectZero     = "zero"     // 0

	// DialectCaching is DialectDistance, but the node keeps its first attestation data of each slot.
	DialectCaching = "caching"

	// Each of these has the habits of one client. Package chain lists them.
	DialectLighthouse = "lighthouse"
	DialectTeku       = "teku"
	DialectNimbus     = "nimbus"
	DialectPrysm      = "prysm"
	DialectGrandine   = "grandine"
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
