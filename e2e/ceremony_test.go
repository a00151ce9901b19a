package e2e

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
)

var ceremonyLeaves = flag.Uint("ceremony-leaves", 2048, "the size of the key that the ceremony's script makes")

func TestScriptACeremonysKeySignsAtItsLastLeaf(t *testing.T) {
	tier.Also(t, "whole-key", "-ceremony-leaves=262144")
	s, result := awaitScript(t, "ceremony.sh"), t.TempDir()
	s.env = []string{fmt.Sprint("LEAVES=", *ceremonyLeaves), "RESULT=" + result}
	s.longer = time.Duration(*ceremonyLeaves) * 20 * time.Millisecond
	snapshots := takeSnapshots(t, filepath.Join(result, "ask"))
	s.run()

	key := must(izarkeys.Load(filepath.Join(result, "tidewell")))[0]
	if err := ceremony.CheckTable(&key.Certificate, key.TablePath(filepath.Join(result, "tidewell"))); err != nil {
		t.Error("the pool's copy:", err)
	}
	request := txmss.Request{Key: key.Certificate.Key, Leaf: uint32(*ceremonyLeaves) - 1, Message: xmss.Message{7}}
	var signers []txmss.Secrets
	var coins, partials txmss.Shares
	for _, name := range []string{"bob", "carol", "dave"} {
		db := must(operator.OpenShareDB(filepath.Join(result, name), must(vault.ReadPassword(filepath.Join(result, "password"), "password"))))
		h := db.Contents().Validators.Get(key.Validator()).Izar
		secrets := txmss.Secrets{Seat: h.Seat, Masks: h.Masks, Coins: h.Seatings[0].Coins, Veils: h.Seatings[0].Veils}
		signers, coins[h.Seat] = append(signers, secrets), secrets.CoinShare(request)
	}
	entry, path, err := izarkey.TablesIn(filepath.Join(result, "bob")).Leaf(&key.Certificate, request.Leaf)
	if err != nil {
		t.Fatal(err)
	}
	signing := must(request.Toss(&coins))
	for _, secrets := range signers {
		partials[secrets.Seat] = secrets.Partial(signing, entry)
	}
	signature, _, err := signing.CombineOn(path, entry, &partials)
	if err != nil || signature.Leaf != request.Leaf || !request.Key.Verify(request.Message, signature) {
		t.Fatalf("leaf %d does not sign: %v", request.Leaf, err)
	}
	t.Logf("key %x has signed at leaf %d", request.Key, signature.Leaf)

	if takesSnapshots() {
		values := chainValues(t, &key, must(os.ReadFile(key.TablePath(filepath.Join(result, "tidewell")))), signers)
		expectNoSecretValue(t, snapshots, values)
	}
}

// takesSnapshots is false for a key whose values do not fit a map.
func takesSnapshots() bool { return runtime.GOOS == "linux" && *ceremonyLeaves <= 1<<13 }

// takeSnapshots copies the memory and the folder of each operator that the script lists in a file, into the folder that it
// returns. The processes stand still meanwhile.
func takeSnapshots(t *testing.T, ask string) string {
	dir := t.TempDir()
	go func() {
		for taken := 0; wait.Sleep(t.Context(), 10*time.Millisecond); {
			list, err := os.ReadFile(ask)
			if err != nil {
				continue
			}
			processes := map[string][]int{} // by their operator's folder
			for line := range strings.Lines(string(list)) {
				if folder, pids, _ := strings.Cut(line, ":"); takesSnapshots() {
					for _, pid := range strings.Fields(pids) {
						processes[folder] = append(processes[folder], must(strconv.Atoi(pid)))
					}
				}
			}
			signal := func(signal syscall.Signal) {
				for _, pid := range slices.Concat(slices.Collect(maps.Values(processes))...) {
					err = errors.Join(err, syscall.Kill(pid, signal))
				}
			}
			signal(syscall.SIGSTOP)
			for folder, pids := range processes {
				taken++
				memory := filepath.Join(dir, fmt.Sprint("memory-", taken))
				err = errors.Join(err, os.Mkdir(memory, 0o700))
				for _, pid := range pids {
					err = errors.Join(err, copyMemory(pid, filepath.Join(memory, fmt.Sprint(pid))))
				}
				err = errors.Join(err, os.CopyFS(filepath.Join(dir, fmt.Sprint("disk-", taken)), os.DirFS(folder)))
			}
			signal(syscall.SIGCONT)
			if err = errors.Join(err, os.Remove(ask)); err != nil {
				t.Error(err)
			}
		}
	}()
	return dir
}

// copyMemory writes all that a process can write to, less long stretches of zeros.
func copyMemory(pid int, to string) error {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return err
	}
	out, piece, zeros := must(os.Create(to)), make([]byte, 64<<10), make([]byte, 64<<10)
	for line := range strings.Lines(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))))) {
		var at, end int64
		if !strings.HasPrefix(strings.Fields(line)[1], "rw") {
			continue
		}
		for must(fmt.Sscanf(line, "%x-%x", &at, &end)); at < end && err == nil; at += int64(len(piece)) {
			part := piece[:min(int64(len(piece)), end-at)]
			if _, err = memory.ReadAt(part, at); err == nil && !bytes.HasPrefix(zeros, part) {
				_, err = out.Write(part)
			}
		}
	}
	return errors.Join(err, memory.Close(), out.Close())
}

// chainValues unmasks a whole table with three seats' keys, and says of each value whether it is secret. The tops are not,
// nor is what the proof of possession has opened.
func chainValues(t *testing.T, key *izarkeys.Key, table []byte, seats []txmss.Secrets) map[xmss.Value]bool {
	masks, isSecret := txmss.Keys{}, map[xmss.Value]bool{}
	for _, seat := range seats {
		maps.Copy(masks, seat.Masks)
	}
	r := key.Registration()
	opened, _ := xmss.Use{Key: r.Key, Message: r.PossessionMessage(key.ChainID), Randomizer: r.Possession.Randomizer}.Codeword()
	for leaf, encoded := range slices.Collect(slices.Chunk(table, txmss.EntrySize)) {
		for _, mask := range masks {
			mask.AddMask((*[txmss.RowSize]byte)(encoded[32:]), [32]byte(encoded), uint32(leaf))
		}
		row := &txmss.ParseEntry((*[txmss.EntrySize]byte)(encoded)).Masked
		if leaf == 0 && row.At(opened) != r.Possession.Opened {
			t.Fatal("the unmasked table lacks the values that the proof of possession opens")
		}
		for chain := range row {
			for position, value := range row[chain] {
				isSecret[value] = position < xmss.Top && (leaf > 0 || position < int(opened[chain]))
			}
		}
	}
	return isSecret
}

// expectNoSecretValue looks at each byte's offset. Each snapshot must show public values, or the search is blind.
func expectNoSecretValue(t *testing.T, snapshots string, isSecret map[xmss.Value]bool) {
	const sieveBits = 1 << 25
	sieve := make([]uint32, sieveBits/32)
	for value := range isSecret {
		bit := binary.LittleEndian.Uint32(value[:]) % sieveBits
		sieve[bit/32] |= 1 << (bit % 32)
	}
	taken := must(os.ReadDir(snapshots))
	for _, snapshot := range taken {
		size, found := 0, map[bool]int{}
		must(0, filepath.WalkDir(filepath.Join(snapshots, snapshot.Name()), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			rest, err := os.ReadFile(path)
			for size += len(rest); len(rest) >= xmss.ValueSize; rest = rest[1:] {
				if bit := binary.LittleEndian.Uint32(rest) % sieveBits; sieve[bit/32]>>(bit%32)&1 == 0 {
					continue
				}
				if secret, isValue := isSecret[xmss.Value(rest)]; isValue {
					found[secret]++
				}
			}
			return err
		}))
		t.Logf("%s: %d MB, with %d public values and %d secret ones", snapshot.Name(), size/1e6, found[false], found[true])
		if found[true] > 0 || found[false] == 0 {
			t.Fail()
		}
	}
	if len(taken) != 16 {
		t.Errorf("there are %d snapshots, and not two of each operator's memory and disk", len(taken))
	}
}
