package vault

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const (
	phrase = "correct horse battery staple"
	secret = "the contents of the vault"
)

func newVault(t testing.TB, fs disk.FS, cost Cost) (*Vault, []byte) {
	t.Helper()
	v, err := Create(fs, "v", "operator", PasswordOf(phrase), cost, []byte(secret))
	if err != nil {
		t.Fatal(err)
	}
	file, _ := fs.ReadFile("v")
	return v, file
}

func TestAVaultKeepsWhatWasLastSaved(t *testing.T) {
	tier.Slow(t)
	fs := memdisk.New()
	v, first := newVault(t, fs, Strong)
	must(t, v.Save([]byte(secret)))
	if second, _ := fs.ReadFile("v"); bytes.Equal(first, second) || bytes.Contains(second, []byte(secret)) {
		t.Error("the contents are in the clear, or a nonce was used twice")
	}
	must(t, v.Save([]byte("later")))
	if _, err := Create(fs, "v", "operator", PasswordOf(phrase), Light, nil); !errors.Is(err, ErrExists) {
		t.Errorf("creating it again gave %v", err)
	}
	_, contents, err := Open(fs.Durable(), "v", "operator", PasswordOf(phrase))
	if string(contents) != "later" || !slices.Equal(fs.Durable().Names(), []string{"v"}) {
		t.Errorf("found %q, %v, among %v", contents, err, fs.Names())
	}
}

func TestAPowerCutLeavesTheOldContentsOrTheNew(t *testing.T) {
	for steps, done := 0, false; !done; steps++ {
		fs := memdisk.New()
		v, _ := newVault(t, fs, Light)
		left := steps
		fs.SetHook(func(memdisk.Op) error {
			if left--; left < 0 {
				return errors.New("no power")
			}
			return nil
		})
		done = v.Save([]byte("new")) == nil
		fs.SetHook(nil)
		for seed := range uint64(20) {
			after := fs.Clone()
			after.PowerCut(rand.New(rand.NewPCG(seed, 0)))
			_, contents, err := Open(after, "v", "operator", PasswordOf(phrase))
			if string(contents) != "new" && (done || string(contents) != secret) {
				t.Fatalf("cut after %d steps: %q, %v", steps, contents, err)
			}
		}
	}
}

func TestAPowerCutLeavesTheOldPasswordOrTheNew(t *testing.T) {
	const nextPhrase = "another horse altogether"
	for steps, done := 0, false; !done; steps++ {
		fs := memdisk.New()
		v, _ := newVault(t, fs, Light)
		next, err := v.WithPassword(PasswordOf(nextPhrase), Light)
		must(t, err)
		left := steps
		fs.SetHook(func(memdisk.Op) error {
			left--
			if left < 0 {
				return errors.New("no power")
			}
			return nil
		})
		done = next.Save([]byte(secret)) == nil
		fs.SetHook(nil)
		for seed := range uint64(20) {
			after := fs.Clone()
			after.PowerCut(rand.New(rand.NewPCG(seed, 0)))
			_, withOld, _ := Open(after, "v", "operator", PasswordOf(phrase))
			_, withNext, _ := Open(after, "v", "operator", PasswordOf(nextPhrase))
			if string(withOld)+string(withNext) != secret || done && withOld != nil {
				t.Fatalf("cut after %d steps: the old password gives %q, and the new one %q", steps, withOld, withNext)
			}
		}
	}
}

func resum(file []byte) []byte {
	body := slices.Clone(file[:len(file)-sha256.Size])
	sum := sha256.Sum256(body)
	return append(body, sum[:]...)
}

func TestEachRefusalHasItsReason(t *testing.T) {
	_, good := newVault(t, memdisk.New(), Light)
	edit := func(old, new string) []byte { return bytes.Replace(good, []byte(old), []byte(new), 1) }
	for name, c := range map[string]struct {
		file     []byte
		password string
		mode     os.FileMode
		want     error
	}{
		"good":           {good, phrase, 0o400, nil},
		"wrong password": {good, phrase + "!", 0o600, ErrPassword},
		"cut short":      {good[:len(good)-1], phrase, 0o600, ErrDamaged},
		"changed":        {edit("\n\x00", "\n\x01"), phrase, 0o600, ErrDamaged},
		"too costly":     {resum(edit("\n\x00", "\n\x7f")), phrase, 0o600, ErrDamaged},
		"empty":          {nil, phrase, 0o600, ErrForeign},
		"other kind":     {resum(edit("operator", "guardian")), phrase, 0o600, ErrForeign},
		"other version":  {edit("v1", "v2"), phrase, 0o600, ErrVersion},
		"readable":       {good, phrase, 0o644, ErrExposed},
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "v"), c.file, c.mode))
		must(t, os.Chmod(filepath.Join(dir, "v"), c.mode))
		fs, _ := disk.OS(dir)
		if _, _, err := Open(fs, "v", "operator", PasswordOf(c.password)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if _, _, err := Open(memdisk.New(), "v", "operator", PasswordOf(phrase)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing vault gave %v", err)
	}
	relabelled := memdisk.New()
	must(t, disk.Replace(relabelled, "v", resum(edit("operator", "guardian"))))
	if _, _, err := Open(relabelled, "v", "guardian", PasswordOf(phrase)); err == nil {
		t.Error("a vault was passed off as another kind")
	}
}

func TestPasswordFiles(t *testing.T) {
	for _, c := range []struct {
		text    string
		mode    os.FileMode
		refusal string
	}{
		{phrase, 0o600, ""},
		{phrase + "\r\n", 0o400, ""},
		{phrase, 0o644, "chmod 600"},
		{"correct\n", 0o600, "too short"},
		{strings.Repeat(phrase, 99), 0o600, "no password file"},
	} {
		path := filepath.Join(t.TempDir(), "p")
		must(t, os.WriteFile(path, []byte(c.text), c.mode))
		must(t, os.Chmod(path, c.mode))
		p, err := ChoosePassword(path, "password")
		if said := fmt.Sprint(err); !strings.Contains(said, c.refusal) || strings.Contains(said, "correct") || c.refusal == "" && string(p.Plaintext()) != phrase {
			t.Errorf("%q in mode %o: %v", c.text, c.mode, err)
		}
	}
	if _, err := ReadPassword(phrase, "password"); !errors.Is(err, os.ErrNotExist) || strings.Contains(err.Error(), phrase) {
		t.Errorf("a password in place of its file gave %v", err)
	}
}

func TestAPersonIsAskedAgainAfterASlipInANewPassword(t *testing.T) {
	typed := []string{"short", phrase + "1", phrase + "2", phrase, phrase}
	var shown string
	person := func(question string) (Password, error) {
		shown += question
		if len(typed) == 0 {
			return Password{}, ErrNoTerminal
		}
		next := typed[0]
		typed = typed[1:]
		return PasswordOf(next), nil
	}
	p, err := chooseByAsking(person, "password")
	must(t, err)
	if string(p.Plaintext()) != phrase || !strings.Contains(shown, "too short") || !strings.Contains(shown, "differ") {
		t.Errorf("chose %q, after showing %q", p.Plaintext(), shown)
	}
	if _, err := chooseByAsking(person, "password"); !errors.Is(err, ErrNoTerminal) {
		t.Errorf("with nobody to ask: %v", err)
	}
}

func TestAPasswordIsNeverShown(t *testing.T) {
	p := PasswordOf(phrase)
	var out bytes.Buffer
	for _, value := range []any{p, &p, struct{ p Password }{p}, []Password{p}} {
		for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q"} {
			fmt.Fprintf(&out, verb, value)
		}
		slog.New(slog.NewJSONHandler(&out, nil)).Info("", "p", value)
	}
	if strings.Contains(out.String(), "horse") {
		t.Error(out.String())
	}
}

func FuzzVault(f *testing.F) {
	_, good := newVault(f, memdisk.New(), Light)
	f.Add(good[:len(good)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		file := resum(slices.Concat(body, make([]byte, sha256.Size)))
		allocation.Check(t, file, func() { _, _, _, _ = parse(file, "operator") })
		header, d, encrypted, err := parse(file, "operator")
		if err == nil && (!d.Cost.bearable() || !bytes.Equal(slices.Concat(header, encrypted), body)) {
			t.Errorf("%q was read as %q, %v, %q", body, header, d, encrypted)
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	for _, cost := range []Cost{Light, {64 << 10, 3, 4}, Strong, {2 << 20, 1, 4}} {
		b.Run(fmt.Sprint(cost), func(b *testing.B) {
			fs := memdisk.New()
			newVault(b, fs, cost)
			for b.Loop() {
				if _, _, err := Open(fs, "v", "operator", PasswordOf(phrase)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkSave(b *testing.B) {
	for _, size := range []int{300 << 10, 3 << 20, 30 << 20} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			fs, _ := disk.OS(b.TempDir())
			v, _ := newVault(b, fs, Light)
			contents := make([]byte, size)
			for b.Loop() {
				if err := v.Save(contents); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
