package tracker

// Reason is why a duty was missed.
type Reason string

// The reasons.
const (
	UnknownFork    Reason = "unknown_fork"
	ClockWrong     Reason = "clock_wrong"
	Starting       Reason = "starting"
	Fenced         Reason = "fenced"
	OffPlan        Reason = "off_plan"
	BeaconNode     Reason = "beacon_node"
	Refused        Reason = "refused"
	NoLeaf         Reason = "no_leaf"
	NoIzarKey      Reason = "no_izar_key"
	DiskFailed     Reason = "disk_failed"
	DiskSlow       Reason = "disk_slow"
	CutOff         Reason = "cut_off"
	NoQuorum       Reason = "no_quorum"
	NoVotes        Reason = "no_votes"
	NoAgreement    Reason = "no_agreement"
	TooFewPartials Reason = "too_few_partials"
	BadShares      Reason = "bad_shares"
	TooLate        Reason = "too_late"
	NotAccepted    Reason = "not_accepted"
)

// Advice says what a reason means, and what to do about it.
type Advice struct {
	Reason  Reason `json:"reason"`
	Ours    bool   `json:"ours"` // the place to look is this machine or its beacon node, not the other members
	Meaning string `json:"meaning"`
	Fix     string `json:"fix"`
}

// Catalogue has every reason.
var Catalogue = []Advice{
	{UnknownFork, true, "the chain is at a fork that this build does not know", "Upgrade splitkey."},
	{ClockWrong, true, "our clock and a beacon node's disagree",
		"While it lasts, `splitkey status` names the node, and the clock to fix. Signing resumes by itself."},
	{Starting, true, "we had only just started, or stood still",
		"Wait: signing resumes within two slots, once a beacon node has told the time. " +
			"If nobody restarted the operator, the log says what counted as a start."},
	{Fenced, true, "the validator waits for an epoch plan",
		"Meanwhile `splitkey status` says what it waits for. " +
			"After the start check, it has a plan by the next epoch if the chain finalises."},
	{OffPlan, true, "its slot or its source is not the one that we planned for this epoch",
		"After a reorg, nothing: the next epoch has a new plan. " +
			"If it recurs, compare the beacon node's duties and justified checkpoint with another node's."},
	{BeaconNode, true, "our beacon node gave us nothing to sign",
		"Check that the node is up, in sync and has the right time. List a fallback under `beacon`."},
	{Refused, true, "signing it could have been slashable",
		"Once after a reorg or a handover, nothing. " +
			"If it recurs, compare the beacon node with another. Never delete the store."},
	{NoLeaf, true, "its leanXMSS key had no leaf that we may use",
		"After a start, a move or a refresh, nothing: new leaves come within 8 epochs. Otherwise the key is too narrow for its duties."},
	{NoIzarKey, true, "we could not use its leanXMSS key",
		"`splitkey status` says whether we lack its secrets or its table, which the other members send, or whether it has run out."},
	{DiskFailed, true, "the slashing store could not be written",
		"Free space or repair the disk. Signing resumes by itself."},
	{DiskSlow, true, "the slashing store was not synced in time",
		"Give the data folder a faster disk, or one of its own. `splitkey doctor` times it."},
	{CutOff, true, "no other member was heard",
		"Ask whether the other members run. If they do, check our network and firewall, and that they reach the address in our operator record. " +
			"Members that are linked all the same await an epoch plan, or have no beacon node."},
	{NoQuorum, false, "too few members took part in time", "Tell the absent members, or have the pool replace them."},
	{NoVotes, false, "our beacon node had no votes to add up, and no other member offered any",
		"See whether that slot's attestations or sync messages were missed. If not, check that the members' nodes have peers on their subnets."},
	{NoAgreement, false, "the members did not agree in time",
		"Compare our beacon node's head with another's. If it is right, look at the late and lying members."},
	{TooFewPartials, false, "too few good partial signatures came",
		"A late member may have a slow disk. Have the pool replace one that lies."},
	{BadShares, false, "the shares do not add up to the validator's key",
		"Tell the pool, which can check the certificate with `splitkey verify`."},
	{TooLate, false, "it was agreed too late to finish",
		"The timeline shows which phase took the time. Look at the late members, and at this machine's load."},
	{NotAccepted, true, "our beacon node did not accept the signature in time",
		"Read the node's log. Another collector may still have delivered it."},
}

// Advice returns the reason's entry in the catalogue.
func (r Reason) Advice() Advice {
	for _, a := range Catalogue {
		if a.Reason == r {
			return a
		}
	}
	return Advice{Reason: r}
}
