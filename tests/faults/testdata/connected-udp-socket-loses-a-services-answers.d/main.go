// Command datagrams answers UDP on port 6379. Given a test and Services' addresses, it runs that test against them instead.
package main

import (
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"time"
)

const port = 6379

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func serve() {
	c := must(net.ListenPacket("udp", fmt.Sprint(":", port)))
	for b := make([]byte, 100); ; {
		n, from, err := c.ReadFrom(b)
		check(err)
		switch verb, rest, _ := strings.Cut(string(b[:n]), " "); verb {
		case "call": // as one member of a cluster calls another, from its own port
			to := netip.AddrPortFrom(netip.MustParseAddr(rest), port)
			must(c.WriteTo([]byte("ping "+must(os.Hostname())), net.UDPAddrFromAddrPort(to)))
		case "ping":
			fmt.Println("ping of", rest, "from", from)
			_, _ = c.WriteTo([]byte("pong "+rest), from)
		case "pong":
			fmt.Println("answer for", rest)
		default:
			_, _ = c.WriteTo(b[:n], from)
		}
	}
}

func open() int {
	fd := must(syscall.Socket(syscall.AF_INET6, syscall.SOCK_DGRAM, 0))
	check(syscall.SetsockoptTimeval(fd, syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &syscall.Timeval{Sec: 1}))
	return fd
}

func address(text string) *syscall.SockaddrInet6 {
	return &syscall.SockaddrInet6{Addr: netip.MustParseAddr(text).As16(), Port: port}
}

// receive returns nothing after a second.
func receive(fd int) (text, sender string) {
	for b := make([]byte, 100); ; {
		n, from, err := syscall.Recvfrom(fd, b, 0)
		if err == nil {
			return string(b[:n]), netip.AddrFrom16(from.(*syscall.SockaddrInet6).Addr).String()
		}
		if err != syscall.EINTR {
			return "", ""
		}
	}
}

// connected prints how many of 20 connected sockets got an answer.
func connected(service string) {
	answered := 0
	for range 20 {
		fd := open()
		check(syscall.Connect(fd, address(service)))
		check(syscall.Sendto(fd, []byte("x"), 0, address(service)))
		if text, _ := receive(fd); text != "" {
			answered++
		}
	}
	fmt.Println(answered)
}

// senders asks each Service from one socket, and prints how many answers seemed to come from the one that was asked.
func senders(services []string) {
	fd, right := open(), 0
	for _, s := range services {
		check(syscall.Sendto(fd, []byte(s), 0, address(s)))
	}
	time.Sleep(200 * time.Millisecond)
	for range services {
		asked, sender := receive(fd)
		if fmt.Fprintf(os.Stderr, "the answer of %q came from %q\n", asked, sender); asked != "" && asked == sender {
			right++
		}
	}
	fmt.Println(right)
}

func main() {
	switch {
	case len(os.Args) < 3:
		serve()
	case os.Args[1] == "call":
		check(syscall.Sendto(open(), []byte("call "+os.Args[2]), 0, address("::1")))
	case os.Args[1] == "connected":
		connected(os.Args[2])
	default:
		senders(os.Args[2:])
	}
}
