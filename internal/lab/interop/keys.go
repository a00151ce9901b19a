package interop

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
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
