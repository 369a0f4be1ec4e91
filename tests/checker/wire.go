package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// badWire sends a tenth of all datagrams through a relay that delays, reorders, duplicates and replays, and loses nothing.
func badWire() {
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0))
	request := must(unix.NewIfreq("wire"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		die(err)
	}
	tun := os.NewFile(uintptr(fd), "wire")
	sh(`sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.wire.rp_filter=0 net.ipv4.conf.all.send_redirects=0
		ip link set wire txqueuelen 16384 up; ip route add default dev wire table 100`)
	sh(`ip rule add fwmark 1 table 100; nft 'add table ip wire; add chain ip wire pre { type filter hook prerouting priority 1; }
		add rule ip wire pre iifname != "wire" meta l4proto udp numgen random mod 10 0 meta mark set 1'`)
	put("wire", M{})
	go func() {
		for b := make([]byte, 2000); ; {
			n := must(tun.Read(b))
			later := func(most time.Duration) {
				p := slices.Clone(b[:n])
				time.AfterFunc(rand.N(most), func() { _, _ = tun.Write(p) })
			}
			if rand.IntN(20) == 0 {
				later(300 * time.Millisecond)
			} else {
				later(10 * time.Millisecond)
			}
			switch r := rand.IntN(100); {
			case r < 15:
				later(50 * time.Millisecond)
			case r < 30:
				later(10 * time.Second)
			}
		}
	}()
}
