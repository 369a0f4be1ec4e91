package namespaces

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/transport"
)

// The kernel keeps datagrams for an address that does not answer ARP, and charges them to their socket.
func TestDeadNeighboursDoNotBlockASocket(t *testing.T) {
	need(t, "ip")
	ns := must(netns.NewPrivate())
	defer ns.Close()
	must(0, ns.Do(func() error {
		return exec.Command("sh", "-ec", `ip link add near type veth peer name far
					ip address add 10.9.0.1/24 dev near; ip link set near up; ip link set far up`).Run()
	}))
	var dropped int
	var live *net.UDPConn
	must(0, ns.Do(func() error {
		live = must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("10.9.0.1:7001"))))
		conn := must(transport.OS.ListenPacket(must(addr.ParseLocator("10.9.0.1:7000"))))
		defer conn.Close()
		for dead := range 120 { // three racks
			to, data := must(addr.ParseLocator(fmt.Sprintf("10.9.0.%d:7000", 2+dead))), make([]byte, 1300)
			for range 100 {
				conn.Send([]transport.Datagram{{To: to, Data: data}})
			}
		}
		dropped = conn.Send([]transport.Datagram{{To: must(addr.ParseLocator("10.9.0.1:7001")), Data: []byte("alive")}})
		return nil
	}))
	defer live.Close()
	if dropped != 0 {
		t.Fatal("the datagram for a live node was dropped")
	}
	if got, _, err := receive(live, hung); string(got) != "alive" {
		t.Fatalf("the live node got %q, %v", got, err)
	}
}
