package main

// Programs that use Dial and Listen. They call each other and the echo tasks, which move.

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/host"
)

var programs []*node

func startPrograms() {
	for i := range 2 {
		n := newNode(fmt.Sprint("p", i), "host", 7420)
		n.rack, n.program = "programs", true
		programs = append(programs, n)
		n.wanted.Store(true)
		n.start()
	}
}

// programMain takes its name, its locator, its journal and the first echo task's identifier.
func programMain(args []string) {
	openJournal(args[2])
	ctx, stop := signal.NotifyContext(background, syscall.SIGTERM)
	defer stop()
	a, err := host.Start(ctx, host.Config{Cluster: followKeys(), Name: args[0], Rack: "programs",
		Listen: must(addr.ParseLocator(args[1])), Transient: true, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))})
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	go func() {
		l, err := a.Listen(ctx)
		for ; err != nil; l, err = a.Listen(ctx) {
			time.Sleep(200 * time.Millisecond)
		}
		note("LISTEN %d", uint64(l.ID()))
		ensure(os.WriteFile("data/next-"+args[0], fmt.Append(nil, uint64(l.ID())), 0o644))
		ensure(os.Rename("data/next-"+args[0], "data/listener-"+args[0]))
		for c, err := l.Accept(background); err == nil; c, err = l.Accept(background) {
			go answer(c)
		}
	}()
	var wg sync.WaitGroup
	for i := range 4 {
		wg.Go(func() {
			for ; !quiet.Load() && ctx.Err() == nil; time.Sleep(rand.N(150 * time.Millisecond)) {
				peer := must(strconv.ParseUint(args[3], 10, 64)) + rand.Uint64N(echoes)
				if files := must(filepath.Glob("data/listener-*")); i%2 == 0 && len(files) > 0 {
					peer = must(strconv.ParseUint(string(must(os.ReadFile(files[rand.IntN(len(files))]))), 10, 64))
				}
				call(a, addr.ID(peer))
			}
		})
	}
	select {
	case <-ctx.Done():
	case <-a.Done():
	}
	note("CLOSING %s", why(a.Err()))
	note("DOWN %s", why(a.Close()))
}

// A tally is how many messages went one way, and a checksum of them and their bounds.
type tally struct{ count, sum uint32 }

func (t *tally) add(b []byte) {
	t.count++
	t.sum = crc32.Update(crc32.Update(t.sum, crc32.IEEETable, binary.BigEndian.AppendUint32(nil, uint32(len(b)))), crc32.IEEETable, b)
}

// call sends some messages, and takes their echoes until the end of the stream. It gives up after 20 s.
func call(a *host.Agent, peer addr.ID) {
	ctx, cancel := context.WithTimeout(background, 20*time.Second)
	defer cancel()
	nonce := rand.Uint64N(1 << 52)
	c, err := a.Dial(ctx, peer)
	if err != nil {
		note("UNANSWERED %d %s", uint64(peer), why(err))
		return
	}
	note("CALL %d %d %d", nonce, uint64(c.Local()), uint64(peer))
	var sender sync.WaitGroup
	sender.Go(func() {
		var sent tally
		source := pattern(nonce)
		for i := rand.IntN(12); i >= 0; i-- {
			b := make([]byte, 8+rand.IntN([]int{100, 100, 3000, 3000, 3000, 100_000}[rand.IntN(6)]))
			must(io.ReadFull(source, b))
			binary.BigEndian.PutUint64(b, nonce)
			next := sent
			next.add(b)
			note("OFFER %d %d %d", nonce, next.count, next.sum)
			if c.Send(ctx, b) != nil {
				break
			}
			sent = next
			time.Sleep(rand.N(60 * time.Millisecond))
		}
		note("SENT %d %d %d", nonce, sent.count, sent.sum)
		_ = c.CloseSend() // Receive reports any failure
	})
	var got tally
	b, err := c.Receive(ctx)
	for ; err == nil; b, err = c.Receive(ctx) {
		got.add(b)
	}
	note("HUNGUP %d %d %d %s", nonce, got.count, got.sum, why(err))
	sender.Wait()
	_ = c.Close() // it has ended
}

// answer echoes, and closes as soon as the last echo is queued.
func answer(c *host.Conn) {
	var got tally
	var nonce uint64
	b, err := c.Receive(background)
	for ; err == nil; b, err = c.Receive(background) {
		nonce = binary.BigEndian.Uint64(b)
		got.add(b)
		note("HEARD %d %d %d %d %d", nonce, got.count, got.sum, uint64(c.Peer()), uint64(c.Local()))
		_ = c.Send(background, b) // Receive reports any failure
	}
	note("ANSWERED %d %d %d %s", nonce, got.count, got.sum, why(err))
	_ = c.Close() // it has ended
}
