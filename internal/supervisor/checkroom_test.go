package supervisor

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestChecksAreAdmittedByTheRoom(t *testing.T) {
	const checks = 4
	for _, c := range []struct {
		freeMiB           uint64
		hasIdle           bool
		admitted, refused int32
	}{
		{freeMiB: 40, refused: checks},
		{freeMiB: 40, hasIdle: true, admitted: 1},
		{freeMiB: 150, admitted: 1},
		{freeMiB: 400, admitted: 2},
		{freeMiB: 4000, admitted: checks},
	} {
		synctest.Test(t, func(t *testing.T) {
			var room checkRoom
			var admitted, refused atomic.Int32
			finish, ended := make(chan struct{}), make(chan struct{}, checks)
			for range checks {
				go func() {
					defer func() { ended <- struct{}{} }()
					done, err := room.admit(t.Context(), func() (uint64, error) { return c.freeMiB << 20, nil }, func() bool { return c.hasIdle })
					if err != nil {
						refused.Add(1)
						return
					}
					admitted.Add(1)
					<-finish
					done()
				}()
			}
			synctest.Wait()
			if admitted.Load() != c.admitted || refused.Load() != c.refused {
				t.Errorf("%+v: %d were admitted at once, and %d refused", c, admitted.Load(), refused.Load())
			}
			close(finish)
			for range checks { // Those that waited get their turns.
				<-ended
			}
		})
	}
}
