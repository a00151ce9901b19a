package migrate

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// The password and secret of the EIP's own two vectors.
const (
	password = "𝔱𝔢𝔰𝔱𝔭𝔞𝔰𝔰𝔴𝔬𝔯𝔡🔑"
	secret   = "0x000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f"
)

func TestKeystoreVectors(t *testing.T) {
	dir := vectors.Dir(t, "eip2335")
	own, _ := filepath.Glob(filepath.Join(dir, "*.json"))
	others, _ := filepath.Glob(filepath.Join(dir, "*", "*.json"))
	if len(own) == 0 || len(others) == 0 {
		t.Fatal("no vectors")
	}
	for _, path := range append(own, others...) {
		data, _ := os.ReadFile(path)
		var given struct{ Password, Secret string }
		_ = json.Unmarshal(data, &given)
		keys, err := DecryptKeystore(data, vault.PasswordOf("\x7f\u0085"+cmp.Or(given.Password, password)+"\n"))
		if err != nil || fmt.Sprintf("%#x", keys[0].Bytes()) != cmp.Or(given.Secret, secret) {
			t.Errorf("%s: not its secret: %v", path, err)
		}
	}
}

func TestRefusals(t *testing.T) {
	good, _ := os.ReadFile(filepath.Join(vectors.Dir(t, "eip2335"), "test0.json"))
	if _, err := DecryptKeystore(good, vault.PasswordOf("testpassword")); !errors.Is(err, vault.ErrPassword) {
		t.Errorf("a wrong password gave %v", err)
	}
	for _, c := range [][3]string{
		{`{`, `[`, "no EIP-2335 keystore"},
		{`"version": 4`, `"version": 3`, "version 3"},
		{`aes-128-ctr`, `aes-128-cbc`, "not all functions"},
		{`"264d`, `"`, "wrong length"},
		{`262144`, `26214400000`, "more work"},
		{`"264d`, `"264e`, "damaged"},
		{`"9612`, `"9613`, "does not belong"},
	} {
		_, err := DecryptKeystore([]byte(strings.Replace(string(good), c[0], c[1], 1)), vault.PasswordOf(password))
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%s gave %v, want %q", c[1], err, c[2])
		}
	}
}

func FuzzDecrypt(f *testing.F) {
	zeros := strings.Repeat("00", 32)
	f.Add(fmt.Appendf(nil, `{"version":4,"crypto":{"kdf":{"function":"scrypt","params":{"dklen":32,"n":4,"r":1,"p":1}},
		"checksum":{"function":"sha256","message":%q},"cipher":{"function":"aes-128-ctr","params":{"iv":%q},"message":%[1]q}}}`, zeros, zeros[32:]))
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = parseKeystore(data) })
		if f, err := parseKeystore(data); err == nil && f.Crypto.KDF.Params.C+f.Crypto.KDF.Params.N*f.Crypto.KDF.Params.R*f.Crypto.KDF.Params.P > 1000 {
			t.Skip("slow")
		}
		if _, err := DecryptKeystore(data, vault.PasswordOf(password)); err == nil {
			t.Errorf("%s opened", data)
		}
	})
}
