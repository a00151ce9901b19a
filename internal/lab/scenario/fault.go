package scenario

import "slices"

// Action is an event's `do`.
type Action string

// The actions.
const (
	Kill       Action = "kill"        // the operator dies, and starts when the event ends
	Pause      Action = "pause"       // its processes are stopped
	Isolate    Action = "isolate"     // it loses its traffic with all peers
	Partition  Action = "partition"   // the picked operators reach only each other
	Slow       Action = "slow"        // its traffic with peers is delayed
	SlowDisk   Action = "slow_disk"   // its fsyncs are delayed
	FullDisk   Action = "full_disk"   // its writes fail
	Clock      Action = "clock"       // its wall clock is off
	BeaconDown Action = "beacon_down" // its beacon and execution nodes hang
	Twin       Action = "twin"        // a second process runs from a copy of its folder
	Lie        Action = "lie"         // it runs the adversary
	LateBlock  Action = "late_block"  // its node imports blocks late
	Pin        Action = "pin"         // it is confined to cores of its own
	NAT        Action = "nat"         // it can call, and cannot be called
	Fork       Action = "fork"        // its node follows another chain
	Bait       Action = "bait"        // its node offers a slashable duty
	Reshuffle  Action = "reshuffle"   // the epoch's attesters are drawn again
	NoFinality Action = "no_finality" // the source stands still
	Syncing    Action = "syncing"     // its node's head stands still, and the node says so
	Optimistic Action = "optimistic"  // its node says that it is optimistic

	// Its execution node hangs. That counts as faulty only from a `kill`, `pause` or faulty `clock` of any member of the
	// committee.
	ExecutionDown Action = "execution_down"

	// Its direct routes to `peers` lose all packets. Routes through other operators still work. In each committee, as few
	// members count as faulty as leave the rest connected. Real processes then need network namespaces.
	Cut Action = "cut"
	// As `cut`, for `down_ms`, and then not for `up_ms`, in turn.
	Flap       Action = "flap"
	SlowNode   Action = "slow_node"   // its node takes up each request `delay_ms` late
	FrozenNode Action = "frozen_node" // its node answers nothing, and sends no event, for each slot's first `freeze_ms`
	// As `late_block`, but a block that is published to its node is imported 100 ms later, unless the node's own draw or
	// another event makes that later still. Nodes then serve blocks of every fork, which can be handed on.
	LateGossip Action = "late_gossip"
)

// FaultClass is what an action makes its operator count as.
type FaultClass int

// The fault classes, from best to worst.
const (
	Healthy FaultClass = iota
	Faulty
	Byzantine
)

var actions = map[Action]struct {
	countsAs   FaultClass
	keys       []string // of Details
	wholeChain bool     // takes no `who`
}{
	Kill:       {countsAs: Faulty, keys: []string{"disk", "stale_slots", "move", "graceful", "only"}},
	Pause:      {countsAs: Faulty, keys: []string{"only"}},
	Isolate:    {countsAs: Faulty, keys: []string{"direction"}},
	Partition:  {countsAs: Faulty},
	Slow:       {countsAs: Faulty, keys: []string{"delay_ms"}},
	SlowDisk:   {countsAs: Faulty, keys: []string{"delay_ms"}},
	FullDisk:   {countsAs: Faulty},
	Clock:      {countsAs: Faulty, keys: []string{"offset_ms"}},
	BeaconDown: {countsAs: Faulty},
	Twin:       {countsAs: Byzantine},
	Lie:        {countsAs: Byzantine, keys: []string{"how"}},
	LateBlock:  {keys: []string{"lag_ms"}},
	Pin:        {keys: []string{"cores"}},
	NAT:        {},
	Fork:       {countsAs: Faulty},
	Bait:       {countsAs: Faulty, keys: []string{"with"}},
	Reshuffle:  {wholeChain: true},
	NoFinality: {wholeChain: true},
	Syncing:    {countsAs: Faulty},
	Optimistic: {countsAs: Faulty},

	ExecutionDown: {countsAs: Faulty}, // but the audit counts it only from an absence in the same committee

	Cut:        {countsAs: Faulty, keys: []string{"peers", "direction"}}, // but the audit counts these two by committee
	Flap:       {countsAs: Faulty, keys: []string{"peers", "direction", "down_ms", "up_ms"}},
	SlowNode:   {countsAs: Faulty, keys: []string{"delay_ms"}},
	FrozenNode: {countsAs: Faulty, keys: []string{"freeze_ms"}},
	LateGossip: {keys: []string{"lag_ms"}},
}

// Known reports whether a is an action at all.
func (a Action) Known() bool {
	_, known := actions[a]
	return known
}

// CountsAs returns what the action makes its operator count as while it lasts. For a clock, see also SplitHealthyClocks.
func (a Action) CountsAs() FaultClass { return actions[a].countsAs }

// What a killed operator finds on its disk when it starts again.
const (
	DiskIntact    = "intact"     // all that it wrote
	DiskPowerLoss = "power_loss" // only what it had synced
	DiskStale     = "stale"      // an earlier copy
	DiskEmpty     = "empty"      // no slashing store
	DiskCorrupt   = "corrupt"    // a few changed bytes in each file of `data/`
)

// OnlyWorker has a kill or a pause spare the operator's keeper.
const OnlyWorker = "worker"

// The traffic that an operator loses under `isolate`, `cut` and `flap`.
const (
	DirectionBoth = "both" // the default
	DirectionIn   = "in"   // it hears nothing
	DirectionOut  = "out"  // nobody hears it
)

// The conflicts that a baited beacon node offers.
const (
	BaitDouble   = "double"   // a second attestation for one target
	BaitSurround = "surround" // a surround vote
	BaitProposal = "proposal" // a second block for one slot
)

var (
	disks      = []string{DiskIntact, DiskPowerLoss, DiskStale, DiskEmpty, DiskCorrupt}
	directions = []string{DirectionBoth, DirectionIn, DirectionOut}
	baits      = []string{BaitDouble, BaitSurround, BaitProposal}
)

// The values of `how` that are among Lies.
const (
	LieSilent       = "silent"        // it sends nothing
	LieInvalidValue = "invalid_value" // it proposes, votes for and signs values that no honest member takes
	LieBadSignature = "bad_signature" // its votes carry forged proofs
	LieBadPartial   = "bad_partial"   // it votes, and sends wrong partials
	LieRoundSpam    = "round_spam"    // it sends needless round changes and false decisions
	LieReplay       = "replay"        // it sends earlier frames again
	LieFlood        = "flood"         // it sends as much as it can
	LieGarbage      = "garbage"       // it sends malformed frames
	LieFalseHistory = "false_history" // it tells a member that catches up of false epoch plans
	LieEquivocate   = "equivocate"    // it tells different members different values
	LieStall        = "stall"         // it sends at the last moment
	LieWithhold     = "withhold"      // it sends to some members only
	LieMixed        = "mixed"         // it draws a lie for each instance
)

// The values of `how` that are not among Lies.
const (
	LieRepeatPackets = "repeat_packets" // as a forwarder, it repeats packets and passes none on
	LieWrongTarget   = "wrong_target"   // it works for an attestation with another target
	LieTakeFees      = "take_fees"      // it works for blocks that pay the pool less
	LieFalseWords    = "false_words"    // under Izar, it calls every leaf unused
)

// Lies are the values of `how` that the simulation draws from. Their number and order are a part of what each of its seeds means.
var Lies = []string{
	LieSilent, LieEquivocate, LieInvalidValue, LieStall, LieWithhold, LieBadSignature, LieBadPartial,
	LieRoundSpam, LieReplay, LieFlood, LieGarbage, LieFalseHistory, LieMixed,
}

// Details are the keys that only some actions have. Parse fills in their defaults.
//
// Graceful and Move are off, since a plain kill is a crash in place. Turn them on to test a planned stop
// (journal/decisions/planned-work.md) or a new address (journal/decisions/relays.md). What they gain was not measured.
type Details struct {
	Disk       string  `yaml:"disk,omitempty" json:"disk,omitempty"`               // what a killed operator finds; `intact` by default
	StaleSlots float64 `yaml:"stale_slots,omitempty" json:"stale_slots,omitempty"` // the age of a `stale` disk
	// A kill by SIGTERM and at once a second signal. The fault begins when the process has exited.
	Graceful bool `yaml:"graceful,omitempty" json:"graceful,omitempty"`
	Move     bool `yaml:"move,omitempty" json:"move,omitempty"` // back at a new address
	// `worker` leaves the keeper running. Such a kill takes no `move`, no `graceful`, and no `disk` but `intact`.
	Only      string `yaml:"only,omitempty" json:"only,omitempty"`
	Direction string `yaml:"direction,omitempty" json:"direction,omitempty"` // the traffic that is lost
	DelayMS   int64  `yaml:"delay_ms,omitempty" json:"delay_ms,omitempty"`   // the added delay
	OffsetMS  int64  `yaml:"offset_ms,omitempty" json:"offset_ms,omitempty"` // how far the clock is ahead
	How       string `yaml:"how,omitempty" json:"how,omitempty"`             // the lie
	LagMS     int64  `yaml:"lag_ms,omitempty" json:"lag_ms,omitempty"`       // how much later each block is imported
	Cores     int    `yaml:"cores,omitempty" json:"cores,omitempty"`         // how many the operator gets
	With      string `yaml:"with,omitempty" json:"with,omitempty"`           // the bait
	DownMS    int64  `yaml:"down_ms,omitempty" json:"down_ms,omitempty"`     // how long a flapping route is cut
	UpMS      int64  `yaml:"up_ms,omitempty" json:"up_ms,omitempty"`         // how long it then works
	FreezeMS  int64  `yaml:"freeze_ms,omitempty" json:"freeze_ms,omitempty"` // for how much of each slot a node hangs
}

// Fault is one event as it touches one operator, from FromMS until just before ToMS.
// A flap and a frozen node give one for each outage. A Plan counts these from the start of measured slot 0, a record in Unix time.
type Fault struct {
	Operator uint32   `json:"operator"` // 0: the whole chain
	Do       Action   `json:"do"`
	FromMS   int64    `json:"from_ms"`
	ToMS     int64    `json:"to_ms"`
	Side     []uint32 `json:"side,omitempty"`  // of a partition: those that it still reaches, itself too
	Peers    []uint32 `json:"peers,omitempty"` // of a cut or a flap: the other ends of the routes
	Details

	// Unplanned marks a fault that was made by other means than the scenario, such as a real power cut.
	Unplanned bool `json:"unplanned,omitempty"`
}

// Active reports whether the fault is in force at a moment.
func (f Fault) Active(ms int64) bool { return f.Touches(ms, ms) }

// Touches reports whether the fault is in force at any moment from one to another, both included.
func (f Fault) Touches(fromMS, toMS int64) bool { return f.FromMS <= toMS && fromMS < f.ToMS }

// LosesDisk reports whether the operator comes back without something that it had synced.
func (f Fault) LosesDisk() bool {
	return f.Do == Kill && (f.Disk == DiskStale || f.Disk == DiskEmpty || f.Disk == DiskCorrupt)
}

// CutsOff reports whether the fault stops its operator's traffic with a peer, in DirectionIn or DirectionOut.
func (f Fault) CutsOff(peer uint32, direction string) bool {
	switch f.Do {
	case Isolate:
		return f.Direction == direction || f.Direction == DirectionBoth
	case Partition:
		return !slices.Contains(f.Side, peer)
	}
	return false
}

// Faults is a list of faults. Its filters chain: faults.Of(3).Doing(Slow).At(ms).
type Faults []Fault

// Of returns the faults of one operator, or with 0 those of the whole chain.
func (fs Faults) Of(operator uint32) Faults {
	return fs.Where(func(f Fault) bool { return f.Operator == operator })
}

// Doing returns the faults that have one of these actions.
func (fs Faults) Doing(do ...Action) Faults {
	return fs.Where(func(f Fault) bool { return slices.Contains(do, f.Do) })
}

// At returns the faults that are in force at a moment.
func (fs Faults) At(ms int64) Faults {
	return fs.Where(func(f Fault) bool { return f.Active(ms) })
}

// Where returns the faults that pass a test.
func (fs Faults) Where(keep func(Fault) bool) Faults {
	var kept Faults
	for _, f := range fs {
		if keep(f) {
			kept = append(kept, f)
		}
	}
	return kept
}

// healthySkewMS and healthySkewsPerSlot bound the error of a healthy clock: under 500 ms, and under an eighth of a slot.
const (
	healthySkewMS       = 500
	healthySkewsPerSlot = 8
)

// SkewMS adds up the sizes of a clock event's offset and of the same operator's other offsets that overlap or meet it.
func (fs Faults) SkewMS(clock Fault) (sum int64) {
	for _, f := range fs {
		if f.Do == Clock && f.Operator == clock.Operator && f.FromMS <= clock.ToMS && clock.FromMS <= f.ToMS {
			sum += max(f.OffsetMS, -f.OffsetMS)
		}
	}
	return sum
}

// SplitHealthyClocks sets apart the clock events whose skew is so small that the operator counts as healthy.
func (fs Faults) SplitHealthyClocks(slotMS int64) (healthyClocks, others Faults) {
	clocks := map[uint32]Faults{}
	for _, f := range fs.Doing(Clock) {
		clocks[f.Operator] = append(clocks[f.Operator], f)
	}
	for _, f := range fs {
		if skew := clocks[f.Operator].SkewMS(f); f.Do == Clock && skew < healthySkewMS && healthySkewsPerSlot*skew < slotMS {
			healthyClocks = append(healthyClocks, f)
		} else {
			others = append(others, f)
		}
	}
	return healthyClocks, others
}

// Byzantine returns the operators that are Byzantine at any time: those that lie, and those that have a twin.
// Where a slot is no whole number of seconds, so is one that loses its disk under a faulty clock.
func (fs Faults) Byzantine(slotMS int64) map[uint32]bool {
	byzantine := map[uint32]bool{}
	_, faultyClocks := fs.Doing(Clock).SplitHealthyClocks(slotMS)
	for _, f := range fs {
		clockIsOff := func(c Fault) bool { return c.Operator == f.Operator && c.Touches(f.FromMS, f.ToMS) }
		adrift := slotMS%1000 != 0 && f.LosesDisk() && slices.ContainsFunc(faultyClocks, clockIsOff)
		if f.Do.CountsAs() == Byzantine || adrift {
			byzantine[f.Operator] = true
		}
	}
	return byzantine
}
