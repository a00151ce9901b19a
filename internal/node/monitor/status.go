// Package monitor is how a running operator is seen and spoken to from its own machine:
// an HTTP service with its health, metrics and outcomes, and the client that finds it through the operator's folder.
package monitor

import (
	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/profiles"
	"github.com/splitkey/splitkey/internal/node/startcheck"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Status is how an operator is doing.
type Status struct {
	Operator cluster.OperatorID `json:"operator"`
	sharedb.Count
	Ended int `json:"validators_ended"` // of those, how many have exited or been slashed
	// Slashed has the indices of those that are slashed, until their stake is free.
	Slashed []duty.ValidatorIndex `json:"validators_slashed,omitempty"`

	Running   bool            `json:"running"` // it knows its chain, and the engine runs
	Verdict   string          `json:"verdict"` // "ready" only with no problem and no warning
	Ready     bool            `json:"ready"`   // it has no problem; /readyz says the same
	Problems  []Concern       `json:"problems"`
	Warnings  []Concern       `json:"warnings"`
	Finality  Finality        `json:"finality"`
	Links     p2p.Stats       `json:"links"`
	Beacons   []beacon.Health `json:"beacon_nodes"`
	SetAside  string          `json:"store_set_aside,omitempty"` // the corrupt store found at this start
	Total     tracker.Tally   `json:"total"`                     // of duties, since the start
	OnChain   tracker.OnChain `json:"on_chain"`                  // since the start
	FileLimit uint64          `json:"file_limit"`

	// BlockSources counts the included blocks since the start, by the source of their payloads.
	BlockSources map[duty.PayloadSource]tracker.SourceTotal `json:"block_sources"`
	// LatestProposals has the last 32 since the start, the newest first.
	LatestProposals []tracker.Proposal `json:"latest_proposals"`

	Stamps keeper.Status `json:"stamps"` // what can prove its next start

	Reach forwarder.Status `json:"reach"` // how others reach us

	Profile profiles.Profile `json:"profile"` // our release and settings, as the peers learn them

	// ShortOfRoom names the pools whose logs have filled their room, or nearly.
	ShortOfRoom []string `json:"pools_short_of_room,omitempty"`
	// Logs says how the reading of each pool's log is doing.
	Logs []logkeeper.Health `json:"pool_logs,omitempty"`
	// Lacking counts the validators that a pool's log gives it a seat for, and of which it has no share.
	Lacking     int  `json:"validators_lacking_share"`
	NeedsBackup bool `json:"needs_backup"` // its shares or limits have changed since its last backup

	// ForgottenPools are those in which peers share seats with it, and of which it has neither a share nor the definition.
	ForgottenPools []manifest.Digest `json:"forgotten_pools,omitempty"`

	// LookUpFails says that the last request for validators' indices has failed.
	LookUpFails bool `json:"look_up_fails,omitempty"`

	// AwaitsViews has each pool in which it has no view of its start, or in which a peer has not given the same.
	AwaitsViews []startcheck.Wait `json:"awaits_views,omitempty"`

	// Ceremonies has each leanXMSS key that is being made.
	Ceremonies []keyapi.CeremonyProgress `json:"ceremonies,omitempty"`
	// Misregistered says where the chain's registrations for Izar differ from our leanXMSS keys.
	Misregistered []string `json:"izar_misregistered,omitempty"`
	// IzarKeys has what is amiss with the finished ones.
	IzarKeys []keymanager.IzarTrouble `json:"izar_keys,omitempty"`

	KeyManager keymanager.DroppedFrames `json:"key_manager"`
	Stopping   string                   `json:"stopping,omitempty"`    // what an ordinary stop waits for
	ReservedMS int64                    `json:"reserved_ms,omitempty"` // how long the reservation of our absence lasts
	LastReload *Reloaded                `json:"last_reload,omitempty"`
	engine.State

	NoChainSpec  bool     `json:"no_chain_spec,omitempty"`      // it waits for a person to confirm one
	DamagedPools []string `json:"damaged_pool_files,omitempty"` // why each does not load

	// LostDefinitions counts the pools of our shares whose definition the folder lacks.
	LostDefinitions int `json:"lost_definitions,omitempty"`
	// Unmigrated has the pools with shares that no final migration has carried.
	Unmigrated []Unmigrated `json:"unmigrated_pools,omitempty"`
}

// Unmigrated is one pool's shares from its old log that sign nothing.
type Unmigrated struct {
	Pool       string `json:"pool"`
	Validators int    `json:"validators"`
	LeftOut    bool   `json:"left_out,omitempty"` // its migration is final, and lacks them
}

// Reloaded is what came of reading the configuration file again.
type Reloaded struct {
	Refused     string   `json:"refused,omitempty"`      // why nothing was changed
	Changed     []string `json:"changed,omitempty"`      // the settings that have new values in force
	NeedRestart []string `json:"need_restart,omitempty"` // the settings whose new values wait for a restart
	Notes       []string `json:"notes,omitempty"`
}

// contact is the file that leads to the service. Whoever can read it may vouch for the disk, reserve an absence,
// and ask for a reload or a restart.
type contact struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

const (
	statusPath   = "/v1/status"
	overviewPath = "/v1/overview"
	dutiesPath   = "/v1/duties"
	canStopPath  = "/v1/can-stop"
	healthPath   = "/healthz"
	reloadPath   = "/v1/reload"
	restartPath  = "/v1/restart"
	reachPath    = "/v1/reach"
	vouchPath    = "/v1/vouch"
)
