package transfer

import (
	"context"
	"sync"
	"time"
)

// budgetBurst is the unused time that a Budget saves up, so that late wake-ups do not lower its rate.
const budgetBurst = 20 * time.Millisecond

// A Budget is what a host may send for tasks that still run. The zero Budget has no limit. Any goroutine may use it.
type Budget struct {
	mu      sync.Mutex
	rate    float64 // bytes a second, or zero
	debt    float64 // bytes, as of at
	at      time.Time
	held    bool
	changed chan struct{} // closed by the next change, if any writer waits
}

// SetRate takes bytes a second, or zero for no limit.
func (b *Budget) SetRate(now time.Time, rate uint64) {
	b.change(func() {
		b.charge(now, 0)
		b.rate = float64(rate)
	})
}

func (b *Budget) isCapped() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rate > 0
}

// Hold stops the writers, or lets them go on.
func (b *Budget) Hold(held bool) { b.change(func() { b.held = held }) }

// Charge counts bytes that could not wait.
func (b *Budget) Charge(now time.Time, bytes uint64) {
	b.change(func() { b.charge(now, float64(bytes)) })
}

func (b *Budget) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f(); b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

func (b *Budget) charge(now time.Time, bytes float64) {
	if b.rate == 0 {
		b.debt, bytes = 0, 0
	}
	b.debt = max(b.debt-b.rate*now.Sub(b.at).Seconds(), -b.rate*budgetBurst.Seconds()) + bytes
	b.at = now
}

// spend waits until nothing is owed, and charges the bytes.
func (b *Budget) spend(ctx context.Context, bytes int) error {
	for ctx.Err() == nil {
		changed, paid := b.try(time.Now(), bytes)
		if changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-paid:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// try returns what to wait for, unless it has charged the bytes.
func (b *Budget) try(now time.Time, bytes int) (changed <-chan struct{}, paid <-chan time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.charge(now, 0); b.debt > 0 {
		paid = time.After(1 + time.Duration(b.debt/b.rate*float64(time.Second)))
	} else if !b.held {
		b.charge(now, float64(bytes))
		return nil, nil
	}
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed, paid
}
