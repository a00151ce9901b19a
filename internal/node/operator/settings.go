package operator

import (
	"errors"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Setting is a key of the configuration file. Each has a flag and an environment variable too.
type Setting struct {
	Key  string
	Form Form
	Help string
}

// Form is what a setting's value looks like.
type Form string

// The forms. The last three take several values.
const (
	Text     Form = "TEXT"
	Address  Form = "HOST:PORT"
	Duration Form = "DURATION"
	Number   Form = "NUMBER"
	URLList  Form = "URL"
	NameList Form = "NAME"
	Pairs    Form = "KEY=TEXT"
)

// Several reports whether a setting of this form takes more than one value.
func (f Form) Several() bool { return f == URLList || f == NameList || f == Pairs }

// Settings has every field of Config but password_file, whose flag and variable all commands share.
// The comment above a setting follows its help in docs/reference/settings.md.
var Settings = []Setting{
	// It is the one port to open, for TCP and UDP. `init` takes it from the address. A change needs a restart.
	{"listen", Address, "where peers and pools reach this operator"},
	// That file is read at each start and reload. Logs show only a URL's host and port, and redirects are not followed.
	// A node is healthy if it is in sync, has its execution client, and has a head at most three slots old.
	// The next node is asked too after a failure or 250 ms of silence, but an unhealthy one only if the healthy one fails.
	{"beacon", URLList, "its beacon node; give several to have fallbacks. " +
		"End a URL with #headers=/path/to/file to send that node headers"},
	// The first whose head is at most four slots old is used, with one to three requests a slot for each pool:
	// `eth_chainId`, `eth_getBlockByNumber`, `eth_getBlockByHash`, `eth_call`, `eth_getLogs`,
	// and `eth_getProof` for a block that can be a few slots old.
	{"execution", URLList, "its execution node's JSON-RPC, from which it reads each pool's log; give several to have fallbacks " +
		"(default: the beacon node's URL)"},
	// They have no password, so keep them off the internet. A request may have 16 KiB of headers and no body.
	// It has 10 s to arrive, and its answer 10 s to leave. Past 64 connections, the host with the most loses its oldest.
	{"status_listen", Address, "where the status page and the metrics are served (default: any port of 127.0.0.1)"},
	// The name in `status_listen` needs no entry. Any other name gets 403, which prevents DNS rebinding.
	{"status_hosts", NameList, "host names by which the status is reached, besides localhost and IP addresses"},
	// When all is well, `info` has the start, the stop and changes of validators, and `warn` has nothing.
	{"log_level", Text, "debug, info, warn or error (default: info)"},
	// The log goes to standard error. If nothing reads it, the operator keeps the latest 256 KiB, and marks the gap.
	{"log_format", Text, "text or json (default: text)"},
	// A change applies from the next slot.
	{"graffiti", Text, "what its validators write in their blocks, if their pool has not said"},
	// The flag and the variable add to the file's entries. A change applies from the next slot.
	{"graffiti_of", Pairs, "the same for single validators, by public key"},
	// A change needs a restart.
	{"max_clock_skew", Duration, "how far a clock may be from true time (default and most: 500ms)"},
	// SECURITY.md describes the arithmetic that `auto` uses. A change needs a restart.
	{"signing_table", Text, "off: sign with blst's own code, however many shares sign one message (default: auto)"},
	// The status warns at three quarters. A full log takes no more changes, and holds up the start check. A change needs a restart.
	{"pool_log_mib", Number, "if it serves several pools, how many MiB each pool's log may take (default: 2048)"},
	// A key takes 290 GB each way at any rate, and all of its members go at the slowest one's. A change applies at once.
	{"ceremony_mbit", Number, "the most Mbit/s, each way, for making and copying leanXMSS keys (default: all that duties leave)"},
	// It is for test chains. Gloas takes a quarter off it. A change needs a restart.
	{"deadline", Duration, "when attestations and blocks are due (default: as the chain says)"},
	// Gloas takes a quarter off it. A shorter wait yields in a slot in which another pool waits longer,
	// since a node may keep its first answer. A change applies from the next slot.
	{"attestation_wait", Duration,
		"how long to wait for the slot's block, if the pool has not said " +
			"(default: a third of the slot, or half of a set deadline)"},
}

// Override is a setting's value from outside the file.
type Override struct {
	Setting
	Source string   // the flag or variable that gave it
	Values []string // one, unless the form takes several
}

// Apply sets what the overrides name. Their values go through the file's decoder, so they mean the same in every place.
func (c *Config) Apply(overrides ...Override) error {
	for _, o := range overrides {
		setting := yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{textNode(o.Key), o.node()}}
		if err := setting.Decode(c); errors.As(err, new(*yaml.TypeError)) {
			return fmt.Errorf("%s: %q is no %s", o.Source, strings.Join(o.Values, ","), o.Form)
		} else if err != nil {
			return fmt.Errorf("%s: %w", o.Source, err)
		}
	}
	return nil
}

func (o Override) node() *yaml.Node {
	switch o.Form {
	case URLList, NameList:
		list := &yaml.Node{Kind: yaml.SequenceNode}
		for _, value := range o.Values {
			list.Content = append(list.Content, textNode(value))
		}
		return list
	case Number:
		return &yaml.Node{Kind: yaml.ScalarNode, Value: o.Values[0]}
	case Pairs:
		pairs := &yaml.Node{Kind: yaml.MappingNode}
		for _, pair := range o.Values {
			if key, value, _ := strings.Cut(pair, "="); strings.TrimSpace(pair) != "" {
				pairs.Content = append(pairs.Content, textNode(strings.TrimSpace(key)), textNode(value))
			}
		}
		return pairs
	}
	if o.Key == "graffiti" { // its spaces count
		return textNode(o.Values[0])
	}
	return textNode(strings.TrimSpace(o.Values[0]))
}

func textNode(text string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text}
}
