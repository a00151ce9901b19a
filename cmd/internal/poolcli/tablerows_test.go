package poolcli

import (
	"fmt"
	"math/big"
	"net/http"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// row is one command line. The rows run in their order on one pool, so each finds what the earlier ones have left.
// Words in capitals stand for what table.expand puts in their place.
type row struct {
	line   string
	pays   int      // how many transactions it sends
	others int      // how many of those are no records of the log
	code   cli.Code // with which it fails beside healthy nodes, if it does
	want   []string // PATH=VALUE, in its document
	once   bool     // each run orders anew, so it is neither interrupted, nor repeated once it has sent
	then   func(*table)

	lastFlags string // these overrule the table's
	page      string // for a command that serves until it is stopped: the URL of its document
}

var rows = []row{
	{line: "status", want: []string{"validators.#=2", "log.height=2"}, then: func(t *table) { t.RunTo(slotsWithDuties) }},
	{line: "version"},
	{line: "serve --listen PORT --token-file TMP/token", page: "http://any:TOKEN@PORT/v1/pool", want: []string{"signing.unknown=0", "status.active=2", "log.final_height=2"}},
	{line: "deploy", want: []string{"deployed=0"}},
	{line: "payer", want: []string{"account=PAYER"}},
	{line: "status --load", want: []string{"validators=2"}},
	{line: "scorecard"},
	{line: "waves", want: []string{"waves.#=4", "colours.too_few_operators=true"}},
	{line: "settings list", want: []string{"validators.#=2"}},
	{line: "report --from 0 --to 0", code: cli.Gaps},
	{line: "plan --validators 1 --batch one --committee OP1,OP2,OP3,OP4", want: []string{"validators.#=1"}},
	{line: "discard"},
	{line: "plan --validators 1 --batch two --committee OP1,OP2,OP3,OP4", want: []string{"validators.#=1"}},
	{line: "create --batch two GUARDIAN", pays: 2, want: []string{"validators.#=1"}, then: (*table).depositNewest},
	{line: "log", want: []string{"records=4", "entries.3.final=true"}},
	{line: "import TMP/keystore.json --keystore-password-file TMP/keystore.password --no-history --committee OP1,OP2,OP3,OP4 GUARDIAN", pays: 3, others: 1},
	{line: "policy --graffiti all GUARDIAN", pays: 1},
	{line: "policy KEY1 --graffiti own GUARDIAN", pays: 1},
	{line: "settings apply TMP/settings.csv --yes GUARDIAN", pays: 1, want: []string{"applied=true"}},
	{line: "stop TMP/keystore.json --keystore-password-file TMP/keystore.password --export TMP/history.json --yes GUARDIAN", pays: 3, others: 1},
	{line: "labels OP1 region=north GUARDIAN", pays: 1},
	{line: "add RECORD GUARDIAN", want: []string{"operators.#=5"}},
	{line: "refresh KEY1 --up-to-record 2 GUARDIAN", pays: 2},
	{line: "rebalance --dry-run"},
	{line: "move KEY2 --to OP1,OP2,OP3,OP5 GUARDIAN", pays: 2},
	{line: "replace OP4 GUARDIAN", pays: 3},
	{line: "resize --all --size 4 GUARDIAN", want: []string{"done=0"}},
	{line: "resume GUARDIAN", want: []string{"done=0"}},
	{line: "auto-replace --spares OP5 GUARDIAN", pays: 1},
	{line: "bar OP1 GUARDIAN", pays: 1, want: []string{"operators.0.barred=true"}},
	{line: "delegate --validators 5 GUARDIAN", pays: 1},
	{line: "delegations", want: []string{"delegations.#=1"}},
	{line: "revoke --all GUARDIAN", pays: 1},
	{line: "upgrade GUARDIAN"},
	{line: "delay 720h GUARDIAN", pays: 1},
	{line: "withdrawal-address ADDRESS GUARDIAN", pays: 1, want: []string{"waiting.#=1"}},
	{line: "guardian-key --guardian TMP/second.vault --guardian-password-file PASSWORD"},
	{line: "guardian --keys OTHERKEY --threshold 1 GUARDIAN", pays: 1, want: []string{"waiting.#=2"}},
	{line: "cancel --all GUARDIAN", pays: 1},
	{line: "bar OP1 --lift --draft TMP/draft.json", code: cli.Unsigned},
	{line: "sign TMP/draft.json --yes GUARDIAN"},
	{line: "apply TMP/draft.json", pays: 1},
	{line: "hot-key --replace HOTKEY GUARDIAN", pays: 1},
	{line: "vouch --yes GUARDIAN", pays: 1, once: true},
	{line: "free --all --one-node GUARDIAN"},
	{line: "top-up NEWKEY --amount 1 GUARDIAN", pays: 1, want: []string{"deposits.#=1"}},
	{line: "migrate GUARDIAN", code: cli.Failed},
	{line: "izar plan", code: cli.Failed, want: []string{"targets.#=1", "unplaced.#=2"}},
	{line: "izar check", code: cli.Unhealthy, want: []string{"validators.#=3"}},
	{line: "izar abandon --all"},
	{line: "izar create STRANGER --accept-unaudited GUARDIAN", code: cli.Failed},
	{line: "izar register --accept-unaudited", code: cli.Failed},
	{line: "request compound NEWKEY"},
	{line: "request consolidate KEY2 --into NEWKEY", code: cli.Failed},
	{line: "request withdraw NEWKEY --amount 1", code: cli.Failed},
	{line: "request exit NEWKEY"},
	{line: "exit KEY1 --save TMP/exits.json GUARDIAN", want: []string{"exits.0.state=saved"}},
	{line: "broadcast TMP/exits.json --yes", want: []string{"exits.#=1"}},
	{line: "invite --address PORT --for 1m", code: cli.Failed},
	{
		line: "init DIR1/record.json DIR2/record.json DIR3/record.json RECORD --name second --withdrawal-address ADDRESS " +
			"--fee-recipient ADDRESS --guardian-key OTHERKEY --guardian-threshold 1 --chain-spec SPEC",
		lastFlags: "--dir TMP/second", want: []string{"name=second"},
	},
	{line: "plan --validators 1 --committee OP1,OP2,OP3,OP5", want: []string{"validators.#=1"}},
	{line: "setup --address PORT --validators 1 GUARDIAN", pays: 2},
	{line: "payer --send-to ADDRESS --yes", pays: 1, others: 1},
}

// trouble is a fault that lasts while a row's command runs.
type trouble struct {
	name   string
	source string // a pattern by which a command names it
	begin  func(*table) (end func())
}

func ofNode(name string, fault ledger.Fault) trouble {
	return trouble{name, "execution node|no block has taken", func(t *table) func() { return t.setFault(fault) }}
}

// healthy is the trouble of the undisturbed run, in which no failure is excused.
var healthy = trouble{"healthy", `\A\z`, func(*table) func() { return func() {} }}

var troubles = []trouble{
	healthy,
	ofNode("down", ledger.Fault{Down: true}),
	ofNode("hangs", ledger.Fault{Hangs: true}),
	ofNode("full pool", ledger.Fault{PoolIsFull: true}),
	ofNode("swallows", ledger.Fault{Swallows: true}),
	ofNode("no final block", ledger.Fault{NoFinal: true}),
	ofNode("behind", ledger.Fault{Lag: 5 * slotsPerEpoch}),
	harmless(ofNode("lost answers", ledger.Fault{LosesAnswers: true})),
	harmless(ofNode("already known", ledger.Fault{SaysKnown: ledger.KnownWords["nethermind"]})),
	harmless(ofNode("lagging back end", ledger.Fault{BackEndLag: 2})),
	harmless(ofNode("counts late", ledger.Fault{CountsLate: true})),
	interruptedLater(1, ofNode("sound", ledger.Fault{})),
	interruptedLater(1, ofNode("counts late", ledger.Fault{CountsLate: true})),
	interruptedLater(2, ofNode("counts late", ledger.Fault{CountsLate: true})),
	besideFallback(ofNode("hangs", ledger.Fault{Hangs: true})),
	besideFallback(ofNode("behind", ledger.Fault{Lag: 5 * slotsPerEpoch})),
	besideFallback(ofNode("full pool and no final block", ledger.Fault{PoolIsFull: true, NoFinal: true})),
	{"no finality", "does not finalise", func(t *table) func() {
		t.Ledger.StallFinality(true)
		return func() { t.Ledger.StallFinality(false) }
	}},
	{"empty payer", "send it the difference|no more than a transfer costs", func(t *table) func() {
		t.Ledger.SetFunds(t.payer, new(big.Int).Sub(funds, t.balance()))
		return func() { t.Ledger.SetFunds(t.payer, funds) }
	}},
	{"beacon node down", "beacon node", func(t *table) func() {
		return t.Pool.Node.Use(virtual.On("/eth/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(w, "down", http.StatusServiceUnavailable)
		}))
	}},
	{"store down", "the store", func(t *table) func() { return t.addFlags("--store", "postgres:///pool?host="+t.tmp) }},
}

// harmless is for a trouble beside which every command must still succeed.
func harmless(t trouble) trouble { return trouble{t.name, healthy.source, t.begin} }

func besideFallback(first trouble) trouble {
	return harmless(trouble{name: first.name + ", beside a fallback", begin: func(t *table) func() {
		heal, dropFlags := first.begin(t), t.addFlags("--execution", t.Pool.Node.URL)
		return func() { heal(); dropFlags() }
	}})
}

// interruptedLater lets some of each command's transactions pass before its interrupt.
func interruptedLater(spared int32, other trouble) trouble {
	return harmless(trouble{name: fmt.Sprintf("%s, at transaction %d", other.name, spared+1), begin: func(t *table) func() {
		t.spared = spared
		return other.begin(t)
	}})
}

// withKills returns the same troubles, with a SIGKILL for each interrupt.
func withKills(gentle []trouble) (harsh []trouble) {
	for _, other := range gentle {
		harsh = append(harsh, trouble{other.name + ", killed", other.source, func(t *table) func() {
			t.kills = true
			return other.begin(t)
		}})
	}
	return harsh
}
