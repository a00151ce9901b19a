package record

// Run is what only the launcher knows. The audit copies it into the report.
type Run struct {
	NoPartials          bool    `json:"no_partials"`              // the run was asked to leave them out
	OtherPrograms       bool    `json:"other_programs,omitempty"` // the operators began on another build, which may be v0.3.1
	LiesTold            uint64  `json:"lies_told"`
	BaitsServed         uint64  `json:"baits_served"`
	OperatorCPUS        float64 `json:"operator_cpu_s"` // of all operator processes, during the measured slots
	BusiestOperatorCPUS float64 `json:"busiest_operator_cpu_s"`
	OperatorRSSMBMax    float64 `json:"operator_rss_mb_max"`
	HonestRSSMBMax      float64 `json:"honest_operator_rss_mb_max"` // among those never Byzantine
	BusiestRSSMB        float64 `json:"busiest_operator_rss_mb"`    // the peak of the one with the most seats
	SetupS              float64 `json:"setup_s"`
	ChainCPUS           float64 `json:"chain_cpu_s"` // during the measured slots
	UnitMS              float64 `json:"unit_ms"`     // one blst signature check: the mean over the operators' machines

	// Of the operators that were never Byzantine and answered after the last slot, each since its last start.
	RoundTimeouts          uint64 `json:"round_timeouts"`
	RoundChanges           uint64 `json:"attestation_round_changes"`
	RoundTimeoutsOperators int    `json:"round_timeouts_operators"`

	// The misses of those same operators, by the reason that they give. A duty counts once for each member that missed its part.
	OwnReasons map[string]int `json:"operators_miss_reasons,omitempty"`

	Crashes []string `json:"crashes,omitempty"`        // a sentence for each operator process that stopped by itself
	Stalls  []string `json:"machine_stalls,omitempty"` // and for each time that a machine stood still or had its clock stepped
}

// Report is the audit's account of a run.
type Report struct {
	Verdict string   `json:"verdict"` // VerdictHeld or VerdictBroken
	Reasons []string `json:"reasons"` // the first few findings of each kind

	Duties          int `json:"duties"`
	Possible        int `json:"possible"`
	Eligible        int `json:"eligible"`
	Stressed        int `json:"stressed"`
	Landed          int `json:"landed"`
	LandedPossible  int `json:"landed_possible"`
	LandedEligible  int `json:"landed_eligible"`
	LandedStressed  int `json:"landed_stressed"`
	Proposals       int `json:"proposals"`
	LandedProposals int `json:"landed_proposals"`
	WrongHeads      int `json:"wrong_heads"`   // in committees that had no excuse
	WrongTargets    int `json:"wrong_targets"` // likewise
	WrongSources    int `json:"wrong_sources"` // likewise

	// These three count the eligible attestations of the slots that have a head.
	HeadVotes      int     `json:"head_votes"`
	RightHead      int     `json:"right_head"`       // those that landed with the canonical head
	PlainRightHead float64 `json:"plain_right_head"` // the same, for plain clients on the members' nodes

	Income Income `json:"income"`

	EmptySlots      int `json:"empty_slots"`
	OrphanedSlots   int `json:"orphaned_slots"`
	OldParents      int `json:"old_parents"`      // our signed blocks that skip the canonical block before them
	UnplannedFaults int `json:"unplanned_faults"` // made by other means than the scenario

	EligibleProposals          int `json:"eligible_proposals"`
	LandedEligibleProposals    int `json:"landed_eligible_proposals"`
	LandedStressedAttestations int `json:"landed_stressed_attestations"`
	StressedRightHeads         int `json:"stressed_right_heads"` // those of them that name the canonical head

	Slashable      int `json:"slashable"`        // validators, of those with at most f Byzantine members
	SlashedOnChain int `json:"slashed_on_chain"` // validators, of all

	Latency         Latency `json:"latency_ms"` // of the eligible duties
	StressedLatency Latency `json:"stressed_latency_ms"`
	ProposalLatency Latency `json:"proposal_latency_ms"` // of the eligible proposals
	BusiestLatency  Latency `json:"busiest_latency_ms"`  // of the eligible duties in the committees of the operator with the most seats

	LatencyCurve  []Quantile `json:"latency_curve"`
	StressedCurve []Quantile `json:"stressed_latency_curve"`

	// The latency of each eligible proposal that landed, so that the few of each run can be pooled.
	ProposalWaits []int64 `json:"proposal_waits_ms"`

	StoreLooks    int `json:"store_looks"`
	StorePartials int `json:"store_partials"` // held against those looks

	Extras *ExtrasReport `json:"extras,omitempty"` // none of them counts among the duties above

	Gloas *GloasReport `json:"gloas,omitempty"`

	Izar *IzarReport `json:"izar,omitempty"`

	CPUMSPerDuty float64 `json:"cpu_ms_per_duty"`
	UnitsPerDuty float64 `json:"units_per_duty"`
	Run
}

// The verdicts.
const (
	VerdictHeld   = "held"
	VerdictBroken = "broken"
)

// Latency holds percentiles in milliseconds: nil where infinite, or where there was no duty.
type Latency struct {
	P50  *int64 `json:"p50"`
	P99  *int64 `json:"p99"`
	P999 *int64 `json:"p999"`
	Max  *int64 `json:"max"`
}

// Quantile is a point of a distribution of latencies.
type Quantile struct {
	PerMille int    `json:"per_mille"`
	MS       *int64 `json:"ms"` // nil where infinite
}
