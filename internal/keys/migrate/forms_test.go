package migrate

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAHistoryInOtherToolsForms(t *testing.T) {
	want, err := ParseInterchange([]byte(good), duty.Root{})
	must(t, err)
	quoted, _ := json.Marshal(good)
	answer := func(status string, history any) string {
		return fmt.Sprintf(`{"data":[{"status":%q}],"slashing_protection":%s}`, status, history)
	}
	for text, refusal := range map[string]string{
		answer("deleted", quoted): "", answer("not_active", good): "", string(quoted) + "\n": "",
		strings.NewReplacer(`"5"`, "5", `"7"`, "7", `"8"`, "8", `"9"`, "9").Replace(good): "",
		strings.Replace(good, `"pubkey":"0x`, `"pubkey":"`, 1):                            "",

		answer("ERROR", quoted):                                "MAY STILL SIGN",
		answer("error", quoted):                                "MAY STILL SIGN",
		answer("deleted", good+`,"slashing_protection":`+good): "twice",
		`{"slashing_protection":` + good + "," + good[1:]:      "that field alone",
		strings.Replace(good, `"7"`, "7.5", 1):                 "no whole decimal number",
		good + "\n" + good:                                     "a file of its own",
		"SQLite format 3\x00":                                  "export its slashing protection",
	} {
		got, err := ParseInterchange([]byte(text), duty.Root{})
		if refusal == "" && !maps.Equal(got, want) || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%s\ngave %v, %v", text, got, err)
		}
	}
}

func smallKey(t *testing.T, n byte) (secret, public []byte) {
	secret = append(make([]byte, 31), n)
	key, err := tbls.SecretKeyFromBytes(secret)
	must(t, err)
	return secret, new(key.PublicKey())[:]
}

// lock makes a keystore from the very bytes that a tool gives to the key derivation.
func lock(t *testing.T, password string, contents, public []byte) string {
	derived, err := pbkdf2.Key(sha256.New, password, []byte{1}, 1, 32)
	must(t, err)
	block, err := aes.NewCipher(derived[:16])
	must(t, err)
	iv, encrypted := make([]byte, 16), make([]byte, len(contents))
	cipher.NewCTR(block, iv).XORKeyStream(encrypted, contents)
	return fmt.Sprintf(`{"version":4,"pubkey":"%x","crypto":{
		"kdf":{"function":"pbkdf2","params":{"dklen":32,"c":1,"prf":"hmac-sha256","salt":"01"}},
		"checksum":{"function":"sha256","message":"%x"},
		"cipher":{"function":"aes-128-ctr","params":{"iv":"%x"},"message":"%x"}}}`,
		public, sha256.Sum256(slices.Concat(derived[16:], encrypted)), iv, encrypted)
}

func TestEachToolsFormOfAPasswordOpens(t *testing.T) {
	secret, public := smallKey(t, 1)
	for derivedFrom, want := range map[string]error{
		"an\u0303o": nil, "ano": nil, "a\u00f1o": nil, "\ufeffan\u0303o": nil, "ao": vault.ErrPassword,
	} {
		_, err := DecryptKeystore([]byte(lock(t, derivedFrom, secret, public)), vault.PasswordOf("a\u00f1o"))
		if !errors.Is(err, want) {
			t.Errorf("%+q gave %v", derivedFrom, err)
		}
	}
}

func TestPrysmsWalletGivesAllItsKeys(t *testing.T) {
	secret1, public1 := smallKey(t, 1)
	secret2, public2 := smallKey(t, 2)
	open := func(publics ...[]byte) ([]*tbls.SecretKey, error) {
		wallet, _ := json.Marshal(map[string][][]byte{"private_keys": {secret1, secret2}, "public_keys": publics})
		return DecryptKeystore([]byte(lock(t, "p", wallet, nil)), vault.PasswordOf("p"))
	}
	if keys, err := open(public1, public2); err != nil || len(keys) != 2 || keys[1].PublicKey() != tbls.PublicKey(public2) {
		t.Errorf("got %d keys, and %v", len(keys), err)
	}
	if _, err := open(public2, public1); err == nil {
		t.Error("keys that are not the listed ones were taken")
	}
}

func TestKeystoresInClientsFolders(t *testing.T) {
	secretA, publicA := smallKey(t, 1)
	secretB, publicB := smallKey(t, 2)
	a, b := lock(t, "pa", secretA, publicA), lock(t, "pb", secretB, publicB)
	names := strings.NewReplacer("$A", fmt.Sprintf("%#x", publicA), "$B", fmt.Sprintf("%#x", publicB))
	type files = map[string]string
	list := "- {enabled: true, voting_public_key: '$A', voting_keystore_password: pa}\n" +
		"- {enabled: true, voting_public_key: '$B', voting_keystore_password_path: s}\n"
	for name, c := range map[string]struct {
		files                     files
		paths, passwords, refusal string
	}{
		"by public key": {files{"v/$A/keystore.json": a, "v/$B/voting-keystore.json": "\ufeff" + b, "s/$A": "pa", "s/$B": "pb\r\n",
			"v/deposit_data.json": "[{}]", "v/slashing_protection.sqlite": "x"}, "v", "s", ""},
		"by file name":    {files{"k/1/x.json": a, "k/2/x.json": b, "p/1/x.txt": "pa", "p/2/x.txt": "pb"}, "k", "p", ""},
		"in one folder":   {files{"k/a.json": a, "k/b.json": b, "k/a.txt": "pa", "k/b.txt": "pb", "k/a.json.lock": ""}, "k", "k", ""},
		"beside leanXMSS": {files{"k/a.json": a, "k/b.json": b, "k/c.json": `{"crypto": {}, "scheme": "leanxmss"}`, "k/a.txt": "pa", "k/b.txt": "pb"}, "k", "k", ""},
		"in order":        {files{"a.json": a, "b.json": b, "x": "pa", "y": "pb"}, "b.json a.json", "y x", ""},
		"listed":          {files{"v/a.json": a, "v/b.json": b, "s": "pb", "v/" + definitionsFile: list}, "v", "", ""},
		"one named apart": {files{"v/a.json": a, "b.json": b, "s": "pb", "v/" + definitionsFile: list}, "v b.json", "", ""},

		"one lies elsewhere": {files{"v/a.json": a, "v/" + definitionsFile: list}, "v", "", "also runs the key"},
		"disabled":           {files{"v/a.json": a, "v/" + definitionsFile: strings.ReplaceAll(list, "true", "false")}, "v", "", "disabled"},
		"too many":           {files{"a.json": a, "x": "pa", "y": "pb"}, "a.json", "x y", "as many files as keystores"},
		"lacking":            {files{"a.json": a, "b.json": b, "s/$A": "pa"}, "a.json b.json", "s", "for b.json"},
		"broken":             {files{"v/a.json": a, "v/b.json": b[:99]}, "v", "", "cut short"},
		"none":               {files{"v/x": ""}, "v", "", "holds no"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			for path, text := range c.files {
				path = names.Replace(path)
				must(t, os.MkdirAll(filepath.Dir(path), 0o700))
				must(t, os.WriteFile(path, []byte(names.Replace(text)), 0o600))
			}
			keystores, err := FindKeystores(strings.Fields(c.paths), strings.Fields(c.passwords))
			if c.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), c.refusal) {
					t.Errorf("got %v, want %q", err, c.refusal)
				}
				return
			}
			if err != nil || len(keystores) != 2 {
				t.Fatalf("got %d keystores, and %v", len(keystores), err)
			}
			for _, keystore := range keystores {
				if keystore.Password == nil {
					password, err := vault.ReadPassword(keystore.PasswordFile, "password")
					must(t, err)
					keystore.Password = &password
				}
				_, err := DecryptKeystore(keystore.Contents, *keystore.Password)
				must(t, err)
			}
		})
	}
}
