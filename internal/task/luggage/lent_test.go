package luggage

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestNewWatchOfTheSameDeviceGoesOnResending(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.stopTimers()
	c, s := connection(client, server)
	if client.watch.Stalled() != nil {
		t.Error("a task that is not stalled has luggage")
	}
	client.watch.Unanswered(server.id.Addr())
	must(unix.Write(*c, noise[:100]))
	client.lose()
	eventually(t, "it has stalled", func() bool { return client.watch.Stalled() != nil })
	for range 2 {
		l := must(Parse(client.watch.Stalled().Append(nil)))
		client.watch.Attach(nil)
		client.watch = NewWatch(client.id)
		client.watch.Attach(client.stack)
		client.watch.Inherit(l)
	}
	client.mu.Lock()
	client.resent = nil
	client.mu.Unlock()
	eventually(t, "the data arrives", func() bool {
		client.relayResent(server)
		return unread(s) == 100
	})
}
