package record

// Income compares the pool with plain validator clients on its members' machines, over all attestations and blocks that
// were owed. No fault excuses any.
type Income struct {
	Attestations Earnings `json:"attestations"`
	Blocks       Earnings `json:"blocks"`
	// Of the most that both kinds could have paid, weighed as on mainnet. Fines can make a share negative.
	PoolShare  float64 `json:"pool_share"`
	PlainShare float64 `json:"plain_share"`
}

// Earnings is one kind of duty's part of an Income. Its unit is the full pay of one such duty, for a stake of 32 ETH.
type Earnings struct {
	Owed     int     `json:"owed"`
	Possible float64 `json:"could_earn"`
	Pool     Yield   `json:"pool"`
	Plain    Yield   `json:"plain"` // for each duty, the mean over its committee's members
}

// Yield is what came of some duties.
type Yield struct {
	Landed float64 `json:"landed"`
	Earned float64 `json:"earned"`
}

// Missed returns how many of the duties did not land, for the pool or for plain clients.
func (e Earnings) Missed(y Yield) float64 { return max(float64(e.Owed)-y.Landed, 0) }

// Add adds another run's earnings.
func (e *Earnings) Add(more Earnings) {
	e.Owed += more.Owed
	e.Possible += more.Possible
	e.Pool = Yield{e.Pool.Landed + more.Pool.Landed, e.Pool.Earned + more.Pool.Earned}
	e.Plain = Yield{e.Plain.Landed + more.Plain.Landed, e.Plain.Earned + more.Plain.Earned}
}
