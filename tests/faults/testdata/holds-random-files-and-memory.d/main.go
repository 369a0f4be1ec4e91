// This program does random things to its files, memory and sockets, keeps an account of them, and compares.
//
//	random work NAME SEED KEEPER SKIP PLACE=DIR...   works, and answers each connection to port 7 with a comparison
//	random keep                                      echoes on port 9, and on port 8 holds accounts through cold moves
//	random ask ADDRESS                               prints a worker's answer
//	random image DIR                                 makes files for an image
//
// The seed chooses the operations, but not the moments at which moves meet them.
package main

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// An operation is drawn in proportion to its weight.
type operation struct {
	name   string
	weight int
	do     func(*place)
}

// states are the names that SKIP takes beside those of operations.
var states = []string{
	"cold",          // a container's place is compared after a cold move
	"deleted",       // a file that is open or mapped loses its last name
	"deleted-below", // the same, in a directory that may go too
	"deleted-attrs", // such a file's time and extended attributes are compared
	"other-name",    // a file loses the name by which it was opened, and keeps another
	"lock-and-map",  // a mapped file gets an fcntl lock
	"beyond-end",    // a mapped file shrinks
	"private-memfd", // a memfd is mapped privately too
	"link-pipe",     // a named pipe gets a hard link
	"sticky",        // chmod sets that bit
	"rename-dir",    // a directory is renamed or exchanged
	"dir-time",      // directories' times are compared
	"reserved",      // reserved room is compared
	"holes",         // holes are compared
	"late-holes",    // even those that once held data
}

var (
	rng     *rand.Rand
	skipped []string
	doing   string
	// account is what outlasts a cold move.
	account struct {
		Steps, Starts int
		Places        []*place
		Nodes         map[int]*node
		LastID        int
	}
)

func skips(name string, p *place) bool {
	return slices.Contains(skipped, name) || p != nil && slices.Contains(skipped, name+"@"+p.Name)
}

func fail(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func must(err error) {
	if err != nil {
		_, file, line, _ := runtime.Caller(1)
		fail("%v (%s:%d)", err, file, line)
	}
}

func get[T any](v T, err error) T {
	if err != nil {
		_, file, line, _ := runtime.Caller(1)
		fail("%v (%s:%d)", err, file, line)
	}
	return v
}

func call(number uintptr, args ...uintptr) (uintptr, error) {
	var a [6]uintptr
	copy(a[:], args)
	r, _, errno := syscall.Syscall6(number, a[0], a[1], a[2], a[3], a[4], a[5])
	if errno != 0 {
		return 0, errno
	}
	return r, nil
}

func pick[T any](all ...T) (one T) {
	if len(all) > 0 {
		one = all[rng.Intn(len(all))]
	}
	return one
}

func noise(size int) []byte {
	b := make([]byte, size)
	if rng.Intn(10) > 0 {
		rng.Read(b)
	}
	return b
}

func guarded(f func()) (failure string) {
	defer func() {
		if r := recover(); r != nil {
			failure = fmt.Sprintf("WRONG at step %d, in %s: %v", account.Steps, doing, r)
		}
	}()
	f()
	return ""
}

func compare() {
	doing = "a comparison"
	checkFiles()
	checkMemory()
}

func work(name string, seed int64, places []string) {
	runtime.LockOSThread()
	debug.SetPanicOnFault(true)
	syscall.Umask(0)
	var deck []operation
	known := slices.Clone(states)
	for _, o := range slices.Concat(fileOperations, memoryOperations, socketOperations) {
		deck, known = append(deck, slices.Repeat([]operation{o}, o.weight)...), append(known, o.name)
	}
	signals, callers := make(chan os.Signal, 8), make(chan net.Conn)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGCONT)
	failure := guarded(func() {
		doing = "the start"
		for _, s := range skipped {
			if s, _, _ := strings.Cut(s, "@"); s != "" && !slices.Contains(known, s) {
				fail("SKIP has %q, which is none of %v", s, known)
			}
		}
		c := get(net.Dial("tcp", net.JoinHostPort(keeper, "8")))
		defer c.Close()
		fmt.Fprintln(c, "take", name)
		if err := gob.NewDecoder(c).Decode(&account); err != io.EOF {
			must(err)
		} else {
			account.Nodes = map[int]*node{}
		}
		account.Places = slices.DeleteFunc(account.Places, func(p *place) bool { return name != "program" && skips("cold", p) })
		adopt(places)
		account.Starts++
		rng = rand.New(rand.NewSource(seed<<16 + int64(account.Starts)))
		compare()
	})
	try := func(f func()) {
		if failure == "" {
			failure = guarded(f)
		}
	}
	step := func() {
		o, p := pick(deck...), pick(account.Places...)
		if account.Steps++; !skips(o.name, p) {
			doing = o.name + "@" + p.Name
			o.do(p)
		}
	}
	config := net.ListenConfig{}
	config.SetMultipathTCP(false) // which is refused
	listener := get(config.Listen(background, "tcp", ":7"))
	go func() {
		for {
			callers <- get(listener.Accept())
		}
	}()
	pause := time.Millisecond
	for {
		select {
		case c := <-callers:
			if try(compare); failure == "" {
				fmt.Fprintln(c, "right", account.Steps, account.Starts)
			} else {
				fmt.Fprintln(c, failure)
			}
			c.Close()
			pause = []time.Duration{1, 1, 3, 10}[account.Steps%4] * time.Millisecond // at the slowest, files grow old
		case s := <-signals:
			if try(compare); s != syscall.SIGTERM {
				continue
			}
			for range 100 {
				try(step)
			}
			c := get(net.Dial("tcp", net.JoinHostPort(keeper, "8"))).(*net.TCPConn)
			fmt.Fprintln(c, "hold", name, strings.ReplaceAll(failure, "\n", " "))
			must(gob.NewEncoder(c).Encode(&account))
			c.CloseWrite()
			io.Copy(io.Discard, c)
			endChild()
			return
		case <-time.After(pause):
			try(step)
		}
	}
}

func keep() {
	config := net.ListenConfig{}
	config.SetMultipathTCP(false)
	echo, accounts, held := get(config.Listen(background, "tcp", ":9")), get(config.Listen(background, "tcp", ":8")), map[string][]byte{}
	fmt.Println("listening")
	go func() {
		for {
			c := get(echo.Accept())
			go func() { io.Copy(c, c); c.Close() }()
		}
	}()
	for {
		c := get(accounts.Accept())
		in := bufio.NewReader(c)
		line, _ := in.ReadString('\n')
		if words := strings.Fields(line); len(words) > 1 && words[0] == "take" {
			c.Write(held[words[1]])
		} else if len(words) > 1 {
			fmt.Print(line)
			held[words[1]], _ = io.ReadAll(in)
		}
		c.Close()
	}
}

func main() {
	switch args := os.Args[2:]; os.Args[1] {
	case "work":
		keeper, skipped = args[2], strings.Split(args[3], ",")
		work(args[0], get(strconv.ParseInt(args[1], 10, 64)), args[4:])
	case "keep":
		keep()
	case "ask":
		c := get(net.DialTimeout("tcp", net.JoinHostPort(args[0], "7"), 5*time.Second))
		c.SetDeadline(time.Now().Add(30 * time.Second))
		fmt.Print(get(bufio.NewReader(c).ReadString('\n')))
	case "image":
		rng = rand.New(rand.NewSource(1))
		for _, dir := range []string{"", "/r0", "/r1", "/r0/r0", "/r1/r1"} {
			must(os.MkdirAll(args[0]+dir, 0o755))
			must(os.Symlink("r3", args[0]+dir+"/r2"))
			for _, name := range []string{"/r3", "/r4", "/r5"} {
				must(os.WriteFile(args[0]+dir+name, noise(rng.Intn(200_000)), 0o644))
			}
		}
	}
}
