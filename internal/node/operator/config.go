package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/logbuffer"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// What an operator's folder holds, besides its share database.
const (
	ConfigFile = "config.yaml"
	RecordFile = "record.json"
	TokensFile = "peers.tokens"
	PoolsDir   = "pools"  // the definitions of the pools that it serves
	RelaysDir  = "relays" // the records of operators through which a pool can first reach it
	DataDir    = "data"   // the slashing store
	RunDir     = "run"    // what means nothing once the process has ended
	StatusFile = RunDir + "/status.json"
)

// Config is the configuration file. A zero field takes its default. A new field needs a line in Settings.
type Config struct {
	Listen          string        `yaml:"listen"`
	Beacon          URLs          `yaml:"beacon"`
	Execution       URLs          `yaml:"execution,omitempty"`
	PasswordFile    string        `yaml:"password_file,omitempty"` // from the folder, unless it is absolute
	StatusListen    string        `yaml:"status_listen,omitempty"`
	StatusHosts     typed.Words   `yaml:"status_hosts,omitempty"`
	Deadline        time.Duration `yaml:"deadline,omitempty"`
	AttestationWait time.Duration `yaml:"attestation_wait,omitempty"`
	MaxClockSkew    time.Duration `yaml:"max_clock_skew,omitempty"`
	SigningTable    string        `yaml:"signing_table,omitempty"`
	PoolLogMiB      MiB           `yaml:"pool_log_mib,omitempty"`
	CeremonyMbit    Mbit          `yaml:"ceremony_mbit,omitempty"`
	LogLevel        slog.Level    `yaml:"log_level,omitempty"`
	LogFormat       string        `yaml:"log_format,omitempty"`

	duty.Preferences `yaml:",inline"`
}

// URLs is a list, or a single URL.
type URLs = typed.URLs

// MiB is a size that a person has typed. YAML by itself reads 010 as eight.
type MiB uint32

// UnmarshalYAML implements yaml.Unmarshaler.
func (m *MiB) UnmarshalYAML(node *yaml.Node) error {
	const most = 1 << 20
	size, err := typed.Number(node.Value, most)
	if err != nil {
		return fmt.Errorf("%q is no number of MiB: %w", node.Value, err)
	}
	*m = MiB(size)
	return nil
}

// Mbit is a rate that a person has typed, in Mbit/s. Zero stands for no limit.
type Mbit uint32

// UnmarshalYAML implements yaml.Unmarshaler.
func (m *Mbit) UnmarshalYAML(node *yaml.Node) error {
	const least, most = 2, 1_000_000 // under that, a meeting ends before its first batch does
	rate, err := typed.Number(node.Value, most)
	if err != nil || rate != 0 && rate < least {
		return fmt.Errorf("%q is no whole number of Mbit/s from %d to %d; give 0 for no limit", node.Value, least, most)
	}
	*m = Mbit(rate)
	return nil
}

// pace is what links and first requests are timed by, since they begin before the chain is known.
func (c Config) pace() time.Duration { return cmp.Or(c.Deadline, 4*time.Second) }

// linkTimeout is the time scale of the links and the forwarders.
func (c Config) linkTimeout() time.Duration { return c.pace() / 2 }

// SetDeadlines gives a chain the configured deadline, if there is one, in place of its specification's.
func (c Config) SetDeadlines(chain *duty.Chain) error {
	if c.Deadline != 0 {
		chain.Deadline, chain.ProposalDeadline = c.Deadline, 0
	}
	if chain.Deadline > chain.SlotLength {
		return fmt.Errorf("deadline is %v, but this chain's slots last only %v; lower it in %s",
			c.Deadline, chain.SlotLength, ConfigFile)
	}
	return c.checkAttestationWait(chain)
}

func (c Config) checkAttestationWait(chain *duty.Chain) error {
	if c.AttestationWait >= chain.Deadline {
		return fmt.Errorf("attestation_wait is %v, but this chain's attestations are due after %v; lower it in %s",
			c.AttestationWait, chain.Deadline, ConfigFile)
	}
	return nil
}

// LoadConfig reads a configuration file, applies the overrides, and checks the result.
func LoadConfig(path string, overrides ...Override) (Config, error) {
	c, err := ParseConfig(path)
	if err != nil {
		return c, err
	}
	if err := c.Apply(overrides...); err != nil {
		return c, err
	}
	if c, err = c.Complete(); err != nil {
		sources := []string{path}
		for _, o := range overrides {
			sources = append(sources, o.Source)
		}
		return c, fmt.Errorf("%s: %w", strings.Join(sources, ", "), err)
	}
	return c, nil
}

// ParseConfig reads the file alone, which need not have the settings that flags give.
func ParseConfig(path string) (c Config, _ error) {
	data, err := typed.ReadFile(path)
	if err != nil {
		return c, fmt.Errorf("%w; --dir must name an operator's folder", err)
	}
	if err := typed.YAML(data, &c); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Complete fills in the defaults, and checks the result.
func (c Config) Complete() (Config, error) {
	c.StatusListen = cmp.Or(c.StatusListen, "127.0.0.1:0")
	c.AttestationWait = cmp.Or(c.AttestationWait, (&duty.Chain{Deadline: c.Deadline}).Span(duty.BlockWait))
	c.MaxClockSkew = cmp.Or(c.MaxClockSkew, recovery.LargestSkew)
	return c, c.check()
}

func (c Config) check() error {
	if err := cmp.Or(typed.CheckPort(c.Listen), typed.CheckPort(c.StatusListen)); err != nil {
		return fmt.Errorf("listen or status_listen: %w", err)
	}
	switch {
	case c.Listen == "":
		return errors.New("set listen to the host:port on which peers reach this operator")
	case c.pace() < 100*time.Millisecond:
		return fmt.Errorf("deadline is %v; make it 100ms or more, such as 4s", c.Deadline)
	case c.AttestationWait < 0 || c.Deadline != 0 && c.AttestationWait >= c.Deadline:
		return fmt.Errorf("attestation_wait is %v; it must lie between 0 and the deadline", c.AttestationWait)
	case c.MaxClockSkew < 10*time.Millisecond || c.MaxClockSkew > recovery.LargestSkew:
		return fmt.Errorf("max_clock_skew is %v; make it from 10ms to %v, or leave it out",
			c.MaxClockSkew, recovery.LargestSkew)
	case slices.ContainsFunc(c.StatusHosts, func(name string) bool { return strings.ContainsAny(name, "/* ") }):
		return fmt.Errorf("status_hosts is %q; give whole host names, such as splitkey.example.org", c.StatusHosts)
	case !slices.Contains([]string{"", "auto", "off"}, c.SigningTable):
		return fmt.Errorf("signing_table is %q; make it auto or off", c.SigningTable)
	case c.LogFormat != "" && c.LogFormat != "text" && c.LogFormat != "json":
		return fmt.Errorf("log_format is %q; make it text or json", c.LogFormat)
	}
	return nil
}

// OpenLog returns the log that the configuration asks for. The caller closes it.
func (c Config) OpenLog(out io.Writer) *logbuffer.Log {
	return logbuffer.New(out, func(w io.Writer) slog.Handler { return c.logHandler(w, nil) })
}

func (c Config) logHandler(w io.Writer, replace func([]string, slog.Attr) slog.Attr) slog.Handler {
	options := &slog.HandlerOptions{Level: c.LogLevel, ReplaceAttr: replace}
	if c.LogFormat == "json" {
		return slog.NewJSONHandler(w, options)
	}
	return slog.NewTextHandler(w, options)
}

// IsSavedIn reports whether a file holds just what Save would write.
func (c Config) IsSavedIn(path string) bool {
	data, errEncoding := yaml.Marshal(c)
	saved, errReading := os.ReadFile(path)
	return errEncoding == nil && errReading == nil && bytes.Equal(data, saved)
}

// Save writes the configuration file, so that a power cut leaves the old one or the new.
func (c Config) Save(path string) error {
	data, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	return disk.Save(path, data)
}
