package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
	"golang.org/x/crypto/sha3"

	"github.com/splitkey/splitkey/internal/beacon"
	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/disk"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/operator"
	"github.com/splitkey/splitkey/internal/pool"
)

// poolConfigFile saves naming the beacon node in every command.
const poolConfigFile = "pool.yaml"

type poolConfig struct {
	Beacon operator.URLs `yaml:"beacon"`
}

// poolOptions are the flags that the pool's commands share.
type poolOptions struct {
	*options
	beacons              []string
	patience             time.Duration
	without              []string
	guardian             string
	guardianPasswordFile string
}

func poolCommand(common *options) *cobra.Command {
	o := &poolOptions{options: common}
	cmd := group("pool", "For a pool or a staker: create, import, move and exit validators",
		poolInitCommand(o), addCommand(o), planCommand(o), createCommand(o), discardCommand(o), importCommand(o), poolStatusCommand(o),
		scorecardCommand(o), replaceCommand(o), resizeCommand(o), refreshCommand(o), exitCommand(o), broadcastCommand(o))
	cmd.PersistentFlags().StringArrayVar(&o.beacons, "beacon", nil, "a beacon node's `URL`; repeat it to have spares (default: $SPLITKEY_BEACON, or those given to pool init)")
	cmd.PersistentPreRun = func(*cobra.Command, []string) {
		if len(o.beacons) == 0 {
			o.beacons = fromEnvironment("beacon", operator.URLList)
		}
	}
	cmd.PersistentFlags().DurationVar(&o.patience, "patience", pool.DefaultPatience, "how long an operator may take over a small request")
	return cmd
}

func (o *poolOptions) guardianFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.guardian, "guardian", "", "the `FILE` with the guardian key, which is kept apart from the pool's folder")
	cmd.Flags().StringVar(&o.guardianPasswordFile, "guardian-password-file", "", "a private `FILE` with its password (default: ask)")
	require(cmd, "guardian")
}

func (o *poolOptions) guardianPassword(read passwordReader) (keystore.Password, error) {
	return askPassword(read, o.guardianPasswordFile, "guardian's password", "guardian-password-file")
}

func (o *poolOptions) node() (*beacon.Client, error) {
	config := poolConfig{o.beacons}
	if len(o.beacons) == 0 {
		data, err := os.ReadFile(o.path(poolConfigFile))
		if err == nil {
			decoder := yaml.NewDecoder(bytes.NewReader(data))
			decoder.KnownFields(true)
			err = decoder.Decode(&config)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w; mend it, or name a beacon node with --beacon", poolConfigFile, err)
		}
	}
	return beacon.New(config.Beacon...)
}

// openPool is a pool as a command has it.
type openPool struct {
	*pool.Pool
	cmd  *cobra.Command
	node *beacon.Client
}

// with unlocks the pool for some work. The first interrupt lets that work save what it has done.
func (o *poolOptions) with(cmd *cobra.Command, work func(context.Context, openPool) error) (err error) {
	if !o.has(pool.CharterFile) {
		return fmt.Errorf("%s is no pool's folder: name one with --dir, or make one with `splitkey pool init`", filepath.Clean(o.dir))
	}
	p := openPool{cmd: cmd}
	if p.node, err = o.node(); err != nil {
		return err
	}
	password, err := o.password("")
	if err != nil {
		return err
	}
	if p.Pool, err = pool.Open(o.dir, password); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	if o.guardian != "" {
		if password, err = o.guardianPassword(keystore.ReadPassword); err != nil {
			return err
		}
		if err := p.UnlockGuardian(o.guardian, password); err != nil {
			return err
		}
	}
	for _, name := range o.without {
		card, err := p.Operator(name)
		if err != nil {
			return err
		}
		p.Without = append(p.Without, card.ID)
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	shown := startProgress(cmd)
	defer shown.end()
	p.node.Require(p.Charter().Network)
	p.Beacon, p.Patience, p.Progress = p.node, o.patience, shown.show
	return work(ctx, p)
}

// report prints what came of a ceremony, with done for the validators that succeeded and idle if there was nothing to do.
func (p openPool) report(outcome *pool.Outcome, err error, done func(validators string), idle string) error {
	if outcome == nil {
		return err
	}
	if outcome.Done > 0 {
		done(counted(outcome.Done, "validator"))
	} else if len(outcome.Failed) == 0 {
		say(p.cmd, "%s", idle)
	}
	if outcome.Deposits != "" {
		say(p.cmd, "The new deposits are in %s. Check them with `splitkey verify`, and send each one once.", outcome.Deposits)
	}
	p.cmd.PrintErr(outcome)
	return errors.Join(err, outcome.Err())
}

// selection adds --all to a command whose arguments are validators, and returns what reads them. No keys stand for all.
func selection(cmd *cobra.Command) *[]bls.PublicKey {
	all, keys := cmd.Flags().Bool("all", false, "all of the pool's validators"), new([]bls.PublicKey)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *all == (len(args) > 0) {
			return errors.New("give either the validators' public keys or --all")
		}
		*keys = make([]bls.PublicKey, len(args))
		for i, arg := range args {
			// The launchpad's files have no 0x.
			if (*keys)[i].UnmarshalText([]byte("0x"+strings.TrimPrefix(arg, "0x"))) != nil {
				return fmt.Errorf("argument %d is no validator's public key, which has 96 hex digits", i+1)
			}
		}
		return nil
	}
	return keys
}

// addressFlag takes an execution-layer account.
type addressFlag struct{ into *duty.Address }

func (addressFlag) Type() string { return "ADDRESS" }

func (a addressFlag) String() string {
	if *a.into == (duty.Address{}) {
		return ""
	}
	return a.into.String()
}

// Set holds an address in mixed case to its EIP-55 checksum: a slip in this one cannot be undone.
func (a addressFlag) Set(text string) error {
	if err := a.into.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	digits, keccak := text[2:], sha3.NewLegacyKeccak256()
	if digits == strings.ToLower(digits) || digits == strings.ToUpper(digits) {
		return nil
	}
	keccak.Write([]byte(strings.ToLower(digits)))
	sum := hex.EncodeToString(keccak.Sum(nil))
	for i, digit := range digits {
		if unicode.IsLetter(digit) && unicode.IsUpper(digit) != (sum[i] >= '8') {
			return errors.New("its checksum is wrong, so it has a typing error")
		}
	}
	return nil
}

func poolInitCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a pool: its two keys, and a charter to hand to operators",
		Long: `Make a pool's folder. The pool key creates and exits validators. Moving shares takes the guardian key as well,
so keep that on another disk, under another password. The withdrawal address can never be changed.`,
		Example: `  splitkey pool init --dir tidewell --name tidewell --beacon http://localhost:5052 \
    --withdrawal-address 0x... --fee-recipient 0x... --guardian /media/usb/guardian.vault`,
		Args: cobra.NoArgs,
	}
	f := pool.Founding{Cost: keystore.Strong}
	cmd.Flags().StringVar(&f.Charter.Name, "name", "", "what operators will call this pool")
	cmd.Flags().Var(addressFlag{&f.Charter.Withdrawal}, "withdrawal-address", "the account that gets the stake and the rewards")
	cmd.Flags().Var(addressFlag{&f.Charter.FeeRecipient}, "fee-recipient", "the account that gets the fees of blocks")
	cmd.Flags().StringVar(&f.Charter.Graffiti, "graffiti", "", "what blocks say")
	o.guardianFlags(cmd)
	require(cmd, "name", "withdrawal-address", "fee-recipient")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(o.checkUnused(pool.CharterFile), o.checkNewGuardian()); err != nil {
			return err
		}
		if len(o.beacons) == 0 {
			return errors.New("name a beacon node with --beacon, so that the pool knows its network")
		}
		_, chain, err := findChain(cmd.Context(), o.beacons, nil)
		if err != nil {
			return err
		}
		f.Charter.Network, f.GuardianFile = cluster.NetworkOf(chain), o.guardian
		if f.Password, err = o.newPassword(); err != nil {
			return err
		}
		if f.GuardianPassword, err = o.guardianPassword(keystore.ChoosePassword); err != nil {
			return err
		}
		if bytes.Equal(f.Password.Reveal(), f.GuardianPassword.Reveal()) {
			return errors.New("the guardian needs a password of its own, or whoever steals one key has both")
		}
		charter, err := pool.Init(o.dir, f)
		if err != nil {
			return err
		}
		describeCharter(cmd, charter)
		say(cmd, "Hand %s to operators. Back up this folder, and keep %s apart from it.", o.path(pool.CharterFile), o.guardian)
		config, err := yaml.Marshal(poolConfig{o.beacons})
		return errors.Join(err, disk.Save(o.path(poolConfigFile), config))
	}
	return cmd
}

// checkNewGuardian makes sure that the guardian key will be this pool's alone, and in no backup of its folder.
func (o *poolOptions) checkNewGuardian() error {
	dir, _ := filepath.Abs(o.dir)
	file, _ := filepath.Abs(o.guardian)
	within, _ := filepath.Rel(dir, file)
	switch info, err := os.Stat(o.guardian); {
	case filepath.IsLocal(within):
		return fmt.Errorf("%s is inside the pool's folder, so whoever steals that has both keys: name a file elsewhere with --guardian", o.guardian)
	case strings.HasSuffix(o.guardian, "/") || err == nil && info.IsDir():
		return fmt.Errorf("--guardian takes a file, such as %s, and not a folder", filepath.Join(o.guardian, "guardian.vault"))
	case err == nil:
		return fmt.Errorf("%s exists already and may be another pool's, so nothing was changed: name a new file with --guardian", o.guardian)
	}
	return nil
}

func addCommand(o *poolOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "add CARD.json...",
		Short: "Take in operators' cards, or newer editions of them",
		Args:  withUsage(cobra.MinimumNArgs(1)),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			cards := make([]deed.Card, len(paths))
			for i, path := range paths {
				if cards[i], err = deed.LoadCard(path); err != nil {
					return err
				}
			}
			return o.with(cmd, func(_ context.Context, p openPool) error {
				before := len(p.Operators())
				if err := checkEditions(p.Operators(), cards); err != nil {
					return err
				}
				if err := p.Add(cards...); err != nil {
					return err
				}
				after := len(p.Operators())
				say(cmd, "Read %s. The pool has %s, %d of them new.", counted(len(cards), "card"), counted(after, "operator"), after-before)
				return nil
			})
		},
	}
}

// checkEditions refuses a card that would change nothing at the pool, or nothing at its operator's peers.
func checkEditions(held, cards []deed.Card) error {
	for _, card := range cards {
		for _, old := range held {
			if old.Member() == card.Member() && old.Edition >= card.Edition && old.Signature != card.Signature {
				return fmt.Errorf("this card of %s is edition %d, and the pool has another of edition %d, so no card was added; if this one is to count, ask %[1]s to run `splitkey card --edition %[4]d`",
					card.Name, card.Edition, old.Edition, old.Edition+1)
			}
		}
	}
	return nil
}
