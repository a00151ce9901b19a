package vault

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const pagedName = "paged"

var pagedPassword = PasswordOf("for tests only")

func secretsFrom(first, end int) (secrets []Secret) {
	for i := first; i < end; i++ {
		secrets = append(secrets, Secret{byte(i >> 8), byte(i)})
	}
	return secrets
}

// story gives the secrets that a vault holds after each change, as a range.
var story = [][2]int{{0, 200}, {0, 200}, {0, 210}, {3, 210}, {140, 400}, {400, 400}, {400, 401}}

func dataOf(step int) []byte { return bytes.Repeat([]byte{byte(step)}, 900*step) }

func changeOf(step int) *Change {
	var before [2]int
	if step > 0 {
		before = story[step-1]
	}
	c := &Change{Write: writerOf(dataOf(step)), Added: secretsFrom(before[1], story[step][1])}
	for _, secret := range secretsFrom(before[0], story[step][0]) {
		c.Erased = append(c.Erased, secret.Name())
	}
	return c
}

func wholeOf(step int) *Change {
	return &Change{Write: writerOf(dataOf(step)), Added: secretsFrom(story[step][0], story[step][1])}
}

func alone(c *Change) Whole { return slices.Values([]*Change{c}) }

// tell writes the story up to a step, and returns the file too.
func tell(t testing.TB, fs disk.FS, last int) (*Paged, []byte) {
	p, err := CreatePaged(fs, pagedName, "operator", pagedPassword, Light, alone(changeOf(0)))
	for step := 1; step <= last && err == nil; step++ {
		err = p.Append(changeOf(step))
	}
	file, notRead := fs.ReadFile(pagedName)
	if err := errors.Join(err, notRead); err != nil {
		t.Fatal(err)
	}
	return p, file
}

// stepIn opens a vault, which must be just as one step of the story has left it.
func stepIn(fs disk.FS) (int, *Paged, error) {
	p, opened, err := OpenPaged(fs, pagedName, "operator", pagedPassword)
	if err != nil {
		return 0, nil, err
	}
	defer opened.Wipe()
	all := allData(opened)
	last := all[len(all)-1]
	step := len(last) / len(dataOf(1))
	slices.SortFunc(opened.Secrets, func(a, b Secret) int { return bytes.Compare(a[:], b[:]) })
	if !bytes.Equal(last, dataOf(step)) || !slices.Equal(opened.Secrets, wholeOf(step).Added) {
		return 0, nil, fmt.Errorf("it has %d secrets, and is not as after step %d", len(opened.Secrets), step)
	}
	return step, p, nil
}

// lowestSecretIn is what a thief with the password finds in any page of any file.
func lowestSecretIn(fs *memdisk.Disk) int {
	lowest := 1 << 16
	for _, name := range fs.Names() {
		file, _ := fs.ReadFile(name)
		p := &Paged{sealer: sealer{vault: &Vault{fs: fs}}}
		if len(file) < pageSize || p.unlock(file[:pageSize], "operator", pagedPassword) != nil {
			continue
		}
		for page := range uint32(len(file) / pageSize) {
			secrets, _ := p.openSecrets(pageOf(file, page), page)
			for _, s := range secrets {
				lowest = min(lowest, int(order.Uint16(s[:])))
			}
		}
	}
	return lowest
}

func diskWithPaged(file []byte) *memdisk.Disk {
	fs := memdisk.New()
	_ = disk.Replace(fs, pagedName, file) // this disk never fails
	return fs
}

func TestAPagedVaultSurvivesAnyFailureAndAnyPowerCut(t *testing.T) {
	tier.Slow(t)
	random := rand.New(rand.NewPCG(1, 0))
	for failing, reached := 0, true; reached; failing++ {
		fs := memdisk.New()
		p, _ := tell(t, fs, 0)
		confirmed, step, ops := 0, 0, 0
		cutPower := func() {
			cuts := 3
			if failing == 0 {
				cuts = 60
			}
			for range cuts {
				after := fs.Clone()
				after.PowerCut(random)
				found, reopened, err := stepIn(after)
				if err != nil || found < confirmed || found > step {
					t.Fatalf("operation %d fails, cut before %d: step %d, with %d confirmed: %v", failing, ops, found, confirmed, err)
				}
				if reopened.mark != nil && lowestSecretIn(after) < story[found][0] {
					t.Fatalf("cut before %d: an erased secret is left, and the vault seems tidy", ops)
				}
			}
		}
		fs.SetHook(func(op memdisk.Op) error {
			if ops++; ops >= failing && (failing == 0 || ops < failing+12) {
				cutPower()
			}
			if ops == failing {
				return memdisk.ShortWrite(op.Size / 3)
			}
			return nil
		})
		for step = 1; step < len(story); step++ {
			err := p.Append(changeOf(step))
			if errors.Is(err, ErrNeedsRewrite) && failing > 0 {
				err = p.Rewrite(alone(wholeOf(step)))
			}
			if err != nil && failing > 0 {
				continue
			}
			must(t, err)
			confirmed = step
			if cutPower(); lowestSecretIn(fs.Durable()) < story[step][0] {
				t.Fatalf("operation %d fails: step %d has left an erased secret", failing, step)
			}
		}
		reached = ops >= failing
	}
}

func TestDamageNeverBringsAnEarlierStateBack(t *testing.T) {
	for _, last := range []int{3, len(story) - 1} {
		_, file := tell(t, memdisk.New(), last)
		check := func(what string, at int, harmed []byte) {
			if step, _, err := stepIn(diskWithPaged(harmed)); err == nil && step != last || err != nil && at > 40 && !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s at %d: step %d of %d, and the error %v", what, at, step, last, err)
			}
		}
		for sector := 0; sector < len(file); sector += 512 {
			check("cut", sector, file[:sector])
			check("zeros", sector, slices.Concat(file[:sector], blankPage[:512], file[sector+512:]))
			for _, at := range []int{sector, sector + 3, sector + 511} {
				flipped := slices.Clone(file)
				flipped[at] ^= 1
				check("a flipped bit", at, flipped)
			}
		}
	}
}

func TestOnlyOurOwnFileIsChangedInPlace(t *testing.T) {
	for name, touch := range map[string]func(path string, earlier []byte) error{
		"removed":     func(path string, _ []byte) error { return os.Remove(path) },
		"restored":    func(path string, earlier []byte) error { return os.WriteFile(path, earlier, 0o600) },
		"cut":         func(path string, earlier []byte) error { return os.Truncate(path, int64(len(earlier))) },
		"exposed":     func(path string, _ []byte) error { return os.Chmod(path, 0o644) },
		"hard-linked": func(path string, _ []byte) error { return os.Link(path, path+".backup") },
		"a link": func(path string, _ []byte) error {
			return errors.Join(os.Rename(path, path+".real"), os.Symlink(path+".real", path))
		},
	} {
		dir := t.TempDir()
		fs, err := disk.OS(dir)
		must(t, err)
		p, earlier := tell(t, fs, 2)
		must(t, errors.Join(p.Append(changeOf(3)), touch(filepath.Join(dir, pagedName), earlier)))
		if err := p.Append(&Change{Write: writerOf(nil)}); !errors.Is(err, ErrNeedsRewrite) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// A reader goes from the first byte to the end, so it may have each part from a later state than the part before.
func TestAVaultThatIsReadDuringSavesOpens(t *testing.T) {
	fs := memdisk.New()
	p, first := tell(t, fs, 1)
	for step := 2; step < len(story); step++ {
		must(t, p.Append(changeOf(step)))
		later, _ := fs.ReadFile(pagedName)
		for at := 0; at <= len(first); at += pageSize / 2 {
			if found, _, err := stepIn(diskWithPaged(slices.Concat(first[:at], later[at:]))); err != nil || found != step {
				t.Fatalf("step %d, from byte %d: step %d, and the error %v", step, at, found, err)
			}
		}
	}
}

func TestSamplePagedVault(t *testing.T) {
	_, fresh := tell(t, memdisk.New(), 3)
	stored := samples.Stored(t, "vault."+PagedVersion+".bin", fresh)
	fs := diskWithPaged(stored)
	step, p, err := stepIn(fs)
	if err != nil || step != 3 || len(stored) != len(fresh) {
		t.Fatalf("got step %d, and the error %v", step, err)
	}
	must(t, p.Append(changeOf(4)))
	if _, _, err := OpenPaged(fs, pagedName, "operator", PasswordOf("another")); !errors.Is(err, ErrPassword) {
		t.Errorf("another password gives %v", err)
	}
	if _, _, err := Open(fs, pagedName, "guardian", pagedPassword); !errors.Is(err, ErrForeign) {
		t.Errorf("taken for a guardian's, it gives %v", err)
	}
}

func FuzzOpenPaged(f *testing.F) {
	_, file := tell(f, memdisk.New(), 3)
	f.Add(file[pageSize:])
	f.Fuzz(func(t *testing.T, pages []byte) {
		whole := slices.Concat(file[:pageSize], pages)
		fs := diskWithPaged(whole)
		allocation.Check(t, whole, func() {
			if _, _, err := stepIn(fs); err != nil && !errors.Is(err, ErrDamaged) {
				t.Error(err)
			}
		})
	})
}

func pageOf(file []byte, page uint32) []byte { return file[offsetOf(page):][:pageSize] }

func allData(opened *Opened) (all [][]byte) {
	for data, err := range opened.Data {
		if err != nil {
			panic(err)
		}
		all = append(all, slices.Clone(data))
	}
	return all
}

// failsAt is a disk that cannot read one byte of a file.
type failsAt struct {
	disk.FS
	disk.Readable
	at int64
}

var errSector = errors.New("input/output error")

func (f failsAt) Open(name string) (_ disk.Readable, err error) {
	f.Readable, err = f.FS.Open(name)
	return f, err
}

func (f failsAt) ReadAt(b []byte, at int64) (int, error) {
	if at <= f.at && f.at < at+int64(len(b)) {
		return 0, errSector
	}
	return f.Readable.ReadAt(b, at)
}

// With the mark of the save before, as after a kill, only the last change itself says that it was saved.
func TestAPageThatCannotBeReadIsNotTakenForATornOne(t *testing.T) {
	fs := memdisk.New()
	p, before := tell(t, fs, 1)
	must(t, p.Append(changeOf(2)))
	file, _ := fs.ReadFile(pagedName)
	copy(file, before)
	for at := 0; at < len(file); at += pageSize {
		if step, _, err := stepIn(failsAt{FS: diskWithPaged(file), at: int64(at)}); !errors.Is(err, errSector) {
			t.Errorf("without byte %d, it opens at step %d: %v", at, step, err)
		}
	}
}
