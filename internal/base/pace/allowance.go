package pace

import "time"

// An Allowance is a token bucket that gains a token each period, and holds a burst of them. The zero value is full.
type Allowance struct{ full time.Time }

// Has reports whether Take would succeed.
func (a *Allowance) Has(now time.Time, every time.Duration, burst int) bool {
	return a.full.Sub(now) < time.Duration(burst)*every
}

// Take spends a token, if there is one.
func (a *Allowance) Take(now time.Time, every time.Duration, burst int) bool {
	if !a.Has(now, every, burst) {
		return false
	}
	if a.full.Before(now) {
		a.full = now
	}
	a.full = a.full.Add(every)
	return true
}
