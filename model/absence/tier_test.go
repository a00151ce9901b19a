package absence

import "github.com/splitkey/splitkey/internal/lab/tier"

var _ = tier.Default(tier.Slow)
