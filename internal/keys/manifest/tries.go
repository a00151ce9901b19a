package manifest

// MostTries is how many ids a new validator has. The log lets a delegated key order an id only once, so a pool that must
// exchange a member orders another. They differ only in their last two bits, which tells any folder that they belong together.
const MostTries = 4

// TryGroup returns what all tries of a validator have in common.
func TryGroup(validatorID Digest) Digest {
	validatorID[len(validatorID)-1] &^= MostTries - 1
	return validatorID
}

// TriesOf returns all ids of the validator that has this one.
func TriesOf(validatorID Digest) []Digest {
	tries := make([]Digest, MostTries)
	for try := range tries {
		tries[try] = TryGroup(validatorID)
		tries[try][len(validatorID)-1] |= byte(try)
	}
	return tries
}
