package tcpstate

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

// Its server gets a SYN from each of the client's machines, whose clocks differ, and both ways reorder.
func TestAClientThatMovesWhileItConnectsIsNotReset(t *testing.T) {
	const connections = 50
	client, server := newTasks(t, 2*connections)
	random := rand.New(rand.NewPCG(1, 1))
	for range connections {
		client.dial(server)
	}
	client.emit()
	for _, syn := range client.wire {
		s, _ := segment.Parse(syn)
		clock, _ := s.Timestamp()
		s.RaiseTimestamp(clock + 1000)
	}
	client.move()
	waiting := slices.Clone(client.sockets)
	for deadline := time.Now().Add(30 * time.Second); len(waiting) > 0; client, server = server, client {
		client.emit()
		random.Shuffle(len(client.wire), func(i, j int) { client.wire[i], client.wire[j] = client.wire[j], client.wire[i] })
		client.deliver(server, len(client.wire))
		for fd := server.accept(); fd != nil; fd = server.accept() {
			must(unix.Write(*fd, []byte{1}))
		}
		waiting = slices.DeleteFunc(waiting, func(fd *int) bool {
			_, err := unix.Read(*fd, make([]byte, 1))
			if err != nil && !errors.Is(err, unix.EAGAIN) {
				t.Error(err)
			}
			return !errors.Is(err, unix.EAGAIN)
		})
		if time.Now().After(deadline) {
			t.Fatalf("%d connections hang", len(waiting))
		}
	}
}

func TestCarriedConnectThatIsNeverAnsweredIsForgotten(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	fd := client.dial(server)
	client.move()
	client.close(fd)
	eventually(t, "the watch is idle", func() bool { return !client.watch.busy.Load() })
}
