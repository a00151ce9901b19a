package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const aboutKeystores = `The keystores still hold the whole keys: take them offline, and keep them.
Only a keystore lets a validator leave this pool and go on staking (` + "`splitkey pool stop`" + `).
If you destroy the last copy, the validator can leave only by an exit or a consolidation.`

type stopResult struct {
	outcomeResult
	History string                   `json:"history,omitempty"` // the file
	Stopped cli.List[tbls.PublicKey] `json:"stopped"`           // only these keys may run elsewhere
}

func stopCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop KEYSTORE.json|FOLDER...",
		Short: "Stop imported validators for good, and export the history with which their owner runs them elsewhere",
		Long: `The members stop signing four epochs after the stop has its block, and then erase their shares.
The command waits until they have promised that, an epoch before.
The keystores prove that somebody still has the whole keys. No command puts a key together again.
The history is in the format of EIP-3076, and covers all that the pool has signed or will sign.
Import it into the new client, and then start that client at once: it need not wait for the epoch.
Prysm imports only into a database that exists: make that first, by a start with no beacon node.
NEVER RUN A KEY THAT THE HISTORY DOES NOT LIST. After any failure, run this command again.
Last, the command releases each key's claim, so that another pool can import it. This pool cannot take it back.
It also stops a key whose import has ended after its claim, and before any member could sign. That one gets no history.
` + aboutKeystoreFolders,
		Example: "  splitkey pool stop keystore-*.json --export history.json --guardian /media/usb/guardian.vault",
		Args:    cli.WithUsage(cobra.MinimumNArgs(1)),
	}
	passwords := keystorePasswordFlag(cmd)
	export := cmd.Flags().String("export", "", "the `FILE` for the history; an earlier stop's is added to")
	// Lets a script run this. Off, since the validators sign nothing until another client takes them. Turn it on once
	// that client is ready. Its gain was not measured: journal/decisions/leaving.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	cli.RequireFlags(cmd, "export")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			history, err := p.openExport(ctx, *export)
			if err != nil {
				return err
			}
			keys, keystores, err := p.decrypt(ctx, paths, *passwords, nil)
			if err != nil {
				return err
			}
			secrets := make([]*tbls.SecretKey, len(keys))
			for i, key := range keys {
				secrets[i] = key.Secret
			}
			if !*yes {
				action := "stop " + cli.Counted(len(secrets), "validator") + " in this pool, which cannot be undone"
				if err := cli.Confirm(cmd, action, "stop for good"); err != nil {
					return err
				}
			}
			return p.stop(ctx, keystores, secrets, history, *export)
		})
	}
	cli.Returns[stopResult](cmd)
	return cmd
}

// openExport returns what an earlier stop has written to a file. A wrong path must fail before any validator stops.
func (p openPool) openExport(ctx context.Context, path string) (map[tbls.PublicKey]duty.Watermark, error) {
	if err := disk.CheckReplaceable(path); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	_, err := os.Stat(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return p.readEarlierExport(ctx, path)
	}
	probe := path + ".probe"
	if err := disk.Save(probe, nil); err != nil {
		return nil, fmt.Errorf("%s cannot be written, so nothing was changed: %w", path, err)
	}
	return map[tbls.PublicKey]duty.Watermark{}, os.Remove(probe)
}

// readEarlierExport refuses any other history, such as the one from before the import. After a failed stop, the owner
// could take that for the pool's.
func (p openPool) readEarlierExport(ctx context.Context, path string) (map[tbls.PublicKey]duty.Watermark, error) {
	history, err := cli.ReadHistory(path, p.Definition().Network)
	if err != nil {
		return nil, err
	}
	isOurs, err := p.HasExported(ctx, history)
	if err != nil {
		return nil, err
	}
	if !isOurs {
		return nil, fmt.Errorf("%s lists a key that this pool has not stopped, or an older history of one, "+
			"and was left as it is: name a new file with --export", path)
	}
	return history, nil
}

// stop writes the history of every key that has stopped, even if others have not.
func (p openPool) stop(
	ctx context.Context, keystores []string, secrets []*tbls.SecretKey, history map[tbls.PublicKey]duty.Watermark,
	path string,
) error {
	keys := make([]tbls.PublicKey, len(secrets))
	for i, secret := range secrets {
		keys[i] = secret.PublicKey()
	}
	stopped, outcome, err := p.Stop(ctx, secrets)
	noted := p.Folder().OtherPoolsNotes(keystores, keys)
	inOtherPool := map[tbls.PublicKey]bool{}
	for i, key := range keys {
		// A pool that has imported a key before there were claims has left only its note.
		if outcome != nil && outcome.InOtherPool[key] || noted[i] != "" {
			inOtherPool[key] = true
			delete(stopped, key)
		}
	}
	for key, watermark := range stopped {
		history[key] = history[key].Max(watermark)
	}
	late := p.raiseToPresent(history)
	if len(stopped) > 0 {
		// The pool signs until the epoch ends, and the owner's client may start at once.
		lastEpoch := duty.Slot(p.Definition().ChainSpec.SlotsPerEpoch)
		network := p.Definition().Network
		saveErr := cli.ExportHistory(history, path, network, func() ([]byte, error) {
			return migrate.MarshalLastSlots(history, network.GenesisValidatorsRoot, lastEpoch)
		})
		if saveErr != nil {
			return fmt.Errorf("the history is not saved; run this again with another --export: %w", saveErr)
		}
	}
	if outcome == nil {
		return err
	}
	hasFailed := err != nil
	isLive := len(outcome.LiveElsewhere) > 0 && late == 0 // the advice after a past stop covers other signers
	err = p.report(outcome, err, func(string) {
		if len(stopped) > 0 {
			cli.Say(p.cmd, "Stopped %s. The pool signs nothing from epoch %d on.", cli.Counted(len(stopped), "validator"), outcome.Epoch)
			if !isLive {
				p.sayNextStep(path, late)
			}
		}
	}, "")
	if isLive {
		err = errors.Join(err, fmt.Errorf("START NO NEW CLIENT YET: another client or pool has signed with %v since the import, "+
			"and may still do so. Stop that for good first, and import its history too", outcome.LiveElsewhere))
	}
	result := &stopResult{outcomeResult: resultOf(outcome)}
	if len(stopped) > 0 {
		result.History = path
	}
	cli.Return(p.cmd, result)
	var ended []*tbls.SecretKey
	for i, secret := range secrets {
		key := secret.PublicKey()
		if noted[i] != "" {
			err = cmp.Or(err, fmt.Errorf("another pool has one of these keys, as %s says: run `splitkey pool stop` there. "+
				"Only if you are sure that that pool has no shares of it, remove that file", noted[i]))
		}
		if inOtherPool[key] {
			p.cmd.PrintErrf("DO NOT RUN %v ELSEWHERE: another pool has claimed it, and may sign for it.\n", key)
			continue
		}
		if p.FinalState().Validator(manifest.ImportID(key)).StoppedUnused() {
			cli.Say(p.cmd, "This pool never signed for %v, and now never will. Its history from before the import still holds.", key)
		} else if _, isStopped := stopped[key]; !isStopped {
			p.cmd.PrintErrf("DO NOT RUN %v ELSEWHERE: the pool may still sign for it.\n", key)
			continue
		}
		p.Folder().ForgetKeystore(keystores[i], key)
		ended, result.Stopped = append(ended, secret), append(result.Stopped, key)
	}
	if hasFailed || len(ended) == 0 {
		return err
	}
	return errors.Join(err, p.releaseClaims(ctx, ended))
}

// raiseToPresent counts the keys whose stop has taken effect, and has their histories cover the present epoch.
// Another client or pool may have signed since such a stop, and the stop's own watermark would lie under that.
func (p openPool) raiseToPresent(history map[tbls.PublicKey]duty.Watermark) (late int) {
	for key, watermark := range history {
		if present := p.State().EpochAt(time.Now()); present >= watermark.Target {
			history[key] = watermark.Max(p.State().Watermark(present + 1))
			late++
		}
	}
	return late
}

func (p openPool) sayNextStep(path string, late int) {
	if late == 0 {
		cli.Say(p.cmd, "Import %s into the new client, and only then start that client.", path)
		return
	}
	cli.Say(p.cmd, "WARNING: The stop of %s is past, and this pool cannot know what has run those keys since. "+
		"So %s covers all up to the end of this epoch.", cli.Counted(late, "validator"), path)
	cli.Say(p.cmd, "IF ANOTHER CLIENT OR POOL HAS RUN THEM, stop that for good first, and import its history too.")
}

func (p openPool) releaseClaims(ctx context.Context, secrets []*tbls.SecretKey) error {
	released, err := p.ReleaseClaims(ctx, secrets)
	if err != nil {
		return fmt.Errorf("the keys are stopped, but another pool can import them only once this command has released their claims: %w", err)
	}
	if released > 0 {
		cli.Say(p.cmd, "Released %s: another pool can import those keys.", cli.Counted(released, "claim"))
	}
	return nil
}

const aboutFreeing = `A member erases its share once its own beacon nodes have finalised the validator's withdrawal too.
Look the keys up yourself, in a block explorer: an erased share is gone for good.`

type freeResult struct {
	Freed       cli.List[tbls.PublicKey] `json:"freed"`
	Staying     int                      `json:"staying"` // the chain has not paid them out for good
	Unconfirmed int                      `json:"unconfirmed"`
}

func freeCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "free 0xKEY...|--all",
		Short: "Free the seats, and erase the shares, of validators that the chain has paid out",
		Long: `Free the validators that have exited, were consolidated or were slashed, and whose withdrawal is final.
All others are passed over. On Ethereum that takes over 27 hours after the exit, and 36 days after a slashing.
A validator with credentials of type 0x00 is not paid out until it has an address.
All of the pool's beacon nodes must agree, and so must those of f+1 members. Name two nodes that do not share a host.
` + aboutFreeing,
		Example: "  splitkey pool free --all --beacon http://localhost:5052 --beacon https://spare.example",
	}
	keys := validatorArgs(cmd)
	// Frees validators with only one beacon node. Off, since one wrong node that the members share could have live
	// shares erased. Turn it on if they use other nodes, or you have looked the keys up elsewhere. Its gain was not
	// measured: journal/decisions/leaving.md.
	oneNode := cmd.Flags().Bool("one-node", false,
		"go by one beacon node, since the members do not use that node, or you have looked the keys up elsewhere")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			urls, _ := o.beaconURLs() // withPool has read them
			if beacon.CountServers(urls) < 2 && !*oneNode {
				return errors.New("if the members use your only beacon node too, its word alone would erase keys: " +
					"name a second node with --beacon, or see --one-node; nothing was changed")
			}
			freeing, err := p.Free(ctx, *keys)
			if err != nil {
				return err
			}
			cli.Return(cmd, freeResult{freeing.Freed, freeing.Staying, freeing.Unconfirmed})
			cli.Say(cmd, "Freed %s. Passed over %s that the chain has not paid out for good.",
				cli.Counted(len(freeing.Freed), "validator"), cli.Counted(freeing.Staying, "validator"))
			if freeing.Unconfirmed > 0 {
				return cli.Incomplete.Errorf("too few members confirm the withdrawal of %s: they look once in an epoch, so run "+
					"this again later; if that does not help, compare your beacon nodes with theirs",
					cli.Counted(freeing.Unconfirmed, "validator"))
			}
			return nil
		})
	}
	cli.Returns[freeResult](cmd)
	return cmd
}

// printDeparted says what is left to do about the validators that were stopped or freed.
func (p openPool) printDeparted(all []report.Departed) {
	if len(all) == 0 {
		return
	}
	names := p.names()
	notes, unerased := map[string]int{}, map[cluster.OperatorID]int{}
	freed := 0
	for _, v := range all {
		if v.Freed {
			freed++
		} else if v.StopsAt == 0 {
			notes["ITS STOP IS UNFINISHED, so it must not run elsewhere: run `splitkey pool stop` again"]++
		}
		for _, id := range v.Unerased {
			unerased[id]++
		}
		for note, ids := range map[string][]cluster.OperatorID{
			"%s still holds a share":                   v.Holding,
			"%s does not answer, and may hold a share": v.Silent,
			"%s SEES NO WITHDRAWAL, and keeps its share: if the validator is active, exit it": v.Disputing,
		} {
			for _, id := range ids {
				notes[fmt.Sprintf(note, names[id])]++
			}
		}
	}
	cli.Say(p.cmd, "%s left the pool: %d stopped, %d freed.", cli.Counted(len(all), "validator"), len(all)-freed, freed)
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		cli.Say(p.cmd, "%d of those: %s", notes[note], note)
	}
	if len(notes) == 0 {
		cli.Say(p.cmd, "Their last members all say that those shares are erased.")
	}
	for _, id := range slices.Sorted(maps.Keys(unerased)) {
		cli.Say(p.cmd, "%d of those: the former member %s has not confirmed that its old share is erased", unerased[id], names[id])
	}
}
