// Package migrate has the two formats in which a validator moves between Splitkey and other clients. It opens EIP-2335
// keystores, which hold a whole key, and it reads and writes EIP-3076 signing histories. Of a history it keeps only each
// validator's low watermark, like the slashing store. The EIP calls that the minimal strategy.
package migrate

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/scrypt"
	"golang.org/x/text/unicode/norm"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// mostWork is 8 times the usual cost of scrypt, which makes 2 GiB, and 64 times that of PBKDF2.
const mostWork = 1 << 24

// mostBlocks bounds scrypt's r * p. Beside its table, scrypt takes 128 * r * (p + 2) bytes, and so 24 MiB at most.
const mostBlocks = 1 << 16

type digits []byte

func (d *digits) UnmarshalText(text []byte) (err error) {
	*d, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	if err != nil {
		return errors.New("a field that should be hex is not")
	}
	return nil
}

// module is one step of opening a keystore, with the parameters of all the functions that we know.
type module struct {
	Function string
	Message  digits
	Params   struct {
		DKLen, N, R, P, C int
		PRF               string
		Salt, IV          digits
	}
}

type keystoreFile struct {
	Version int
	Pubkey  digits
	Crypto  struct{ KDF, Checksum, Cipher module }
}

// parseKeystore never quotes more than a function's name: it may have been given a file of secrets by mistake.
func parseKeystore(data []byte) (f keystoreFile, err error) {
	var wallet struct{ Crypto struct{ KDF string } }
	if json.Unmarshal(data, &wallet) == nil && wallet.Crypto.KDF != "" {
		return f, errors.New("it is the keystore of an account, and no EIP-2335 keystore of a validator")
	}
	if err := typed.JSON(data, &f); err != nil {
		return f, fmt.Errorf("it is no EIP-2335 keystore: %w", err)
	}
	if f.Crypto.KDF.Function == "" {
		return f, errors.New("it is no EIP-2335 keystore, which has a field named crypto")
	}
	kdf, checksum, encrypted := f.Crypto.KDF, f.Crypto.Checksum, f.Crypto.Cipher
	p := kdf.Params
	within := func(work float64) bool { return work >= 1 && work <= mostWork }
	switch {
	case f.Version != 4:
		return f, fmt.Errorf("it is of version %d, and a validator's keystore is of version 4", f.Version)
	case kdf.Function != "scrypt" && (kdf.Function != "pbkdf2" || p.PRF != "hmac-sha256"),
		checksum.Function != "sha256", encrypted.Function != "aes-128-ctr":
		return f, fmt.Errorf("it uses %.20q, %.20q and %.20q, which are not all functions of EIP-2335",
			kdf.Function, checksum.Function, encrypted.Function)
	case p.DKLen < 32 || len(encrypted.Params.IV) != aes.BlockSize ||
		len(checksum.Message) != sha256.Size || len(encrypted.Message) < tbls.SecretKeySize:
		return f, errors.New("it is damaged: a field has the wrong length")
	case kdf.Function == "pbkdf2" && !within(float64(p.C)),
		kdf.Function == "scrypt" && (min(p.N, p.R, p.P) < 1 || !within(float64(p.N)*float64(p.R)*float64(p.P)) || p.R*p.P > mostBlocks):
		return f, errors.New("it is damaged, or its password takes more work to try than we will do")
	}
	return f, nil
}

// DecryptKeystore returns the key in a keystore, or all the keys in a wallet of Prysm's.
// A wrong password gives an error that is vault.ErrPassword.
func DecryptKeystore(data []byte, password vault.Password) ([]*tbls.SecretKey, error) {
	f, err := parseKeystore(data)
	if err != nil {
		return nil, err
	}
	contents, err := f.decrypt(password)
	if err != nil {
		return nil, err
	}
	defer clear(contents)
	if len(contents) > tbls.SecretKeySize {
		return parseWallet(contents)
	}
	key, err := checkedKey(contents, f.Pubkey)
	return []*tbls.SecretKey{key}, err
}

func (f keystoreFile) decrypt(password vault.Password) ([]byte, error) {
	encrypted := f.Crypto.Cipher
	for _, form := range passwordForms(password) {
		derived, err := derive(f.Crypto.KDF, form)
		if err != nil {
			return nil, err
		}
		sum := sha256.Sum256(slices.Concat(derived[16:], encrypted.Message))
		if subtle.ConstantTimeCompare(sum[:], f.Crypto.Checksum.Message) == 0 {
			continue
		}
		block, err := aes.NewCipher(derived[:16])
		if err != nil {
			return nil, err
		}
		contents := make([]byte, len(encrypted.Message))
		cipher.NewCTR(block, encrypted.Params.IV).XORKeyStream(contents, encrypted.Message)
		return contents, nil
	}
	return nil, vault.ErrPassword
}

// checkedKey holds a secret against its public key, if there is one. The checksum does not cover the IV.
func checkedKey(secret, public []byte) (*tbls.SecretKey, error) {
	key, err := tbls.SecretKeyFromBytes(secret)
	if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	if derived := key.PublicKey(); len(public) > 0 && !slices.Equal(public, derived[:]) {
		return nil, errors.New("it is damaged: its secret does not belong to its public key")
	}
	return key, nil
}

// parseWallet reads what Prysm encrypts in all-accounts.keystore.json. No error quotes it.
func parseWallet(contents []byte) ([]*tbls.SecretKey, error) {
	var wallet struct {
		Secrets [][]byte `json:"private_keys"`
		Publics [][]byte `json:"public_keys"`
	}
	if json.Unmarshal(contents, &wallet) != nil || len(wallet.Secrets) != len(wallet.Publics) {
		return nil, errors.New("its secret has the wrong length for a validator's key, and is no wallet of Prysm's")
	}
	if len(wallet.Secrets) == 0 {
		return nil, errors.New("it is a wallet of Prysm's with no key in it")
	}
	keys := make([]*tbls.SecretKey, len(wallet.Secrets))
	for i, secret := range wallet.Secrets {
		var err error
		keys[i], err = checkedKey(secret, wallet.Publics[i])
		if clear(secret); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// passwordForms returns each text that some tool derives a key from, given this password. The EIP's comes first.
// The library of Prysm and SSV drops accents, and tools from before the EIP's rule take the bytes as they are.
func passwordForms(password vault.Password) (forms []string) {
	for _, spelling := range password.Spellings() {
		decomposed := string(norm.NFKD.Bytes(spelling))
		for _, form := range []string{dropControls(decomposed), dropControls(dropMarks(spelling)), string(spelling)} {
			if !slices.Contains(forms, form) {
				forms = append(forms, form)
			}
		}
	}
	return forms
}

func dropControls(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), "")
}

// dropMarks keeps only the first code point of each decomposed character.
func dropMarks(text []byte) string {
	var characters norm.Iter
	var bases []rune
	for characters.Init(norm.NFKD, text); !characters.Done(); {
		base, _ := utf8.DecodeRune(characters.Next())
		bases = append(bases, base)
	}
	return string(bases)
}

// derive returns the first 32 bytes, which do not depend on how many the keystore asks for.
func derive(kdf module, password string) ([]byte, error) {
	p := kdf.Params
	if kdf.Function == "scrypt" {
		defer runtime.GC() // so that the next keystore gets the same memory
		return scrypt.Key([]byte(password), p.Salt, p.N, p.R, p.P, 32)
	}
	return pbkdf2.Key(sha256.New, password, p.Salt, p.C, 32)
}
