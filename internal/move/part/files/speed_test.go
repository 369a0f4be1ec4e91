package files

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"
)

// BenchmarkFreeze times both ends of the last round, after 100 writes of 4 KiB to a file that is open. Give it a number of
// moves, as in -benchtime 3x.
func BenchmarkFreeze(b *testing.B) {
	for _, top := range []string{os.TempDir(), "/dev/shm"} {
		for _, c := range []struct {
			name                string
			files, size, writes int
		}{{"idle-GiB", 1, 1 << 30, 0}, {"written-GiB", 1, 1 << 30, 100}, {"10000-names", 10_000, 4 << 10, 100}} {
			b.Run(top[1:]+"/"+c.name, func(b *testing.B) {
				dir, err := os.MkdirTemp(top, "perch-test-")
				must(b, err)
				defer func() { must(b, os.RemoveAll(dir)) }()
				all := sites(b, dir, Tree{Kind: Bind}, "a", "b")
				from, to, content := all[0], all[1], []byte(noise(0, c.size))
				from.task.Processes = ownProcess
				for i := range c.files {
					must(b, os.MkdirAll(fmt.Sprint(from.dir, "/", i/100), 0o755), os.WriteFile(fmt.Sprint(from.dir, "/", i/100, "/", i), content, 0o644))
				}
				f, err := os.OpenFile(from.dir+"/0/0", os.O_RDWR, 0)
				must(b, err, f.Sync())
				defer f.Close()
				var ahead, source, target time.Duration
				sent := 0
				timed := func(total *time.Duration, step func() error) {
					began := time.Now()
					must(b, step())
					*total += time.Since(began)
				}
				for b.Loop() {
					time.Sleep(coarsest)
					m := begin(from, to)
					write := func() {
						for range c.writes {
							_, err := f.WriteAt([]byte(noise(rand.N[byte](255), 4096)), rand.N(int64(c.size))&^4095)
							must(b, err)
						}
					}
					timed(&ahead, func() error { return m.step(false) })
					write()
					must(b, m.step(false))
					write()
					timed(&source, func() error { return m.send(true) })
					timed(&target, func() error { return m.receiver.Receive(b.Context(), bytes.NewReader(m.stream), true) })
					sent += len(m.stream)
					m.abort(b)
				}
				for unit, total := range map[string]time.Duration{"ahead-ms": ahead, "source-ms": source, "target-ms": target} {
					b.ReportMetric(total.Seconds()*1000/float64(b.N), unit)
				}
				b.ReportMetric(float64(sent/b.N>>10), "KiB")
			})
		}
	}
}
