package precopy

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// newHeldStage returns a stage in a process that waits as CRIU does. Its arena has asked for huge pages, and so gets them
// as it would unasked on a machine whose setting is "always".
func newHeldStage(t *testing.T) *Stage {
	t.Parallel()
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if len(setting) == 0 || strings.Contains(string(setting), "[never]") {
		t.Skip("this machine has no huge pages")
	}
	s := &Stage{Restorer: start(t, "restorer").Process.Pid}
	t.Cleanup(s.Close)
	if must(s.open(set{Arena})); !s.Inheritable() {
		t.Skip("this machine cannot map the arena")
	}
	s.store.(*holder).eager = true
	must(0, trace.Intercept(s.Restorer, func(c *trace.Caller) error {
		return c.Insert(unix.SYS_MADVISE, Arena.Start, Arena.Size(), unix.MADV_HUGEPAGE)
	}))
	return s
}

func awaitRequest() {
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET, 0))
	for {
		_, _, _ = unix.Recvfrom(pair[0], make([]byte, 1), 0)
	}
}

func appendPut(stream []byte, o op, s Span) []byte {
	return append(appendFrame(stream, o, s), bytes.Repeat([]byte{1}, int(s.Size()))...)
}

func block(number uint64) Span { return Span{Arena.Start + number*huge, Arena.Start + (number+1)*huge} }

// hugePagesIn returns how many of a span's pages belong to huge ones, whether or not those are mapped whole.
func hugePagesIn(pid int, s Span) (count int) {
	const compoundHead, compoundTail = 1 << 15, 1 << 16
	table, flags := must(os.Open(procPath(pid, "pagemap"))), must(os.Open("/proc/kpageflags"))
	defer table.Close()
	defer flags.Close()
	frames, _ := pagemap{table}.frames(s)
	for _, frame := range frames {
		var word [1]uint64
		if must(flags.ReadAt(bytesOf(word[:]), int64(frame)*8)); frame != 0 && word[0]&(compoundHead|compoundTail) != 0 {
			count++
		}
	}
	return count
}

func TestOnlyDenseBlocksGetHugePages(t *testing.T) {
	s := newHeldStage(t)
	var stream []byte
	var want set
	for i := range uint64(32) {
		if part := block(i); i%4 == 0 {
			stream = appendPut(stream, opPutHuge, part)
			want.add(part)
		} else {
			part.End = part.Start + page
			stream = appendPut(stream, opPut, part)
			want.add(part)
		}
	}
	must(0, s.Receive(bytes.NewReader(stream)))
	if got := must(s.store.data(Arena)); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the stage has %d KiB, want %d KiB", got.size()>>10, want.size()>>10)
	}
	if hugePagesIn(s.Restorer, Span{Arena.Start, block(31).End}) == 0 {
		t.Error("no dense block has a huge page")
	}
}

func TestPagesThatAreDroppedFromAHugeOneAreFreed(t *testing.T) {
	s := newHeldStage(t)
	all := Span{Arena.Start, block(2).End}
	stream := appendPut(appendPut(appendPut(nil, opPutHuge, block(0)), opPutHuge, block(1)), opPutHuge, block(2))
	must(0, s.Receive(bytes.NewReader(appendFrame(stream, opDrop, Span{all.Start + page, all.End - page}))))
	if count := hugePagesIn(s.Restorer, all); count > 0 {
		t.Errorf("%d pages keep the rest of their huge ones", count)
	}
}

func TestARoundThatIsGivenUpStillDropsWhatTheTaskHasFreed(t *testing.T) {
	m := newMirror(t)
	const far = 1 << 40 // in a run of its own
	m.mmap(far, size)
	m.scribble(far, size)
	m.round(func() {})
	m.call(unix.SYS_MUNMAP, far, size)
	m.call(unix.SYS_USERFAULTFD, userfaultFlags)
	m.round(func() {})
	if kept := must(m.stage.store.data(Arena)); kept != nil || m.source.GaveUp() == nil {
		t.Errorf("the target still has %d KiB, after %v", kept.size()>>10, m.source.GaveUp())
	}
}

func TestSharedMemoryThatTheTaskUnmapsIsFreedAtOnce(t *testing.T) {
	m := newMirror(t)
	const at = base + 1<<30
	m.call(unix.SYS_MMAP, at, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS|unix.MAP_FIXED)
	m.scribble(at, size)
	path := procPath(m.Process.Pid, fmt.Sprintf("map_files/%x-%x", at, at+size))
	var object unix.Stat_t
	must(0, unix.Stat(path, &object))
	m.round(func() {})
	if len(m.source.objects) != 1 {
		t.Fatal("it is not copied ahead")
	}
	m.round(func() {
		m.call(unix.SYS_MUNMAP, at, size)
		for _, dir := range []string{"/proc/self/fd/", "/proc/self/map_files/"} {
			for _, entry := range must(os.ReadDir(dir)) {
				var held unix.Stat_t
				if unix.Stat(dir+entry.Name(), &held) == nil && held.Dev == object.Dev && held.Ino == object.Ino {
					t.Error("the source still has it, as", dir+entry.Name())
				}
			}
		}
	})
	m.expectEqual()
}

func TestAFileStoreListsOnlyThePagesThatWerePut(t *testing.T) {
	f := must(newFileStore())
	defer f.Close()
	want := set{{Arena.Start + page, Arena.Start + 3*page}, {Arena.Start + 60*page, Arena.Start + 200*page}}
	must(0, errors.Join(unix.Fallocate(int(f.Fd()), 0, int64(Arena.Start), huge), f.put(want, make([]byte, want.size()), false)))
	must(f.WriteAt(make([]byte, page), int64(Arena.Start))) // as a huge page of tmpfs would show
	dropped := set{{Arena.Start + 63*page, Arena.Start + 130*page}}
	must(0, f.drop(dropped))
	for _, asked := range []Span{Arena, block(0)} {
		if got := must(f.data(asked)); fmt.Sprint(got) != fmt.Sprint(want.minus(dropped)) {
			t.Errorf("it lists %x, want %x", got, want.minus(dropped))
		}
	}
}
