package chainlog

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "also run the searches that take minutes")

func expect[S comparable](t *testing.T, name string, m model[S], wanted string) {
	check(t, name, wanted, func() result { return search(m, wanted) })
}

func check(t *testing.T, name, wanted string, run func() result) {
	t.Run(name, func(t *testing.T) {
		if strings.HasPrefix(name, "deep") && !*deep {
			t.Skip("needs -deep")
		}
		t.Parallel()
		r := run()
		t.Logf("%s: %s, in %d states", name, r.broken, r.states)
		if len(r.trace) > 0 {
			t.Log("\n  " + strings.Join(r.trace, "\n  "))
		}
		if r.broken != wanted {
			t.Errorf("wanted %s", wanted)
		}
	})
}

func seats(n int, s seat) []seat { return slices.Repeat([]seat{s}, n) }

var (
	restorable = seat{node: stale, restored: true}
	liedTo     = seat{node: lying}
	both       = seat{node: lying, restored: true}
	forked     = seat{node: deadFork, restored: true}
	busy       = seat{node: busyFork, restored: true}
	goesBack   = seat{restored: true, oldImage: true}
	staysOld   = seat{lingers: true}
)

// one has a liar, three members that are restored at will and have stale nodes, two writers and a thief.
func one(changes ...func(*world)) world {
	w := world{
		f: 1, seats: seats(3, restorable), epochs: 7, lastRecord: 2, switches: 1,
		orders: []sharing{first, reimport, stop}, thief: true, expires: true,
	}
	for _, change := range changes {
		change(&w)
	}
	return w
}

func merged(w *world) { w.merges = true }

// dropsAtAStop has no expiry, so that only a stop drops a share.
func dropsAtAStop(w *world) { w.stopDrops, w.expires, w.orders = true, false, []sharing{first, stop} }

func twoSwitches(w *world) {
	w.switches, w.epochs, w.lastRecord, w.expires, w.orders = 2, 5, 1, false, []sharing{reimport, stop}
}

func threeSwitches(w *world) {
	w.switches, w.epochs, w.lastRecord, w.expires, w.thief, w.orders = 3, 6, 0, false, false, []sharing{first}
}

// withSeats is for nodes that lie. They can cost duties, so only safety is checked.
func withSeats(s ...seat) func(*world) {
	return func(w *world) {
		w.seats, w.safetyOnly, w.expires, w.thief = s, true, false, false
		w.epochs, w.lastRecord, w.orders = 5, 1, []sharing{first, second}
	}
}

func twoLiars(w *world) { w.f, w.orders, w.lastRecord = 2, []sharing{first}, 0 }

func migrating(w *world) { w.migrates, w.orders = true, []sharing{first} }

func TestRules(t *testing.T) {
	expect(t, "one switch", one(merged), holds)
	expect(t, "deep: one switch, with no merging", one(), holds)
	expect(t, "two switches in one epoch", one(twoSwitches, merged, func(w *world) { w.lastRecord = 0 }), holds)
	expect(t, "deep: two switches", one(twoSwitches, merged, func(w *world) { w.epochs = 6 }), holds)
	expect(t, "deep: three switches", one(threeSwitches, merged), holds)
	expect(t, "a stop drops the pending shares", one(dropsAtAStop, merged), holds)
	expect(t, "faster finality", one(merged, func(w *world) { w.fastFinality, w.epochs, w.expires = true, 6, false }), holds)
	expect(t, "two liars of seven", one(merged, func(w *world) {
		w.f, w.seats, w.epochs, w.lastRecord, w.expires, w.orders = 2, seats(5, restorable), 5, 1, false, []sharing{first}
	}), holds)
	expect(t, "all nodes lie, and no disk is restored", one(withSeats(liedTo, liedTo, liedTo), merged), holds)
	expect(t, "one member is lied to, and the others are restored", one(withSeats(liedTo, restorable, restorable), merged), holds)
	expect(t, "two members are lied to, and the other is restored", one(withSeats(liedTo, liedTo, restorable), merged), holds)
	expect(t, "a liar, and a restored member that is lied to", one(withSeats(both, restorable, restorable), merged), holds)
	expect(t, "the same, with like starts kept apart", one(withSeats(both, restorable, restorable)), holds)
	expect(t, "a liar, and a restored member on a busy dead fork", one(withSeats(busy, restorable, restorable), merged), holds)
	expect(t, "no liar, and two members are both", one(withSeats(both, both, restorable, restorable), merged), holds)
	expect(t, "two liars of seven, and two are both", one(withSeats(both, both, restorable, restorable, restorable), twoLiars, merged), holds)
	expect(t, "a liar, and all are restored on dead forks", one(withSeats(forked, forked, forked), merged), holds)
	expect(t, "a liar, and one goes back to the old program", one(withSeats(goesBack, restorable, restorable), migrating, merged), holds)
	expect(t, "no liar: one goes back, and one is both", one(withSeats(goesBack, both, restorable, restorable), migrating, merged), holds)
	expect(t, "a liar, and one stays on the old program", one(withSeats(staysOld, restorable, restorable), merged), holds)
	expect(t, "no liar, and two stay on it", one(withSeats(staysOld, staysOld, restorable, restorable), merged), holds)
	expect(t, "no liar, and two go back", one(withSeats(goesBack, goesBack, restorable, restorable), migrating, merged), holds)
}

func TestGoals(t *testing.T) {
	expect(t, "two switches", one(twoSwitches), lastGenerationSigns)
	expect(t, "three switches", one(threeSwitches, merged), lastGenerationSigns)
	expect(t, "a stop after a switch", one(twoSwitches), stopIsCertified)
	expect(t, "a second import", one(), secondImportSigns)
	expect(t, "a move after the migration", one(withSeats(goesBack, restorable, restorable), migrating), lastGenerationSigns)
	expect(t, "another pool", imports{counts: 5}, importedAgain)
}

// TestAssumptions keeps the rules, and shows what they do not survive.
func TestAssumptions(t *testing.T) {
	expect(t, "a liar, and two are lied to, one of them restored", one(withSeats(both, liedTo, restorable)), noOverlap)
	expect(t, "a liar, and two are restored on a busy dead fork", one(withSeats(busy, busy, restorable)), noOverlap)
	expect(t, "a liar, and two go back to the old program", one(withSeats(goesBack, goesBack, restorable), migrating), noOverlap)
	expect(t, "a liar, one with the old program, and one that is both", one(withSeats(goesBack, both, restorable), migrating), noOverlap)
	expect(t, "finality stops after a switch, and members restart", one(func(w *world) { w.wantsStalls = true }), outlastsAStall)
	expect(t, "the owner imports twice, and its node lies", imports{counts: 5, lyingNode: true}, oneCommittee)
}

func TestControls(t *testing.T) {
	lies := withSeats(liedTo, liedTo, liedTo)
	for name, control := range map[string]struct {
		world  world
		breaks string
	}{
		"hashOnly":        {one(func(w *world) { w.hashOnly = true }), finishesAlone},
		"guardianVoids":   {one(func(w *world) { w.hashOnly, w.guardianVoids = true, true }), noOverlap},
		"guardianDrops":   {one(func(w *world) { w.guardianDrops = true }), noOverlap},
		"garbageHalts":    {one(func(w *world) { w.garbageHalts = true }), finishesAlone},
		"lastWins":        {one(func(w *world) { w.lastWins = true }), oneSuccessor},
		"noProof":         {one(func(w *world) { w.noProof = true }), finishesAlone},
		"noExpiry":        {one(func(w *world) { w.noExpiry = true }), finishesAlone},
		"dropsByClock":    {one(func(w *world) { w.dropsByClock = true }), finishesAlone},
		"dropsAtHead":     {one(dropsAtAStop, func(w *world) { w.dropsAtHead = true }), finishesAlone},
		"shortLead":       {one(func(w *world) { w.shortLead = true }), needsNoNode},
		"anyReading":      {one(func(w *world) { w.anyReading = true }), noOverlap},
		"onlyFirstAsks":   {one(twoSwitches, func(w *world) { w.onlyFirstAsks = true }), noOverlap},
		"reachesOneFar":   {one(func(w *world) { w.reachesOneFar = true }), noOverlap},
		"startOnly":       {one(func(w *world) { w.startOnly = true }), noOverlap},
		"oldHead":         {one(func(w *world) { w.oldHead = true }), noOverlap},
		"sparseHead":      {one(withSeats(forked, forked, restorable), func(w *world) { w.sparseHead = true }), noOverlap},
		"mixedReading":    {one(func(w *world) { w.mixedReading = true }), noOverlap},
		"alone":           {one(withSeats(both, restorable, restorable), func(w *world) { w.alone = true }), noOverlap},
		"fewFellows":      {one(withSeats(both, restorable, restorable), func(w *world) { w.fewPeers = true }), noOverlap},
		"handsAlone":      {one(withSeats(both, restorable, restorable), func(w *world) { w.handsAlone = true }), noOverlap},
		"allFellows":      {one(func(w *world) { w.allPeers = true }), finishesAlone},
		"earlyPlans":      {one(func(w *world) { w.earlyPlans = true }), noOverlap},
		"opensEarly":      {one(withSeats(goesBack, restorable, restorable), migrating, func(w *world) { w.opensEarly = true }), noOverlap},
		"noHead":          {one(func(w *world) { w.noHead = true }), needsNoFinality},
		"alwaysReads":     {one(func(w *world) { w.alwaysReads = true }), needsNoNode},
		"noCertificate":   {one(func(w *world) { w.noCertificate = true }), noOverlap},
		"actsOnHead":      {one(func(w *world) { w.actsOnHead = true }), noOverlap},
		"handsEarly":      {one(func(w *world) { w.fastFinality, w.handsEarly = true, true }), noOverlap},
		"noLimit":         {one(lies, func(w *world) { w.noLimit = true }), noOverlap},
		"anySuccessor":    {one(lies, func(w *world) { w.anySuccessor = true }), oneSuccessor},
		"signsLate":       {one(func(w *world) { w.signsLate = true }), noOverlap},
		"oneWatermark":    {one(func(w *world) { w.oneWatermark = true }), finishesAlone},
		"skipsOwn":        {one(twoSwitches, func(w *world) { w.skipsOwn = true }), noOverlap},
		"onlyLogsHistory": {one(func(w *world) { w.onlyLogsHistory = true }), keepsHistory},
		"forgetsHistory":  {one(twoSwitches, func(w *world) { w.forgetsHistory = true }), keepsHistory},
	} {
		expect(t, name, control.world, control.breaks)
	}
}

func TestImports(t *testing.T) {
	rules := imports{counts: 5}
	expect(t, "the rules", rules, holds)
	for name, control := range map[string]struct {
		weaken func(*imports)
		breaks string
	}{
		"noClaim":        {func(m *imports) { m.noClaim = true }, oneCommittee},
		"claimOnHead":    {func(m *imports) { m.claimOnHead = true }, oneCommittee},
		"noCount":        {func(m *imports) { m.noCount = true }, oneCommittee},
		"releasesEarly":  {func(m *imports) { m.releasesEarly = true }, oneCommittee},
		"releasesUnused": {func(m *imports) { m.releasesUnused = true }, oneCommittee},
		"releasesOnHead": {func(m *imports) { m.releasesOnHead = true }, oneCommittee},
		"reusesClaim":    {func(m *imports) { m.reusesClaim = true }, oneCommittee},
		"overrides":      {func(m *imports) { m.overrides = true }, oneCommittee},
		"twoImports":     {func(m *imports) { m.twoImports = true }, oneCommittee},
	} {
		m := rules
		control.weaken(&m)
		expect(t, name, m, control.breaks)
	}
	stuck := func(name string, m imports, wanted string) {
		check(t, name, wanted, func() result { return searchStuck(m, canImport, m.inSecondPool) })
	}
	stuck("never stuck", rules, holds)
	stuck("never stuck in a dead pool", imports{counts: 5, firstIsDead: true}, holds)
	stuck("publicCell", imports{counts: 5, publicCell: true}, canImport)
	stuck("noVoidClaim", imports{counts: 5, firstIsDead: true, noVoidClaim: true}, canImport)
}
