package tcpstate

import (
	"testing"
	"time"
)

func TestOutageIsNotANewConnectionsFirstRoundTrip(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c := client.dial(server)
	eventually(t, "the SYN has left", func() bool { client.emit(); return len(client.wire) > 0 })
	left := time.Now()
	eventually(t, "it has been repeated twice", func() bool { client.emit(); return info(c).Total_retrans >= 2 })
	outage, ended := time.Since(left), time.Now()
	client.deliver(server, 1)
	eventually(t, "the first is answered", func() bool {
		server.emit()
		server.deliver(client, 1)
		return info(c).State != stateSynSent
	})
	// Whatever this machine has taken since is part of the round trip.
	if rtt := time.Duration(info(c).Rtt) * time.Microsecond; rtt == 0 || rtt > time.Since(ended)+max(outage/2, time.Second) {
		t.Errorf("after an outage of %v the socket has a round trip of %v", outage, rtt)
	}
}
