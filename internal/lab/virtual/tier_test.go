package virtual_test

import "github.com/splitkey/splitkey/internal/lab/tier"

// Hundreds of these tests take a second or more, so `make test` runs only those that are marked Quick.
var _ = tier.Default(tier.Slow)
