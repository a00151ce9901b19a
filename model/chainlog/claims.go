package chainlog

// The properties of one key's imports.
const (
	// oneCommittee: at no time may two imports of the key sign.
	oneCommittee = "one_committee"
	// canImport: from any state, the owner's commands get the key into the second pool, with no flag.
	canImport = "can_import"
)

// imports is one key, two pools, and any number of its owner's commands that run side by side, from folders of any age.
//
// A command keeps nothing but its memory, may die or wait at any step, and reads the chain from a node of any age. A
// transaction that it has signed can be included at any later time, and again after a reorg. An import may sign from
// the moment at which it is final until its stop has a certificate: members.go checks that end. There is no
// doppelganger check. The zero value of each switch is the rule.
type imports struct {
	counts      int8 // the highest count of the claim
	lyingNode   bool // a command's node may call any claim final
	firstIsDead bool // the operators of the first pool are gone, so nothing is dealt there
	// beforeClaims has the key in the first pool already, with no claim. Its owner repeats that import, or migrates
	// that pool, before any other. The members' claim that a migration writes stands in for the cell.
	beforeClaims bool

	noClaim        bool
	claimOnHead    bool // a command deals once the head has its claim
	noCount        bool // the contract takes any claim that the key has signed
	publicCell     bool // the cell goes by the public key, and anybody can write to it
	releasesEarly  bool // a command releases once the stop is final, with no certificate
	releasesUnused bool // a command releases a claim with no import, and logs no stop
	releasesOnHead bool // a command stops and releases a claim that only the head has
	noVoidClaim    bool // a stop needs an import before it
	reusesClaim    bool // the fold takes an import for a claim that it has stopped
	overrides      bool // a command releases another pool's final claim, on its owner's word that that pool is lost
	twoImports     bool // the fold takes a further import as a first one, as a forked log does

	repeatClaimsNothing    bool // an import claims no key that its pool has already
	migrationClaimsNothing bool // a migration writes no members' claim
}

const (
	pools     = 2
	maxClaims = 3
	squatter  = 3
)

type cell struct {
	count  int8 // odd while it is held
	holder int8 // a pool, from 1
}

// ledger is the state of the chain at one block. Its sets have a bit for each pool and claim.
type ledger struct {
	cell              cell
	imported, stopped uint8
	doubled           bool
}

func bit(holder, count int8) uint8 { return 1 << ((holder-1)*maxClaims + count/2) }

func (c cell) bit() uint8 { return bit(c.holder, c.count) }
func (c cell) held() bool { return c.count%2 == 1 && c.holder != squatter }

type importState struct {
	final, head ledger
	wasFinal    uint8 // the claims that have ever been final, which a stale node can show
	wasSeen     uint8 // the counts that any node can have shown
	certified   uint8 // stops
	repeated    bool  // an import from before claims was run again, and has ended
	// Transactions that have been signed.
	claims, entries, stops uint8
	releases               uint8 // by count
}

func (m imports) start() importState {
	var first ledger
	if m.beforeClaims {
		first.imported = bit(1, 1)
	}
	return importState{final: first, head: first, wasSeen: 1}
}

func (m imports) eachClaim(do func(cell)) {
	for holder := int8(1); holder <= pools; holder++ {
		for count := int8(1); count <= m.counts; count += 2 {
			do(cell{count, holder})
		}
	}
}

func (m imports) steps(s importState, take func(importState, label)) {
	step := stepsFrom(s, func(next importState, text label) {
		next.wasSeen |= 1 << next.head.cell.count
		if next.final.cell.held() {
			next.wasFinal |= next.final.cell.bit()
		}
		take(next, text)
	})
	step(func(s *importState) { s.final = s.head }, "the head becomes final")
	step(func(s *importState) { s.head = s.final }, "a reorg drops the tail")
	if m.publicCell && s.head.cell.count == 0 {
		step(func(s *importState) { s.head.cell = cell{1, squatter} }, "a stranger claims the key")
	}
	m.eachClaim(func(c cell) {
		m.commandSteps(s, c, step)
		m.chainSteps(s, c, step)
	})
}

// commandSteps has all that the owner's commands do under one claim.
func (m imports) commandSteps(s importState, c cell, step stepper[importState]) {
	mine := c.bit()
	if m.beforeClaims && !s.repeated {
		if c.holder != 1 {
			return
		}
		step(func(s *importState) { s.repeated = s.wasFinal&mine != 0 || m.repeatClaimsNothing }, "the repeated import ends")
		step(func(s *importState) { s.repeated = s.wasFinal&mine != 0 || m.migrationClaimsNothing }, "the migration ends")
	}
	if s.wasSeen&(1<<(c.count-1)) != 0 {
		step(func(s *importState) { s.claims |= mine }, "a command signs claim %d for pool %d", c.count, c.holder)
	}
	shown := s.wasFinal&mine != 0 || m.claimOnHead && s.head.cell == c || (m.noClaim || m.lyingNode) && s.claims&mine != 0
	mayStop := shown || m.releasesOnHead && s.head.cell == c
	if !mayStop {
		return
	}
	if shown && (!m.firstIsDead || c.holder != 1) {
		step(func(s *importState) { s.entries |= mine }, "a command deals under claim %d, and signs an import for pool %d", c.count, c.holder)
	}
	step(func(s *importState) { s.stops |= mine }, "a command signs a stop of claim %d for pool %d", c.count, c.holder)
	stopped, imported := s.final.stopped&mine != 0, s.final.imported&mine != 0
	if stopped && imported {
		step(func(s *importState) { s.certified |= mine }, "the members of pool %d certify the stop of claim %d", c.holder, c.count)
	}
	ended := stopped && (!imported || s.certified&mine != 0 || m.releasesEarly) || m.releasesUnused && !imported || m.overrides
	if ended && c.count < m.counts {
		step(func(s *importState) { s.releases |= 1 << c.count }, "a command signs the release of claim %d", c.count)
	}
}

// chainSteps has the contract, and each pool's fold.
func (m imports) chainSteps(s importState, c cell, step stepper[importState]) {
	mine := c.bit()
	if s.claims&mine != 0 && (s.head.cell.count == c.count-1 || m.noCount) {
		step(func(s *importState) { s.head.cell = c }, "the chain includes claim %d for pool %d", c.count, c.holder)
	}
	if s.releases&(1<<c.count) != 0 && s.head.cell == c {
		step(func(s *importState) { s.head.cell = cell{c.count + 1, 0} }, "the chain includes the release of claim %d", c.count)
	}
	if s.entries&mine != 0 && (s.head.stopped&mine == 0 || m.reusesClaim) {
		step(func(s *importState) {
			s.head.doubled = s.head.doubled || m.twoImports && s.head.imported&mine != 0
			s.head.imported |= mine
		}, "the log of pool %d takes the import of claim %d", c.holder, c.count)
	}
	if s.stops&mine != 0 && (s.head.imported&mine != 0 || !m.noVoidClaim) {
		step(func(s *importState) { s.head.stopped |= mine }, "the log of pool %d takes the stop of claim %d", c.holder, c.count)
	}
}

func (m imports) broken(s importState) (broken []string) {
	signing := s.final.imported &^ s.certified
	if signing&(signing-1) != 0 || s.final.doubled {
		broken = append(broken, oneCommittee)
	}
	if s.certified != 0 && signing != 0 {
		broken = append(broken, importedAgain)
	}
	return broken
}

// inSecondPool is the good state of canImport. The last count that the bounds allow passes too.
func (m imports) inSecondPool(s importState) bool {
	c := s.final.cell
	return c.count == m.counts || c.held() && c.holder == pools && s.final.imported&^s.final.stopped&c.bit() != 0
}
