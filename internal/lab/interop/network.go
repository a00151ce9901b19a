package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

const (
	chainID      = 1337
	genesisDelay = 2 * time.Minute // for the nodes to start twice, and the keys to be imported

	homeName   = "home"
	clientName = "client" // of the folder and the log of Prysm's client

	ourFeeRecipient   = "0x1111111111111111111111111111111111111111"
	otherFeeRecipient = "0x2222222222222222222222222222222222222222"

	// The home node's key on the network is the number 1, so that its name there is known.
	homePeerKey = "0000000000000000000000000000000000000000000000000000000000000001"
	homePeerID  = "16Uiu2HAm3cuhhRL2msUuLF62KRSfneFDx94RsuouyW25Ho42cFMq"
	homeEnode   = "enode://79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798" +
		"483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8"
)

// chainConfig is mainnet's but for the forks, the slot, and that a new validator may exit at once.
const chainConfig = `CONFIG_NAME: interop
PRESET_BASE: mainnet
GENESIS_FORK_VERSION: 0x20000089
ALTAIR_FORK_EPOCH: 0
ALTAIR_FORK_VERSION: 0x20000090
BELLATRIX_FORK_EPOCH: 0
BELLATRIX_FORK_VERSION: 0x20000091
CAPELLA_FORK_EPOCH: 0
CAPELLA_FORK_VERSION: 0x20000092
DENEB_FORK_EPOCH: 0
DENEB_FORK_VERSION: 0x20000093
ELECTRA_FORK_EPOCH: 0
ELECTRA_FORK_VERSION: 0x20000094
FULU_FORK_EPOCH: 0
FULU_FORK_VERSION: 0x20000095
GLOAS_FORK_VERSION: 0x20000096
TERMINAL_TOTAL_DIFFICULTY: 0
SECONDS_PER_SLOT: %[1]d
SLOT_DURATION_MS: %[1]d000
SHARD_COMMITTEE_PERIOD: 0
BLOB_SCHEDULE: []
DEPOSIT_CHAIN_ID: %[2]d
DEPOSIT_NETWORK_ID: %[2]d
DEPOSIT_CONTRACT_ADDRESS: ` + depositContract + "\n"

// chainConfigFor returns the configuration of a run's chain. prysmctl gives geth the time of its fork from that.
func chainConfigFor(o Options) []byte {
	config := fmt.Appendf(nil, chainConfig, o.Slot/time.Second, chainID)
	gloas := uint64(math.MaxUint64) // or else the chain would have mainnet's epoch
	if o.GloasEpoch > 0 {
		gloas = uint64(o.GloasEpoch)
	}
	return fmt.Appendf(config, "GLOAS_FORK_EPOCH: %d\n", gloas)
}

// gethConfig keeps a node's geth off the network, which no flag does. If the geths are linked, each calls the home
// node's on loopback, so that the pool's transactions reach every proposer.
func (n *network) gethConfig(name string) []byte {
	const config = "[Node.P2P]\nNoDiscovery = true\nListenAddr = %q\nMaxPeers = %d\nStaticNodes = [%s]\n"
	switch {
	case n.gethLink == "":
		return fmt.Appendf(nil, config, "", 0, "")
	case name == homeName:
		return fmt.Appendf(nil, config, n.gethLink.address(), 10, "")
	}
	return fmt.Appendf(nil, config, "", 10, strconv.Quote(homeEnode+"@"+n.gethLink.address()))
}

// A network is the private chain, with Prysm's client running all validators but ours and the absentees.
type network struct {
	site    *site
	genesis time.Time
	slot    time.Duration
	client  *service

	config     []byte
	validators int
	gethLink   port // where the home node's geth takes peers, if it does
	nodes      []*runningNode

	home    node // the operators' node, and the only peer of the other two
	judge   node // the node of Prysm's client, with the slasher
	checker node // hears no single attestations, so aggregates are news to it; the judge drops them unchecked
}

// A node is a beacon node and its geth.
type node struct{ api, grpc, metrics, gossip, execution port }

// flags returns the flags that name the node to splitkey.
func (n node) flags() []string { return []string{"--beacon=" + n.api.url(), n.executionFlag()} }

func (n node) executionFlag() string { return "--execution=" + n.execution.url() }

// A runningNode is a node with its programs, and what it takes to start them again.
type runningNode struct {
	node
	name         string
	engine       port
	prysmFlags   []string
	geth, beacon *service
}

// hearAll is the flag that has a node take every attestation from its peers.
const hearAll = "--subscribe-all-subnets"

// homeAddress names the home node as a peer that answers at a host and port.
func homeAddress(host string, gossip port) string {
	return fmt.Sprintf("/ip4/%s/tcp/%s/p2p/%s", host, gossip, homePeerID)
}

// startHome makes a chain of so many validators, and starts its first node.
func startHome(ctx context.Context, s *site, o Options, validators int) (n *network, err error) {
	n = &network{site: s, slot: o.Slot, config: chainConfigFor(o), validators: validators}
	delay := genesisDelay
	if o.Life {
		n.gethLink, delay = s.nextPort(), genesisDelay/3
	}
	n.genesis = time.Now().Add(delay).Truncate(time.Second)
	if err := n.writeGenesis(ctx, nil); err != nil {
		return nil, err
	}
	n.home, err = n.startNode(ctx, homeName, hearAll, "--p2p-priv-key=home.key")
	return n, err
}

func (n *network) callHome() string { return "--peer=" + homeAddress(loopback, n.home.gossip) }

func (n *network) startJudge(ctx context.Context) (err error) {
	n.judge, err = n.startNode(ctx, "judge", hearAll, n.callHome(), "--slasher", "--slasher-datadir=judge/slasher")
	return err
}

func startNetwork(ctx context.Context, s *site, o Options) (*network, error) {
	n, err := startHome(ctx, s, o, validators)
	if err != nil {
		return nil, err
	}
	if err := n.startJudge(ctx); err != nil {
		return nil, err
	}
	if n.checker, err = n.startNode(ctx, "checker", n.callHome()); err != nil {
		return nil, err
	}
	s.say("Three nodes of Prysm and geth are up; their logs are in %s", s.path("logs"))
	return n, nil
}

// writeGenesis runs prysmctl twice: for geth's genesis, and for the beacon chain's once our accounts are in that.
func (n *network) writeGenesis(ctx context.Context, further map[string]any) error {
	s := n.site
	err := errors.Join(s.write("config.yml", n.config),
		s.write("jwt.hex", []byte(strings.Repeat("5a", 32))), s.write("home.key", []byte(homePeerKey)))
	if err != nil {
		return err
	}
	generate := []string{"testnet", "generate-genesis", "--fork=fulu", "--num-validators=" + strconv.Itoa(n.validators),
		"--genesis-time=" + strconv.FormatInt(n.genesis.Unix(), 10), "--chain-config-file=config.yml",
		"--output-ssz=genesis.ssz", "--geth-genesis-json-out=genesis.json"}
	if err := s.run(ctx, "genesis", "prysmctl", generate...); err != nil {
		return err
	}
	text, err := os.ReadFile(s.path("genesis.json"))
	if err != nil {
		return err
	}
	var genesis map[string]any
	if err := json.Unmarshal(text, &genesis); err != nil {
		return fmt.Errorf("prysmctl's genesis.json: %w", err)
	}
	accounts, ok := genesis["alloc"].(map[string]any)
	if !ok {
		return errors.New("prysmctl's genesis.json has no accounts")
	}
	for _, a := range []account{payer, blobPayer} {
		accounts[a.address] = map[string]string{"balance": "0xffffffffffffffffffff"}
	}
	accounts[anchor.Factory.String()] = map[string]string{"balance": "0x0", "code": factoryCode}
	for _, queue := range requestQueues {
		accounts[queue] = map[string]string{"balance": "0x0", "code": "0x00"}
	}
	maps.Copy(accounts, further)
	genesis["baseFeePerGas"] = "0x3b9aca00"
	if err := s.writeJSON("genesis.json", genesis); err != nil {
		return err
	}
	if err := s.run(ctx, "genesis", "prysmctl", append(generate, "--geth-genesis-json-in=genesis.json")...); err != nil {
		return err
	}
	return s.openDepositQueue()
}

var prysmFlags = []string{"--accept-terms-of-use", "--chain-config-file=config.yml", "--disable-log-colors", "--disable-ephemeral-log-file"}

func (n *network) startNode(ctx context.Context, name string, flags ...string) (node, error) {
	s := n.site
	at := node{api: s.nextPort(), grpc: s.nextPort(), metrics: s.nextPort(), gossip: s.nextPort(), execution: s.nextPort()}
	running := &runningNode{node: at, name: name, engine: s.nextPort(), prysmFlags: flags}
	n.nodes = append(n.nodes, running)
	return at, n.launchNode(ctx, running)
}

func (n *network) launchNode(ctx context.Context, at *runningNode) (err error) {
	s, id, name := n.site, strconv.Itoa(chainID), at.name
	data, config := "--datadir="+name, name+"-geth.toml"
	if err := errors.Join(s.write(config, n.gethConfig(name)), s.run(ctx, name+"-geth", "geth", "init", data, "genesis.json")); err != nil {
		return err
	}
	flags := []string{"--config=" + config, data, "--networkid=" + id, "--nodiscover", "--nat=none", "--ipcdisable", "--syncmode=full",
		"--cache=128", "--http", "--http.port=" + string(at.execution), "--authrpc.port=" + string(at.engine), "--authrpc.jwtsecret=jwt.hex"}
	if name == homeName {
		flags = append(flags, "--nodekey=home.key")
	}
	if at.geth, err = s.start(name+"-geth", "geth", flags...); err != nil {
		return err
	}
	if err := await(ctx, n.genesis, name+"'s geth", func() error { return at.call(ctx, new(string), "eth_chainId") }); err != nil {
		return err
	}
	flags = []string{data, "--genesis-state=genesis.ssz", "--chain-id=" + id, "--contract-deployment-block=0",
		"--execution-endpoint=" + at.engine.url(), "--jwt-secret=jwt.hex", "--suggested-fee-recipient=" + otherFeeRecipient,
		"--http-port=" + string(at.api), "--rpc-port=" + string(at.grpc), "--monitoring-port=" + string(at.metrics),
		"--no-discovery", "--bootstrap-node=", "--disable-quic", "--p2p-local-ip=" + loopback, "--p2p-tcp-port=" + string(at.gossip),
		"--min-sync-peers=0", "--minimum-peers-per-subnet=0", "--supernode"}
	if at.beacon, err = s.start(name+"-beacon", "beacon-chain", slices.Concat(at.prysmFlags, flags, prysmFlags)...); err != nil {
		return err
	}
	return await(ctx, n.genesis, name+"'s beacon node", func() error { return at.get(ctx, "/eth/v1/beacon/genesis", new(any)) })
}

// startClient has Prysm's validator client run the validators from first up to end.
func (n *network) startClient(ctx context.Context, name string, at node, first, end index, feeRecipient string) (*service, error) {
	return n.site.startValidator(ctx, name, first, end,
		"--beacon-rpc-provider="+at.grpc.address(), "--suggested-fee-recipient="+feeRecipient, "--verbosity=warn")
}

// now returns the present slot, which is 0 before genesis.
func (n *network) now() duty.Slot { return duty.Slot(max(time.Since(n.genesis), 0) / n.slot) }

func (n *network) epoch() duty.Epoch { return duty.Epoch(n.now() / slotsPerEpoch) }

func firstSlot(epoch duty.Epoch) duty.Slot { return duty.Slot(epoch) * slotsPerEpoch }

// reportStalls says when this machine stalls, until ctx ends.
func (n *network) reportStalls(ctx context.Context) {
	machine.WatchForStalls(ctx, func(what string, _, _ time.Time) { n.site.say("This machine %s, which may cost duties", what) })
}

// reach waits for the middle of a slot.
func (n *network) reach(ctx context.Context, slot duty.Slot) error {
	return machine.SleepUntil(ctx, n.genesis.Add(time.Duration(slot)*n.slot+n.slot/2))
}
