package files

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAllThatATaskReliesOnIsSynced(t *testing.T) {
	if !isolated(t) {
		return
	} else if inMemory(t.TempDir()) {
		t.Log("the temporary directory is on no disk")
		return
	}
	synced := watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	shell(t, fill(t, a.dir, "db", "one"), "cp -a . "+b.dir)
	from, to := layers(t, "")
	storage := fill(t, filepath.Dir(to.dir), "lower", "the image")
	must(t, carry(t, a, b), carry(t, from, to))
	for _, path := range []string{b.dir + "/db", b.dir, filepath.Dir(b.dir), a.dir + "/db", string(a.task.Ledger) + recordSuffix + ".new", a.task.Ledger.dir(), storage, storage + "/lower"} {
		if _, ok := synced.Load(path); !ok {
			t.Errorf("%s was not synced", path)
		}
	}
}

func TestASyncUsesADescriptorFromBeforeTheWrites(t *testing.T) {
	watchSyncs(t)
	for _, count := range []int{1, 2 * manyFiles} {
		a, b := pair(t, Tree{Kind: Own})
		if inMemory(fill(t, b.dir)) {
			t.Skip("the temporary directory is on no disk")
		}
		for i := range count {
			fill(t, a.dir, fmt.Sprint(i), "marker")
		}
		m := begin(a, b)
		must(t, m.send(false))
		// As the kernel does, the disk tells only those descriptors that were open at the first write. Their offsets mark them.
		const told = 1 << 20
		stream := &pausing{bytes.NewReader(m.stream), bytes.Index(m.stream, []byte("marker")), func() {
			for fd := range 1024 {
				if path, _ := os.Readlink(fdPath(fd)); within(path, b.dir) {
					_, _ = unix.Seek(fd, told, 0)
				}
			}
		}}
		syncFile = func(f *os.File, _ bool) error {
			if at, _ := unix.Seek(int(f.Fd()), 0, 1); at == told {
				return unix.EIO
			}
			return nil
		}
		refused(t, m.receiver.Receive(t.Context(), stream, false), unix.EIO.Error())
		m.abort(t)
	}
}

// A pausing reader calls pause once all of its first bytes have been used.
type pausing struct {
	from  *bytes.Reader
	first int
	pause func()
}

func (p *pausing) Read(b []byte) (int, error) {
	if p.first == 0 {
		p.pause()
	} else if p.first > 0 {
		b = b[:min(len(b), p.first)]
	}
	n, err := p.from.Read(b)
	p.first -= n
	return n, err
}

func TestAPowerCutAtAnyPointIsUndone(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	if s, _ := lstat(fill(t, b.dir, "db", "old", "sub/gone", "old")); inMemory(b.dir) || s.born.Sec == 0 {
		t.Skip("the temporary directory is on no disk that dates its files")
	}
	must(t, carry(t, b, a))
	shell(t, a.dir, "echo new >db; rm -r sub; mkdir d; echo new >d/x; ln d/x y; ln -s x z; touch -hd 2020-01-01 * d/x")
	var durable int64
	syncFile = func(f *os.File, _ bool) error {
		if s, _ := fstat(f); strings.HasSuffix(f.Name(), journalSuffix) {
			durable = s.size
		}
		return nil
	}
	real := thisBoot
	t.Cleanup(func() { thisBoot = real })
	want, m := contents(t, filepath.Dir(b.dir)), begin(a, b)
	must(t, m.send(true), m.sender.Stayed())
	for end := len(m.stream) - 1; end > 0; end -= 7 {
		m.receiver = NewReceiver(b.task)
		m.receiver.users = func() (*users, error) { return new(users), nil }
		refused(t, m.receiver.Receive(t.Context(), bytes.NewReader(m.stream[:end]), true), "cut short")
		if f := m.receiver.journal.file; f != nil {
			must(t, f.Truncate(durable))
		}
		m.crash(t)
		thisBoot = func() string { return fmt.Sprint(end) }
		must(t, b.task.Ledger.Recover(false))
		alike(t, want, contents(t, filepath.Dir(b.dir)))
	}
}

func TestACrashedTargetKnowsTheDirectoriesThatItTookOver(t *testing.T) {
	watchSyncs(t)
	for _, script := range []string{"mv sub other", "chmod 700 sub"} {
		a, b := pair(t, Tree{Kind: Bind})
		fill(t, b.dir, "sub/db", "one")
		must(t, carry(t, b, a))
		m := begin(a, b)
		must(t, m.step(false), m.step(true), m.sender.Stayed())
		m.crash(t)
		must(t, Sweep(b.task.Ledger.dir()))
		shell(t, a.dir, script)
		must(t, carry(t, a, b))
		alike(t, picture(t, a.dir), picture(t, b.dir))
	}
}
