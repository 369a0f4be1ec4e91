//go:build ignore

// Command feed sends a datagram every 100 ms to each socket that has written to its port 6379. Given a Service's address, it
// subscribes there once with each of twelve unconnected sockets. Port 8080 then says how many last heard from which address.
package main

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"time"
)

func listen(port int) *net.UDPConn {
	c, err := net.ListenUDP("udp", &net.UDPAddr{Port: port})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func publish() {
	c := listen(6379)
	for b := make([]byte, 9); ; {
		_, to, _ := c.ReadFromUDPAddrPort(b)
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				_, _ = c.WriteToUDPAddrPort([]byte("news"), to)
			}
		}()
	}
}

func main() {
	if len(os.Args) < 2 {
		publish()
	}
	var mu sync.Mutex
	var heard [12]netip.Addr
	for i := range heard {
		c := listen(0)
		_, _ = c.WriteToUDPAddrPort([]byte("x"), netip.AddrPortFrom(netip.MustParseAddr(os.Args[1]), 6379))
		go func() {
			for b := make([]byte, 9); ; {
				_, from, _ := c.ReadFromUDPAddrPort(b)
				mu.Lock()
				heard[i] = from.Addr()
				mu.Unlock()
			}
		}()
	}
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		counts := map[string]int{}
		for _, from := range heard {
			counts[from.String()]++
		}
		fmt.Fprint(w, counts)
	})))
}
