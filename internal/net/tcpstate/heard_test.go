package tcpstate

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

func TestOnlyDataThatThePeerHasAcknowledgedIsLeftOut(t *testing.T) {
	client, server := newTasks(t, 1)
	client.stopTimers()
	c, s := connection(client, server)
	other, _ := connection(client, server)
	must(0, client.watch.Prepare(t.Context()))
	must(unix.Write(*c, noise[:100]))
	client.emit()
	client.deliver(server, len(client.wire))
	must(unix.Write(*s, noise[:10]))
	server.emit() // which is held for the client
	must(unix.Write(*c, noise[:200]))
	must(unix.Write(*other, noise[:300]))
	client.move()

	sizes := func(packets [][]byte) (all []int) {
		for _, p := range packets {
			if s, _ := segment.Parse(p); len(s.Data()) > 0 {
				all = append(all, len(s.Data()))
			}
		}
		slices.Sort(all)
		return all
	}
	before := sizes(client.wire)
	if after := sizes(Unheard(client.wire, slices.Values(server.wire))); !slices.Equal(before, []int{100, 200, 300}) || !slices.Equal(after, before[1:]) {
		t.Errorf("of segments of %v bytes, %v are sent", before, after)
	}
}
