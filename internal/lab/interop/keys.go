package interop

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

var blsOrder, _ = new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)

// genesisKey is the well-known key of a test chain's validator: the hash of its index, both little-endian.
func genesisKey(i index) (*tbls.SecretKey, error) {
	hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, uint64(i)), make([]byte, 24)...))
	slices.Reverse(hash[:])
	n := new(big.Int).SetBytes(hash[:])
	return tbls.SecretKeyFromBytes(n.Mod(n, blsOrder).FillBytes(hash[:]))
}

// KeystoreOf returns a key as EIP-2335 has it, ready for JSON. Its key is no secret, so the derivation is cheap.
func KeystoreOf(key *tbls.SecretKey, password string) (any, error) {
	const rounds = 1000
	random := make([]byte, 64)
	_, _ = rand.Read(random) // never fails
	salt, iv, id := random[:32], random[32:48], random[48:]
	derived, err := pbkdf2.Key(sha256.New, password, salt, rounds, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived[:16])
	if err != nil {
		return nil, err
	}
	secret := key.Bytes()
	cipher.NewCTR(block, iv).XORKeyStream(secret, secret)
	checksum, public := sha256.Sum256(append(derived[16:], secret...)), key.PublicKey()

	type object = map[string]any
	module := func(function string, params object, message []byte) object {
		return object{"function": function, "params": params, "message": hex.EncodeToString(message)}
	}
	return object{
		"version": 4, "path": "", "pubkey": hex.EncodeToString(public[:]),
		"uuid": fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]),
		"crypto": object{
			"kdf":      module("pbkdf2", object{"dklen": 32, "c": rounds, "prf": "hmac-sha256", "salt": hex.EncodeToString(salt)}, nil),
			"checksum": module("sha256", object{}, checksum[:]),
			"cipher":   module("aes-128-ctr", object{"iv": hex.EncodeToString(iv)}, secret),
		},
	}, nil
}

// writeKeystores puts the genesis validators from first up to end into a folder, and returns the files' names.
func (s *site) writeKeystores(dir string, first, end index) (names []string, _ error) {
	for i := first; i < end; i++ {
		key, err := genesisKey(i)
		if err != nil {
			return nil, err
		}
		keystore, err := KeystoreOf(key, password)
		if err != nil {
			return nil, err
		}
		name := fmt.Sprintf("%s/%d.json", dir, i)
		if err := s.writeJSON(name, keystore); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// startValidator has Prysm's validator client run the genesis validators from first up to end.
// The client takes keys only from a wallet, which is made at the first start under a name.
func (s *site) startValidator(ctx context.Context, name string, first, end index, flags ...string) (*service, error) {
	wallet, keys, passwordFile := name+"-wallet", name+"-keystores", name+"-password"
	walletFlags := []string{"--wallet-dir=" + wallet, "--wallet-password-file=" + passwordFile}
	if _, err := os.Stat(s.path(wallet)); err != nil {
		_, err := s.writeKeystores(keys, first, end)
		if err := errors.Join(err, s.write(passwordFile, []byte(password))); err != nil {
			return nil, err
		}
		args := []string{"accounts", "import", "--keys-dir=" + keys, "--account-password-file=" + passwordFile, "--accept-terms-of-use"}
		if err := s.run(ctx, wallet, "validator", append(args, walletFlags...)...); err != nil {
			return nil, err
		}
	}
	return s.start(name, "validator", slices.Concat(flags, walletFlags, prysmFlags, []string{"--datadir=" + name, "--disable-monitoring"})...)
}
