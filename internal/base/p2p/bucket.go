package p2p

import "time"

// bucket is a token bucket that starts full and can go into debt, so that a
// charge may be larger than the burst. A rate of zero is no limit.
type bucket struct {
	perSecond, burst float64
	spent            float64 // tokens missing from a full bucket
	at               time.Time
	drySince         time.Time // when it ran dry, unless it has been half full since
}

// charge takes n tokens and returns how long the debt, if any, takes to clear.
func (b *bucket) charge(now time.Time, n int) time.Duration {
	if b.perSecond <= 0 {
		return 0
	}
	b.spent = max(0, b.spent-now.Sub(b.at).Seconds()*b.perSecond) + float64(n)
	b.at = now
	return time.Duration(max(0, b.spent-b.burst) / b.perSecond * float64(time.Second))
}

// exhaustedFor reports, after a charge, whether the bucket has been kept dry for longer than limit. It then starts counting anew.
func (b *bucket) exhaustedFor(limit time.Duration) bool {
	switch {
	case b.spent <= b.burst/2:
		b.drySince = time.Time{}
	case b.spent <= b.burst: // neither dry nor recovered
	case b.drySince.IsZero():
		b.drySince = b.at
	case b.at.Sub(b.drySince) > limit:
		b.drySince = time.Time{}
		return true
	}
	return false
}

// allow takes one token, unless that would be a debt.
func (b *bucket) allow(now time.Time) bool { return b.allowN(now, 1) }

func (b *bucket) allowN(now time.Time, n int) bool {
	if b.charge(now, n) == 0 {
		return true
	}
	b.refund(n)
	return false
}

func (b *bucket) refund(n int) { b.spent = max(0, b.spent-float64(n)) }
