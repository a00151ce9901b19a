package adversary

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

func TestSmallPointIsOnTheCurveAndOfOrderThirteen(t *testing.T) {
	// The weights at 13 and 14 are 14 and -13, which leave such a point as it is.
	sum, err := tbls.Combine([]tbls.Partial{{X: 13, Point: smallPoint()}, {X: 14, Point: infinity}})
	if err != nil || sum != smallPoint().Compress() || sum == infinity.Compress() {
		t.Errorf("14 times the point is %v (error: %v)", sum, err)
	}
}
