package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

const (
	chainID      = 1337
	genesisDelay = 75 * time.Second // for the nodes to start, and the keys to be imported

	clientName = "client" // of the folder and the log of Prysm's client

	ourFeeRecipient   = "0x1111111111111111111111111111111111111111"
	otherFeeRecipient = "0x2222222222222222222222222222222222222222"

	// The home node's key on the network is the number 1, so that its name there is known.
	homePeerKey = "0000000000000000000000000000000000000000000000000000000000000001"
	homePeerID  = "16Uiu2HAm3cuhhRL2msUuLF62KRSfneFDx94RsuouyW25Ho42cFMq"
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
DEPOSIT_CONTRACT_ADDRESS: 0x4242424242424242424242424242424242424242
`

// chainConfigFor returns the configuration of a run's chain. prysmctl gives geth the time of its fork from that.
func chainConfigFor(o Options) []byte {
	config := fmt.Appendf(nil, chainConfig, o.Slot/time.Second, chainID)
	gloas := uint64(math.MaxUint64) // or else the chain would have mainnet's epoch
	if o.GloasEpoch > 0 {
		gloas = uint64(o.GloasEpoch)
	}
	return fmt.Appendf(config, "GLOAS_FORK_EPOCH: %d\n", gloas)
}

// gethConfig keeps geth off the network, which no flag does.
const gethConfig = "[Node.P2P]\nListenAddr = \"\"\nNoDiscovery = true\nMaxPeers = 0\n"

// A network is the private chain, with Prysm's client running all validators but ours and the absentees.
type network struct {
	site    *site
	genesis time.Time
	slot    time.Duration
	client  *service

	home    node // the operators' node, and the only peer of the other two
	judge   node // the node of Prysm's client, with the slasher
	witness node // hears no single attestations, so aggregates are news to it; the judge drops them unchecked
}

// A node is a beacon node and its geth.
type node struct{ api, grpc, metrics, gossip, execution port }

// hearAll is the flag that has a node take every attestation from its peers.
const hearAll = "--subscribe-all-subnets"

// homeAddress names the home node as a peer that answers at a host and port.
func homeAddress(host string, gossip port) string {
	return fmt.Sprintf("/ip4/%s/tcp/%s/p2p/%s", host, gossip, homePeerID)
}

// startHome makes a chain of so many validators, and starts its first node.
func startHome(ctx context.Context, s *site, o Options, validators int) (n *network, err error) {
	n = &network{site: s, genesis: time.Now().Add(genesisDelay).Truncate(time.Second), slot: o.Slot}
	if err := n.writeGenesis(ctx, chainConfigFor(o), validators); err != nil {
		return nil, err
	}
	n.home, err = n.startNode(ctx, "home", hearAll, "--p2p-priv-key=home.key")
	return n, err
}

func startNetwork(ctx context.Context, s *site, o Options) (*network, error) {
	n, err := startHome(ctx, s, o, validators)
	if err != nil {
		return nil, err
	}
	callHome := "--peer=" + homeAddress(loopback, n.home.gossip)
	n.judge, err = n.startNode(ctx, "judge", hearAll, callHome, "--slasher", "--slasher-datadir=judge/slasher")
	if err != nil {
		return nil, err
	}
	if n.witness, err = n.startNode(ctx, "witness", callHome); err != nil {
		return nil, err
	}
	if n.client, err = n.startClient(ctx, clientName, n.judge, ourValidators, validators-absentees, otherFeeRecipient); err != nil {
		return nil, err
	}
	s.say("Three nodes of Prysm and geth are up; their logs are in %s", s.path("logs"))
	return n, nil
}

// writeGenesis runs prysmctl twice: for geth's genesis, and for the beacon chain's once our accounts are in that.
func (n *network) writeGenesis(ctx context.Context, config []byte, validators int) error {
	s := n.site
	err := errors.Join(s.write("config.yml", config),
		s.write("geth.toml", []byte(gethConfig)), s.write("jwt.hex", []byte(strings.Repeat("5a", 32))), s.write("home.key", []byte(homePeerKey)))
	if err != nil {
		return err
	}
	generate := []string{"testnet", "generate-genesis", "--fork=fulu", "--num-validators=" + strconv.Itoa(validators),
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
	genesis["baseFeePerGas"] = "0x3b9aca00"
	if err := s.writeJSON("genesis.json", genesis); err != nil {
		return err
	}
	return s.run(ctx, "genesis", "prysmctl", append(generate, "--geth-genesis-json-in=genesis.json")...)
}

var prysmFlags = []string{"--accept-terms-of-use", "--chain-config-file=config.yml", "--disable-log-colors", "--disable-ephemeral-log-file"}

func (n *network) startNode(ctx context.Context, name string, flags ...string) (node, error) {
	s, id := n.site, strconv.Itoa(chainID)
	at := node{api: s.nextPort(), grpc: s.nextPort(), metrics: s.nextPort(), gossip: s.nextPort(), execution: s.nextPort()}
	engine, data := s.nextPort(), "--datadir="+name
	if err := s.run(ctx, name+"-geth", "geth", "init", data, "genesis.json"); err != nil {
		return at, err
	}
	_, err := s.start(name+"-geth", "geth", "--config=geth.toml", data, "--networkid="+id, "--nodiscover", "--nat=none", "--ipcdisable",
		"--syncmode=full", "--cache=128", "--http", "--http.port="+string(at.execution), "--authrpc.port="+string(engine), "--authrpc.jwtsecret=jwt.hex")
	if err != nil {
		return at, err
	}
	if err := await(ctx, n.genesis, name+"'s geth", func() error { return at.call(ctx, new(string), "eth_chainId") }); err != nil {
		return at, err
	}
	flags = append(flags, data, "--genesis-state=genesis.ssz", "--chain-id="+id, "--contract-deployment-block=0",
		"--execution-endpoint="+engine.url(), "--jwt-secret=jwt.hex", "--suggested-fee-recipient="+otherFeeRecipient,
		"--http-port="+string(at.api), "--rpc-port="+string(at.grpc), "--monitoring-port="+string(at.metrics),
		"--no-discovery", "--bootstrap-node=", "--disable-quic", "--p2p-local-ip="+loopback, "--p2p-tcp-port="+string(at.gossip),
		"--min-sync-peers=0", "--minimum-peers-per-subnet=0", "--supernode")
	if _, err := s.start(name+"-beacon", "beacon-chain", append(flags, prysmFlags...)...); err != nil {
		return at, err
	}
	return at, await(ctx, n.genesis, name+"'s beacon node", func() error { return at.get(ctx, "/eth/v1/beacon/genesis", new(any)) })
}

// startClient has Prysm's validator client run the validators from first up to end.
func (n *network) startClient(ctx context.Context, name string, at node, first, end index, feeRecipient string) (*service, error) {
	return n.site.startValidator(ctx, name, first, end,
		"--beacon-rpc-provider="+at.grpc.address(), "--suggested-fee-recipient="+feeRecipient, "--verbosity=warn")
}

// reach waits for the middle of a slot.
func (n *network) reach(ctx context.Context, slot duty.Slot) error {
	return machine.SleepUntil(ctx, n.genesis.Add(time.Duration(slot)*n.slot+n.slot/2))
}
