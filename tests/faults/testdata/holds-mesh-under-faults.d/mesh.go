// mesh NAME serves and calls all its peers, and keeps a record. Port 9 takes "peers NAME=ADDRESS...", "stop" and "dump".
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	self    = os.Args[1]
	gap, _  = time.ParseDuration(os.Args[2])
	mu      sync.Mutex
	record  bytes.Buffer
	counter atomic.Int64
	stopped atomic.Bool
	seen    = map[string]bool{}
)

func ms() int64 { return time.Now().UnixMilli() }
func note(a ...any) {
	mu.Lock()
	fmt.Fprintln(&record, a...)
	mu.Unlock()
}
func once(key string) {
	mu.Lock()
	twice := seen[key]
	seen[key] = true
	mu.Unlock()
	if twice {
		note("WRONG", ms(), self, "got twice", key)
	}
}
func filler(n int) string {
	size := 1 + n*37%60
	if n%97 == 0 {
		size = 1 + n*7919%9000
	}
	return strings.Repeat(string(rune('a'+n%26)), size)
}

func serve(c net.Conn) {
	defer c.Close()
	r := bufio.NewReader(c)
	for n := 0; ; n++ {
		line, err := r.ReadString('\n')
		if err != nil {
			return
		}
		f := strings.Fields(line) // to, connection, number, filler
		if len(f) != 4 || f[0] != self || f[2] != strconv.Itoa(n) || f[3] != filler(n) {
			note("WRONG", ms(), self, "read", strconv.Quote(line[:min(len(line), 60)]), "for", n)
			return
		}
		if n == 0 {
			once(f[1])
		}
		fmt.Fprintln(c, self, counter.Add(1), crc32.ChecksumIEEE([]byte(line)))
	}
}

// call sends up to limit requests. A "pipe" does not wait for answers, and "nagle" writes each in two parts.
func call(name, address, kind string, id, limit int, gap time.Duration) {
	began, conn := ms(), fmt.Sprint(self, "/", kind, id)
	c, err := net.Dial("tcp", "["+address+"]:7")
	if err != nil {
		note("WRONG", ms(), self, "dial", name, err)
		return
	}
	defer c.Close()
	c.(*net.TCPConn).SetNoDelay(kind != "nagle")
	type sent struct {
		at  int64
		sum uint32
	}
	open, done := make(chan sent, 1<<16>>(16*min(len(kind)-4, 1))), make(chan bool, 1)
	go func() {
		defer close(open)
		for n := 0; n < limit && !stopped.Load(); n++ {
			line := fmt.Sprintln(name, conn, n, filler(n))
			note("S", name)
			open <- sent{map[bool]int64{true: began, false: ms()}[n == 0], crc32.ChecksumIEEE([]byte(line))}
			if kind == "nagle" {
				c.Write([]byte(line[:5]))
				line = line[5:]
			}
			c.Write([]byte(line))
			if kind != "pipe" && !<-done {
				return
			}
			time.Sleep(time.Duration(rand.Int63n(int64(2*gap) + 1)))
		}
	}()
	defer close(done)
	r := bufio.NewReader(c)
	for s := range open {
		var who string
		var count, sum int64
		line, err := r.ReadString('\n')
		if fmt.Sscan(line, &who, &count, &sum); err != nil || who != name || sum != int64(s.sum) {
			note("WRONG", ms(), conn, "to", name, "got", strconv.Quote(line), err)
			return
		}
		note("A", name, conn, count, s.at, ms())
		if kind != "pipe" {
			done <- true
		}
	}
}

func main() {
	l, _ := net.Listen("tcp", "[::]:7")
	u, _ := net.ListenPacket("udp", "[::]:7")
	control, _ := net.Listen("tcp", "[::]:9")
	go func() {
		for {
			if c, err := l.Accept(); err == nil {
				go serve(c)
			}
		}
	}()
	go func() {
		for b := make([]byte, 99); ; {
			if n, _, err := u.ReadFrom(b); err == nil {
				if once(string(b[:n])); !strings.HasPrefix(string(b[:n]), self+" ") {
					note("WRONG", ms(), self, "got the datagram", string(b[:n]))
				}
			}
		}
	}()
	go func() {
		for last := ms(); ; last = ms() {
			if time.Sleep(20 * time.Millisecond); ms()-last > 70 {
				note("FROZEN", last, ms())
			}
		}
	}()
	var calls sync.WaitGroup
	for {
		c, err := control.Accept()
		if err != nil {
			continue
		}
		line, _ := bufio.NewReader(c).ReadString('\n')
		switch f := append(strings.Fields(line), ""); f[0] {
		case "peers":
			for i, peer := range f[1 : len(f)-1] {
				name, address, _ := strings.Cut(peer, "=")
				if name == self {
					continue
				}
				calls.Go(func() { call(name, address, "pipe", i, 1<<40, gap) })
				calls.Go(func() { call(name, address, "nagle", i, 1<<40, 5*gap) })
				calls.Go(func() {
					for n := 0; !stopped.Load(); n++ {
						call(name, address, "short", i+100*n, 1, min(40*gap, 5*time.Second))
						if i%4 == 0 { // the other pairs send only TCP, and so may share a channel
							u.WriteTo(fmt.Append(nil, name, " ", self, " ", n), &net.UDPAddr{IP: net.ParseIP(address), Port: 7})
						}
					}
				})
			}
		case "stop":
			stopped.Store(true)
		case "wait":
			ended := make(chan bool)
			go func() { calls.Wait(); close(ended) }()
			select {
			case <-ended:
			case <-time.After(14 * time.Second):
				note("WRONG", ms(), self, "has calls that never ended")
			}
		case "dump":
			note("COUNTER", counter.Load())
			mu.Lock()
			c.Write(record.Bytes())
			mu.Unlock()
		}
		c.Close()
	}
}
