package namespaces

import (
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

const moves = 100

// shuffle moves two tasks in turn. Every fifth time the task moves on at once, and every tenth time the
// host that it left is killed as soon as the move has committed.
func (s *site) shuffle(a, b *task) {
	s.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	tasks, at := []*task{a, b}, []int{s.hostOf(a.id), s.hostOf(b.id)}
	var doubles, kills int
	for n, turn := 0, 0; n < moves; turn++ {
		i := random.IntN(2)
		hop := func() (from int) {
			from, at[i] = at[i], (at[i]+1+random.IntN(len(s.Hosts)-1))%len(s.Hosts)
			s.move(tasks[i].id, at[i])
			n++
			return from
		}
		from := hop()
		if turn%5 == 0 && n < moves {
			from = hop()
			doubles++
		}
		if kills <= n/10-1 && from != at[1-i] {
			s.Hosts[from].Kill()
			time.Sleep(150 * time.Millisecond)
			if kills++; kills%2 == 0 { // it comes back as after a reboot
				s.check(os.RemoveAll(s.machines[from].AgentDir(s.Hosts[from].Locator)))
			}
			s.startHost(from)
		}
		time.Sleep(15 * time.Millisecond)
	}
	s.Logf("%d moves, %d of them at once after another, and %d old hosts killed", moves, doubles, kills)
}

// outlast runs a program while its two ends are shuffled. If it finishes first, a larger run follows. Each
// must succeed.
func (s *site) outlast(server, client *task, program func(scale int) []string) *process {
	s.Helper()
	for scale := 1; ; scale *= 2 {
		opened := client.counters()["Tcp:ActiveOpens"]
		p := s.start(client.command(program(scale)...))
		s.eventually("it connects", func() bool { return client.counters()["Tcp:ActiveOpens"] > opened })
		time.Sleep(200 * time.Millisecond)
		before := resets(server, client)
		s.shuffle(server, client)
		reset := resets(server, client) - before
		time.Sleep(200 * time.Millisecond)
		early := p.ended()
		if s.exits(p, 0); !early {
			if s.report(server, client); reset > 0 {
				s.Errorf("%d connections were reset", reset)
			}
			return p
		}
	}
}

// resets is for before a program ends, when it may reset its own connections.
func resets(server, client *task) int {
	return server.counters()["Tcp:EstabResets"] + client.counters()["Tcp:EstabResets"]
}

func (s *site) report(server, client *task) {
	s.Helper()
	for name, t := range map[string]*task{"server": server, "client": client} {
		c := t.counters()
		s.Logf("%s: %d segments sent, %d resent, %d timeouts, %d loss probes", name,
			c["Tcp:OutSegs"], c["Tcp:RetransSegs"], c["TcpExt:TCPTimeouts"], c["TcpExt:TCPLossProbes"])
		if n := c["Tcp:InCsumErrors"]; n > 0 {
			s.Errorf("%s: %d bad checksums", name, n)
		}
	}
}

func TestIperf3Through100Moves(t *testing.T) {
	need(t, "iperf3")
	s := newSite(t, "", 0, 0, 0, 0)
	server, client := s.run(0, "iperf3", "--server"), s.run(1)
	p := s.outlast(server, client, func(scale int) []string {
		server.awaitListening(5201)
		return []string{"iperf3", "--json", "--interval=0.1", fmt.Sprint("--time=", 8*scale), "--client", server.id.String()}
	})
	type sum struct {
		Bytes, Retransmits int
		Rate               float64 `json:"bits_per_second"`
	}
	var report struct {
		Error     string
		Intervals []struct{ Sum sum }
		End       struct {
			Sent     sum `json:"sum_sent"`
			Received sum `json:"sum_received"`
		}
	}
	s.check(json.Unmarshal([]byte(p.stdout.String()), &report))
	if report.Error != "" || report.End.Received.Bytes == 0 {
		t.Fatalf("iperf3 received %d bytes: %s", report.End.Received.Bytes, report.Error)
	}
	idle := 0
	for _, interval := range report.Intervals {
		if interval.Sum.Bytes == 0 {
			idle++
		}
	}
	t.Logf("%.1f Gbit/s; %d retransmissions; %d of %d tenths of a second were idle",
		report.End.Received.Rate/1e9, report.End.Sent.Retransmits, idle, len(report.Intervals))
}

func TestCurlThrough100Moves(t *testing.T) {
	need(t, "curl")
	s := newSite(t, "", 0, 0, 0, 0)
	server, client := s.run(0), s.run(1)
	const least = 256 << 20
	sent, moved := sha256.New(), make(chan struct{})
	l := server.listen(80)
	go func() {
		_ = http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			source := rand.NewChaCha8([32]byte{})
			for n, enough := 0, false; n < least || !enough; n += 1 << 20 {
				if _, err := io.CopyN(io.MultiWriter(sent, w), source, 1<<20); err != nil {
					return
				}
				select {
				case <-moved:
					enough = true
				default:
				}
			}
		}))
	}()
	received, arrivals := sha256.New(), new(pulse)
	cmd := client.command("curl", "--silent", "--show-error", "--fail", "--noproxy", "*", fmt.Sprintf("http://%v/", server.at(80)))
	cmd.Stdout = io.MultiWriter(received, arrivals)
	p := s.start(cmd)
	s.eventually("the download begins", func() bool { n, _ := arrivals.read(); return n > 0 })
	s.shuffle(server, client)
	if n := resets(server, client); n > 0 {
		t.Errorf("%d connections were reset", n)
	}
	close(moved)
	s.exits(p, 0)
	s.report(server, client)
	n, stall := arrivals.read()
	if got, want := fmt.Sprintf("%x", received.Sum(nil)), fmt.Sprintf("%x", sent.Sum(nil)); got != want || n < least {
		t.Fatalf("%d bytes have SHA-256 %s, want %s", n, got, want)
	}
	t.Logf("%d MiB with the right hash; the longest stall was %v", n>>20, stall)
}

func TestRedisBenchmarkThrough100Moves(t *testing.T) {
	need(t, "redis-server", "redis-benchmark", "redis-cli")
	s := newSite(t, "", 0, 0, 0, 0)
	server, client := s.run(0, "redis-server", "--protected-mode", "no", "--save", "", "--dir", t.TempDir()), s.run(1)
	server.awaitListening(6379)
	total := 0
	p := s.outlast(server, client, func(scale int) []string {
		total += 300_000 * scale
		return []string{"redis-benchmark", "--csv", "-t", "incr", "-c", "20", "-n", strconv.Itoa(300_000 * scale), "-h", server.id.String()}
	})
	count := strings.TrimSpace(client.sh("redis-cli", "-h", server.id.String(), "get", "counter:__rand_int__"))
	if count != strconv.Itoa(total) {
		t.Errorf("%d increments made the counter %s", total, count)
	}
	rows := must(csv.NewReader(strings.NewReader(p.stdout.String())).ReadAll())
	t.Logf("%q: %q", rows[0], rows[1])
}
