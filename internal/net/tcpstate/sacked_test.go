package tcpstate

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

func TestMovedSocketDoesNotRenege(t *testing.T) {
	const segments, size = 8, 1000
	for name, c := range map[string]struct {
		before, after []int // the segments that arrive; a negative one is damaged
		aborts        bool
	}{
		"the first is lost":  {before: []int{1, 2, 3, 4, 5, 6, 7}, after: []int{0}},
		"two gaps":           {before: []int{0, 2, 3, 5, 6, 7}, after: []int{1, 4}},
		"gaps close":         {before: []int{1, 7, 5, 0, 6, 5, 3, 4}, after: []int{2}},
		"after an abort":     {before: []int{0, 2, 3, 4, 5, 6, 7}, after: []int{1}, aborts: true},
		"damaged alone":      {before: []int{0, 2, -3, 4, 5, 6, 7}, after: []int{1, 3}},
		"damaged first":      {before: []int{0, -2, 2, 4, 5, 6, 7}, after: []int{1, 2, 3}},
		"damaged last":       {before: []int{0, 2, -2, 4, 5, 6, 7}, after: []int{1, 2, 3}},
		"damaged in the gap": {before: []int{0, 2, 3, -1, 4, 5, 6, 7}, after: []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, server := newTasks(t, 1)
			client.stopTimers()
			out := client.dial(server)
			must(0, unix.SetsockoptString(*out, unix.SOL_TCP, unix.TCP_CONGESTION, "reno")) // which does not pace
			exchange(client, server)
			exchange(client, server)
			in := server.accept()
			must(0, server.Inside(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_comp_sack_nr", []byte("0"), 0) }))
			must(0, server.watch.Prepare(t.Context()))
			for part := range slices.Chunk(noise[:segments*size], size) {
				must(unix.Write(*out, part))
			}
			client.emit()
			sent := client.wire
			arrive := func(order []int) {
				for _, i := range order {
					s, _ := segment.Parse(slices.Clone(sent[max(i, -i)]))
					if i < 0 {
						s.Data()[0]++
					}
					client.wire = [][]byte{s.Packet}
					client.deliver(server, 1)
					server.emit()
				}
			}
			if arrive(c.before); c.aborts {
				server.abort()
			} else {
				server.move()
			}
			arrive(c.after)
			got := make([]byte, segments*size)
			if n := must(unix.Read(*in, got)); !bytes.Equal(got, noise[:len(got)]) {
				t.Errorf("it read %d bytes of %d, or wrong ones", n, len(got))
			}
		})
	}
}
