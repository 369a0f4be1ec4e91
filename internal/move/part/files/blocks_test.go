package files

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

func memoryDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "perch-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return dir
}

// withOpenFile begins the move of a task that has a file open for writing.
func withOpenFile(t *testing.T, top string, size int) (*move, *os.File) {
	all := sites(t, top, Tree{Kind: Own}, "a", "b")
	all[0].task.Processes = ownProcess
	fill(t, all[1].dir)
	f, err := os.OpenFile(fill(t, all[0].dir, "db", noise(0, size))+"/db", os.O_RDWR, 0)
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return begin(all[0], all[1]), f
}

// poke changes a byte through a mapping that ends at once.
func poke(f *os.File, at int64) {
	if s, _ := fstat(f); at < s.size {
		m, _ := unix.Mmap(int(f.Fd()), 0, int(s.size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		m[at]++
		_ = unix.Munmap(m)
	}
}

func TestAnyChangeToALargeOpenFileIsFound(t *testing.T) {
	watchSyncs(t)
	const size = 10 * chunkSize
	for seed := range uint64(12) {
		m, f := withOpenFile(t, []string{t.TempDir(), memoryDir(t)}[seed%2], size)
		rng := rand.New(rand.NewPCG(seed, 0))
		change := func() {
			switch at, length := rng.Int64N(size), 1+rng.Int64N(1<<rng.IntN(19)); rng.IntN(12) {
			case 0:
				_ = f.Truncate(size/2 + at)
			case 1:
				_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, length)
			case 2, 3:
				poke(f, at)
			default:
				_, _ = f.WriteAt([]byte(noise(byte(at), int(length))), at)
			}
		}
		var stopped atomic.Bool
		var task sync.WaitGroup
		task.Go(func() { // half of them change it in mid-round too
			for seed%4 < 2 && !stopped.Load() {
				change()
			}
		})
		var err error
		for round := 0; round < 16 && err == nil; round++ {
			if round >= 8 {
				stopped.Store(true)
				task.Wait()
				for range 5 {
					change()
				}
			}
			if err = m.step(round == 15); round >= 8 {
				alike(t, picture(t, m.from.dir), picture(t, m.to.dir))
			}
		}
		stopped.Store(true)
		must(t, err, atPath(f.Name(), func(s spot) error {
			if now, _ := s.stat(); !m.sender.asSent(&name{entry: entry{status: now}}).fits(s, now) {
				return fmt.Errorf("with seed %d, it would not be known for a leftover", seed)
			}
			return nil
		}))
		m.commit(t)
	}
}

func TestOnlyChangedPagesAreSentAndNoHoleIsFilled(t *testing.T) {
	m, f := withOpenFile(t, memoryDir(t), 8*chunkSize)
	must(t, m.step(false), m.step(false))
	for i := range int64(10) {
		poke(f, i*blockSize+9999)
	}
	must(t, unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 4*chunkSize, 3*chunkSize))
	before, _ := fstat(f)
	must(t, m.step(true))
	m.commit(t)
	if after, _ := fstat(f); len(m.stream) > 11*pageSize || after.stored != before.stored {
		t.Errorf("the freeze carried %d bytes, and the file grew from %d to %d", len(m.stream), before.stored, after.stored)
	}
	alike(t, picture(t, m.from.dir), picture(t, m.to.dir))
	if slices.ContainsFunc(holdsOf("/proc/self", false), func(h hold) bool { return h.mapped && h.path == f.Name() }) {
		t.Error("the file is still mapped")
	}
}

func TestAnOpenFileIsPassedOverOnlyWhileItIsIdle(t *testing.T) {
	changes := []func(*os.File){nil, func(f *os.File) { poke(f, 7) }, func(f *os.File) { _, _ = f.WriteString("new") }}
	moves, open := make([]*move, len(changes)), make([]*os.File, len(changes))
	for i := range changes {
		moves[i], open[i] = withOpenFile(t, t.TempDir(), chunkSize)
	}
	time.Sleep(coarsest + 50*time.Millisecond)
	for i, m := range moves {
		if must(t, m.step(false)); changes[i] != nil {
			changes[i](open[i])
		}
		must(t, m.step(true))
		_, uncounted := inodes.Of(int(open[i].Fd())) // then nothing shows that it was not mapped
		compared := len(m.sender.mappings) > 0
		if changes[i] == nil && compared != (uncounted != nil) && !inMemory(m.from.dir) && m.sender.watcher.fd > 0 {
			t.Errorf("an idle file was compared: %v; the count of its writers failed with: %v", compared, uncounted)
		}
		m.commit(t)
		alike(t, picture(t, m.from.dir), picture(t, m.to.dir))
	}
}

func TestAMappingForReadingHidesNoneForWriting(t *testing.T) {
	needMapFiles(t)
	m, f := withOpenFile(t, memoryDir(t), minWatched)
	readOnly, err := os.Open(f.Name())
	must(t, err)
	both, err := unix.Mmap(int(f.Fd()), 0, 2*minWatched, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err, f.Truncate(2*minWatched))
	_, err = unix.MmapPtr(int(readOnly.Fd()), 0, unsafe.Pointer(&both[0]), minWatched, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	both[minWatched]++
	must(t, err, f.Close(), readOnly.Close(), m.step(false))
	both[minWatched]++
	must(t, m.step(true), unix.Munmap(both))
	m.commit(t)
	alike(t, picture(t, m.from.dir), picture(t, m.to.dir))
}

func TestRoundsShareAStreamAndNoneMayBeMissing(t *testing.T) {
	for _, whole := range []bool{true, false} {
		m, f := withOpenFile(t, t.TempDir(), 100)
		must(t, m.send(false))
		rounds := m.stream
		poke(f, 0)
		if must(t, m.send(false)); whole {
			rounds = append(rounds, m.stream...)
		}
		if must(t, m.receiver.Receive(t.Context(), bytes.NewReader(rounds), false)); whole {
			must(t, m.step(true))
			alike(t, picture(t, m.from.dir), picture(t, m.to.dir))
		} else {
			refused(t, m.step(true), "malformed")
		}
		m.abort(t)
	}
}
