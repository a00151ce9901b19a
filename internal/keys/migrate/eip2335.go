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
	"slices"
	"strings"
	"unicode"

	"golang.org/x/crypto/scrypt"
	"golang.org/x/text/unicode/norm"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// mostWork is 8 times the usual cost of scrypt, which makes 2 GiB, and 64 times that of PBKDF2.
const mostWork = 1 << 24

type digits []byte

func (d *digits) UnmarshalText(text []byte) (err error) {
	*d, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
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
	if json.Unmarshal(data, &f) != nil || f.Crypto.KDF.Function == "" {
		return f, errors.New("it is damaged, or no EIP-2335 keystore")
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
		len(checksum.Message) != sha256.Size || len(encrypted.Message) != tbls.SecretKeySize:
		return f, errors.New("it is damaged: a field has the wrong length")
	case kdf.Function == "pbkdf2" && !within(float64(p.C)),
		kdf.Function == "scrypt" && (min(p.N, p.R, p.P) < 1 || !within(float64(p.N)*float64(p.R)*float64(p.P))):
		return f, errors.New("it is damaged, or its password takes more work to try than we will do")
	}
	return f, nil
}

// DecryptKeystore returns the key in a keystore. A wrong password gives an error that is vault.ErrPassword.
func DecryptKeystore(data []byte, password vault.Password) (*tbls.SecretKey, error) {
	f, err := parseKeystore(data)
	if err != nil {
		return nil, err
	}
	derived, err := derive(f.Crypto.KDF, normalise(password))
	if err != nil {
		return nil, err
	}
	encrypted := f.Crypto.Cipher
	sum := sha256.Sum256(slices.Concat(derived[16:], encrypted.Message))
	if subtle.ConstantTimeCompare(sum[:], f.Crypto.Checksum.Message) == 0 {
		return nil, fmt.Errorf("%w, or a damaged keystore", vault.ErrPassword)
	}
	block, err := aes.NewCipher(derived[:16])
	if err != nil {
		return nil, err
	}
	secret := make([]byte, tbls.SecretKeySize)
	defer clear(secret)
	cipher.NewCTR(block, encrypted.Params.IV).XORKeyStream(secret, encrypted.Message)
	key, err := tbls.SecretKeyFromBytes(secret)
	if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	// The checksum does not cover the IV.
	if public := key.PublicKey(); len(f.Pubkey) > 0 && !slices.Equal(f.Pubkey, public[:]) {
		return nil, errors.New("it is damaged: its secret does not belong to its public key")
	}
	return key, nil
}

func normalise(password vault.Password) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return -1
		}
		return r
	}, string(norm.NFKD.Bytes(password.Plaintext())))
}

// derive returns the first 32 bytes, which do not depend on how many the keystore asks for.
func derive(kdf module, password string) ([]byte, error) {
	p := kdf.Params
	if kdf.Function == "scrypt" {
		return scrypt.Key([]byte(password), p.Salt, p.N, p.R, p.P, 32)
	}
	return pbkdf2.Key(sha256.New, password, p.Salt, p.C, 32)
}
