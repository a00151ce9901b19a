package manifest

import (
	"path/filepath"
	"testing"
)

func TestOnlyTheVeryDefinitionThatWasVerifiedIsSparedItsFoundersSignatures(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pool.json")
	reload := func(d PoolDefinition, verified Digest) error {
		must(0, Save(path, d))
		_, _, err := ReloadPoolDefinition(path, func(pool Digest) bool { return pool == verified })
		return err
	}
	sound, damaged := signedSamples("").definition, signedSamples("").definition
	damaged.Operators[0].Signature[0]++
	expect(t, reload(sound, sound.ID()), "")
	expect(t, reload(damaged, sound.ID()), "definition is not as")

	forged, _ := damaged.Sign(hotKey)
	expect(t, reload(forged, sound.ID()), "not as its operator signed")
	expect(t, reload(forged, forged.ID()), "") // which shows that no founder's signature is checked then
}
