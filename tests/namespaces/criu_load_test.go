package namespaces

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// TestCRIUMovesServersUnderLoad moves a redis under redis-benchmark, and a web server in mid-download, until each has
// made five moves, or as many as PERCH_MEASURE says. Most attempts meet a fault.
func TestCRIUMovesServersUnderLoad(t *testing.T) {
	need(t, "redis-server", "redis-benchmark", "redis-cli", "busybox")
	asked, _ := strconv.Atoi(os.Getenv("PERCH_MEASURE"))
	moves := cmp.Or(asked, 5)
	s := newCRIUSite(t, 0, 1, 2, 3)

	// The file outlasts the sockets' buffers, so the server is still sending at its last move.
	const piece = 1 << 20
	dir, content := t.TempDir(), make([]byte, (moves+16)*piece)
	must(rand.NewChaCha8([32]byte{}).Read(content))
	s.check(os.WriteFile(filepath.Join(dir, "file"), content, 0o600))
	redis, web, peer := s.redis(0), s.run(1, "busybox", "httpd", "-f", "-p", "[::]:80", "-h", dir), s.run(3)
	web.awaitListening(80)
	conn, hash := peer.dial(web.at(80)), sha256.New()
	s.check(conn.SetDeadline(time.Now().Add(time.Duration(moves) * hung)))
	must(io.WriteString(conn, "GET /file HTTP/1.0\r\n\r\n"))
	download, err := http.ReadResponse(bufio.NewReader(conn), nil)
	s.check(err)
	defer download.Body.Close()

	const batch = 2000
	var stop atomic.Bool
	var load sync.WaitGroup
	increments := 0
	load.Go(func() {
		for ; !stop.Load(); increments += batch {
			benchmark := peer.command("redis-benchmark", "-h", redis.id.String(), "-t", "incr", "-n", strconv.Itoa(batch), "-c", "10", "-q")
			if out, err := benchmark.CombinedOutput(); err != nil {
				t.Errorf("redis-benchmark: %v\n%s", err, out)
				return
			}
		}
	})
	defer load.Wait()
	defer stop.Store(true)

	random, attempts := rand.New(rand.NewPCG(3, 4)), 0
	for range moves {
		for _, id := range []addr.ID{redis.id, web.id} {
			for attempts++; !s.moveThroughFault(id, random); attempts++ {
				if attempts > 20*moves {
					t.Fatal("moves keep aborting")
				}
			}
		}
		must(io.CopyN(hash, download.Body, piece))
	}

	must(io.Copy(hash, download.Body))
	if want := sha256.Sum256(content); [sha256.Size]byte(hash.Sum(nil)) != want {
		t.Errorf("the download's hash is %x, want %x", hash.Sum(nil), want)
	}
	stop.Store(true)
	load.Wait()
	if got := strings.TrimSpace(peer.sh("redis-cli", "-h", redis.id.String(), "get", "counter:__rand_int__")); got != fmt.Sprint(increments) {
		t.Errorf("redis counted %s increments, want %d", got, increments)
	}
	t.Logf("%d moves and %d aborts, under %d increments", 2*moves, attempts-2*moves, increments)
}

// moveThroughFault tries one move among the first three hosts, and reports whether it committed.
func (s criuSite) moveThroughFault(id addr.ID, random *rand.Rand) bool {
	s.Helper()
	from := s.hostOf(id)
	to := (from + 1 + random.IntN(2)) % 3
	ended := make(chan error, 1)
	go func() { ended <- s.tryMove(id, to) }()
	crash := func(host int) {
		s.Hosts[host].Kill()
		s.startHost(host)
	}

	fault := random.IntN(5)
	time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
	switch fault {
	case 0:
		crash(from)
	case 1:
		crash(to)
	case 2:
		_ = s.store.CancelMove(s.ctx, client.CancelMoveRequest{ID: id}) // refused if it comes too early or too late
	}
	err := <-ended
	if err != nil && client.OutcomeOf(err) != client.Aborted {
		s.Fatalf("a move from host %d to %d, with fault %d: %v", from, to, fault, err)
	}
	if err == nil && fault == 3 {
		crash(from)
	}
	return err == nil
}
