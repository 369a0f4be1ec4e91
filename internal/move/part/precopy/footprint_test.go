package precopy

import "testing"

func TestAMoveMayAddOnlyWhatALimitLeavesRoomFor(t *testing.T) {
	for _, c := range []struct{ size, limit, allowed, ignored uint64 }{
		{size: 32, allowed: 64, ignored: 4},
		{size: 4096, allowed: 256, ignored: 128},
		{size: 32, limit: 256, allowed: 16, ignored: 4},
		{size: 1016, limit: 1024, allowed: 4, ignored: 4},
		{size: 1023, limit: 1024, allowed: 1, ignored: 1},
		{size: 4096, limit: 1024, allowed: 64, ignored: 64},
	} {
		size, limit := c.size*mebibyte, c.limit*mebibyte
		if allowed, ignored := allowance(size, limit)/mebibyte, negligible(size, limit)/mebibyte; allowed != c.allowed || ignored != c.ignored {
			t.Errorf("got %d and %d MiB for %+v", allowed, ignored, c)
		}
	}
}
