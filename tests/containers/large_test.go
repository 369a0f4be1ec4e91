package containers

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/base/wait"
)

var writeRate = flag.Int("writes", 20_000, "how many writes a second BenchmarkLargeRedis makes, or 0 for as many as it answers")

// BenchmarkLargeRedis moves a redis of 1,000-byte values to and fro through the agents, under uniformly random writes. A
// move's stall is the longest that a write waits from when it was due. Every value is checked afterwards.
func BenchmarkLargeRedis(b *testing.B) {
	for _, mebibytes := range []int{256, 1 << 10, 4 << 10, 16 << 10, 32 << 10} {
		for _, launcher := range launchers {
			if launcher.name == "quota" { // which cannot serve this load
				continue
			}
			b.Run(fmt.Sprintf("%dMiB/%s", mebibytes, launcher.name), func(b *testing.B) {
				need(b)
				s := newSiteWith(b, newLayer(withLibraries("redis-server")...))
				words, _ := redis(s)
				id := launcher.launch(s.a, append(words, "--enable-debug-command", "yes"), nil)
				w := newWriter(s.dial(id, servicePort), mebibytes)
				var stalls []time.Duration
				for to := s.b; b.Loop(); to = s.other(to) {
					l := w.during(func() error { return s.moveFirmly(id, to) })
					b.Logf("the move took %v and stalled %v at %v, at %.0f writes a second, and %.0f just after", l.took, l.stall, l.at, l.rate, l.rateAfter)
					stalls = append(stalls, l.stall)
					_, _ = s.a.try("ip", "netns", "delete", "web") // which only containerd's first source has
					s.other(to).awaitEmpty()
				}
				w.checkAll()
				slices.Sort(stalls)
				b.ReportMetric(stalls[len(stalls)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(stalls[len(stalls)-1].Seconds()*1000, "worst-ms")
			})
		}
	}
}

// A writer is the only client of a redis. A value that it has written is 100 times the number of that write.
type writer struct {
	*shell
	values []uint32
	writes uint32
}

func newWriter(sh *shell, mebibytes int) *writer {
	const bytesPerKey = 1090
	w := &writer{shell: sh, values: make([]uint32, mebibytes<<20/bytesPerKey)}
	w.answers = bufio.NewReaderSize(w.conn, 64<<10)
	w.expect("+OK", fmt.Sprintf("DEBUG POPULATE %d key 1000", len(w.values)))
	return w
}

func (w *writer) expect(want, command string) {
	_ = w.conn.SetDeadline(time.Now().Add(hung))
	must(fmt.Fprintf(w.conn, "%s\r\n", command))
	w.equal(command, must(w.answers.ReadString('\n')), want+"\r\n")
}

// checkAll has redis compare each value with what its first digits say, and add those up.
func (w *writer) checkAll() {
	const script = `local sum = 0 for i = ARGV[1]+0, ARGV[2]+0 do
		local value, first = redis.call('GET', 'key:'..i), 'value:'..i local write = tonumber(value:sub(1, 10))
		if value ~= (write and value:sub(1, 10):rep(100) or first..zeros:sub(#first+1)) then return -i end
		sum = (sum * 31 + (write or 0)) % 1000000007 end return sum`
	first := 0
	for some := range slices.Chunk(w.values, 100_000) {
		sum := 0
		for _, write := range some {
			sum = (sum*31 + int(write)) % 1000000007
		}
		w.expect(fmt.Sprint(":", sum), fmt.Sprintf(`EVAL "local zeros = string.char(0):rep(1000) %s" 0 %d %d`, strings.Join(strings.Fields(script), " "), first, first+len(some)-1))
		first += len(some)
	}
}

// A load is what the writes met in one move.
type load struct {
	took, stall, at time.Duration
	rate, rateAfter float64 // the latter in the 100 ms after the longest stall
}

func (w *writer) during(move func() error) (l load) {
	const after = 100 * time.Millisecond
	size, window := *writeRate/1000, 1<<20
	if size == 0 {
		size, window = 100, 4
	}
	moving, ended := context.WithCancel(w.Context())
	began, dues := time.Now(), make(chan time.Time, window)
	_ = w.conn.SetDeadline(began.Add(hung))
	var err error
	go func() {
		err = move()
		l.took = time.Since(began).Round(time.Millisecond)
		time.AfterFunc(2*after, ended)
	}()
	go func() {
		defer close(dues)
		for due := began; wait.For(moving, time.Until(due)) && moving.Err() == nil; {
			dues <- due
			_, _ = w.conn.Write(w.batch(size)) // the answers fail too
			if due = due.Add(time.Millisecond); *writeRate == 0 {
				due = time.Now()
			}
		}
	}()
	var answered, soonAfter int
	var resumed time.Time
	for due := range dues {
		for range size {
			w.equal("a write", string(must(w.answers.ReadSlice('\n'))), "+OK\r\n")
		}
		if waited := time.Since(due).Round(100 * time.Microsecond); waited > l.stall {
			stamp.At(fmt.Sprint("client waited ", waited))
			l.stall, resumed, soonAfter = waited, time.Now(), 0
		}
		if answered += size; time.Since(resumed) < after {
			soonAfter += size
		}
	}
	w.check(err)
	l.at = resumed.Sub(began).Round(time.Millisecond)
	l.rate, l.rateAfter = float64(answered)/time.Since(began).Seconds(), float64(soonAfter)/after.Seconds()
	return l
}

func (w *writer) batch(size int) (commands []byte) {
	for range size {
		i := rand.N(len(w.values))
		w.writes++
		w.values[i] = w.writes
		key, value := fmt.Sprint("key:", i), bytes.Repeat(fmt.Appendf(nil, "%010d", w.writes), 100)
		commands = fmt.Appendf(commands, "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$1000\r\n%s\r\n", len(key), key, value)
	}
	return commands
}
