package node

import (
	"net"
	"testing"
)

func TestSocketsShowTheirQueueAndDrops(t *testing.T) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetReadBuffer(8 << 10); err != nil {
		t.Fatal(err)
	}
	s := findSockets()
	if queued, dropped := s.queue(); len(s) != 1 || queued != 0 || dropped != 0 {
		t.Fatalf("%d new sockets hold %d bytes and have dropped %d datagrams", len(s), queued, dropped)
	}
	for range 100 {
		if _, err := conn.WriteTo(make([]byte, 1000), conn.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	if queued, dropped := s.queue(); queued < 1000 || dropped == 0 {
		t.Errorf("a flooded socket holds %d bytes and has dropped %d datagrams", queued, dropped)
	}
}
