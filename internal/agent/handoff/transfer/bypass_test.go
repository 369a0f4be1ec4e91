package transfer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABypassKeepsToTheCapAndToHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 10 << 20
		s := NewSender(func(time.Time) {})
		s.Budget = new(Budget)
		s.Budget.SetRate(time.Now(), rate)
		copier := s.Copier(t.Context(), func(func(time.Time)) bool { return true })
		junction, counted := NewJunction(), new(atomic.Uint64)
		junction.Offer(&Bypass{Sent: counted})
		go func() {
			for {
				limit, err := copier.AllowBypassed(t.Context())
				if err != nil {
					return
				}
				copier.CountBypassed(junction, limit, limit-1)
			}
		}()
		sentIn := func(d time.Duration) uint64 {
			synctest.Wait()
			before := s.Len()
			time.Sleep(d)
			synctest.Wait()
			return s.Len() - before
		}
		for name, hold := range map[string]func(bool){"the target": s.Hold, "a state": s.Budget.Hold} {
			if sent := sentIn(time.Second); sent < rate-cappedBypassAhead || sent > rate+cappedBypassAhead {
				t.Errorf("%d bytes were sent in a second, under a cap of %d", sent, rate)
			}
			hold(true)
			if sent := sentIn(time.Minute); sent > cappedBypassAhead || !s.Paced() {
				t.Errorf("%d bytes were sent while %s held them, and they are paced: %v", sent, name, s.Paced())
			}
			hold(false)
		}
		synctest.Wait()
		if counted.Load() != s.Len() || s.Confirmed() != s.Len()-1 || !s.Waiting() {
			t.Errorf("of %d bytes, %d are counted and %d confirmed", s.Len(), counted.Load(), s.Confirmed())
		}
	})
}
