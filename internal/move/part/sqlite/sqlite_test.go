package sqlite

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These tests lay SQLite's structures out in their own memory, in the states that a real one is in for microseconds.
// Package criu tests with the real one.

const ourFD, spareFD = 70_001, 70_002

var ourID = ID{Dev: 0xfe01, Ino: 13}

type heap struct {
	bytes []byte
	used  int
	// file is for put to add.
	file  unixFile
	files map[int]File
}

func newHeap(t testing.TB, size int) *heap {
	bytes, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(bytes) })
	h := &heap{bytes: bytes, files: map[int]File{ourFD: {ID: ourID}}}
	h.file = unixFile{
		Methods: h.put(ioMethods{Version: 3}), VFS: h.put(vfs{Version: 3, FileSize: fileSize, Name: h.put([]byte("unix"))}),
		Inode: h.put(unixInodeInfo{ID: ourID}), FD: ourFD, Unused: h.put(unixUnusedFd{FD: ourFD}),
	}
	return h
}

func (h *heap) put(value any) uint64 {
	at := uint64(uintptr(unsafe.Pointer(&h.bytes[h.used])))
	n, _ := binary.Encode(h.bytes[h.used:], binary.NativeEndian, value)
	h.used += (n + word - 1) &^ (word - 1)
	return at
}

// answer returns the address of a struct stat, with nothing near it.
func (h *heap) answer(id ID) uint64 {
	h.used += handlerDepth
	defer func() { h.used += handlerDepth }()
	return h.put([]uint64{id.Dev, id.Ino, 1, unix.S_IFREG | 0o644, 0, 0, 0, page})
}

func (h *heap) addSpare() {
	h.files[spareFD] = File{ID: ourID}
	h.file.Inode = h.put(unixInodeInfo{ID: ourID, Unused: [2]uint64{h.put(unixUnusedFd{FD: spareFD})}})
}

// These three stand for SQLite's in Go.

func unixClose() {}

//go:noinline
func fileHasMoved(stat func()) { stat() }

//go:noinline
func findReusableFd(stat func()) { stat() }

// ourCode counts as SQLite's, since this program has its messages.
var ourCode = uint64(reflect.ValueOf(unixClose).Pointer())

// It needs the header too, which the compiler would otherwise turn into numbers.
func init() { _, _ = io.WriteString(io.Discard, header) }

func TestAProcessIsBusyWhileAGoroutineIsSetAsideWithAnID(t *testing.T) {
	for name, c := range map[string]struct {
		in          func(func())
		spare, busy bool
	}{
		"comparing":             {fileHasMoved, false, true},
		"seeking a spare":       {findReusableFd, true, true},
		"with no spare to find": {findReusableFd, false, false},
		"after the comparison":  {func(wait func()) { fileHasMoved(func() {}); wait() }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHeap(t, page)
			if h.file.Methods = h.put(ioMethods{Version: 3, Close: h.put(ourCode)}); c.spare {
				h.addSpare()
			}
			if os.Getenv(stopVariable) != "" {
				synctest.Test(t, func(*testing.T) {
					go c.in(func() { <-make(chan int) })
					synctest.Wait()
					fmt.Println(h.put(h.file))
					for unix.Kill(os.Getpid(), unix.SIGSTOP) == nil {
						_ = unix.Pause()
					}
				})
			}
			pid, place := stoppedCopy(t)
			s := Survey{places: []uint64{place}}
			if err := s.Update(pid, h.files, []Thread{{}}); c.busy != errors.Is(err, ErrBusy) || !c.busy && (err != nil || len(s.Records()) != 1) {
				t.Errorf("it found %v: %v", s.Records(), err)
			}
		})
	}
}

const stopVariable = "PERCH_TEST_STOP"

// stoppedCopy runs a test again in a process that prints an address, and stops itself.
func stoppedCopy(t *testing.T) (pid int, place uint64) {
	child := exec.Command(os.Args[0], "-test.run", t.Name()+"$")
	child.Env = append(os.Environ(), stopVariable+"=1")
	out, err := child.StdoutPipe()
	if err := errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = child.Process.Kill(), child.Wait() })
	_, err = fmt.Fscan(out, &place)
	if err := errors.Join(err, unix.Waitid(unix.P_PID, child.Process.Pid, nil, unix.WSTOPPED, nil)); err != nil {
		t.Fatal(err)
	}
	return child.Process.Pid, place
}

func TestAProcessIsBusyWhileItMayHaveAnIDInHand(t *testing.T) {
	const read, fstat = 0, 5
	running := func(stack uint64) Thread { return Thread{Call: -1, Stack: stack, PC: ourCode} }
	for name, c := range map[string]struct {
		busy    bool
		arrange func(*heap, *Thread)
	}{
		"idle":               {false, func(*heap, *Thread) {}},
		"opening":            {true, func(h *heap, _ *Thread) { h.file.Methods, h.file.Inode = 0, 0 }},
		"at the call's end":  {true, func(h *heap, t *Thread) { t.Call, t.Args[1] = fstat, h.answer(ourID) }},
		"just after it":      {true, func(h *heap, t *Thread) { *t = running(h.answer(ourID) - 64) }},
		"in the next call":   {false, func(h *heap, t *Thread) { t.Call, t.Stack = read, h.answer(ourID)-64 }},
		"long returned":      {false, func(h *heap, t *Thread) { *t = running(h.answer(ourID) + page) }},
		"another file's":     {false, func(h *heap, t *Thread) { *t = running(h.answer(ID{1, 2})) }},
		"that, with a spare": {true, func(h *heap, t *Thread) { h.addSpare(); *t = running(h.answer(ID{1, 2})) }},
		"the program's own":  {false, func(h *heap, t *Thread) { t.Call, t.Stack = -1, h.answer(ourID)-64 }},
		"in the C library": {true, func(h *heap, t *Thread) {
			t.Call, t.Stack = -1, h.put([]uint64{32: ourCode, ourID.Dev, ourID.Ino, 1, unix.S_IFREG, 40: page})+frameBelow
		}},
		"in a signal's handler": {true, func(h *heap, t *Thread) {
			t.Call, t.Stack = read, h.put([]uint64{0: 7, 20: h.answer(ourID) - 64, 21: ourCode, 23: 0x2b<<48 | 0x33})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h, thread := newHeap(t, 1<<20), Thread{}
			c.arrange(h, &thread)
			s := Survey{places: []uint64{h.put(h.file)}}
			if err := s.Update(os.Getpid(), h.files, []Thread{thread}); c.busy != errors.Is(err, ErrBusy) || !c.busy && (err != nil || len(s.Records()) != 1) {
				t.Errorf("it found %v: %v", s.Records(), err)
			}
		})
	}
}

func TestTheSearchFindsAConnectionAcrossAnyBoundary(t *testing.T) {
	h := newHeap(t, 3*pieceSize)
	var want []uint64
	for end := 2 * page; end < len(h.bytes); end += page {
		h.used = end - word*(1+len(want)%7)
		want = append(want, h.put(h.file))
	}
	m, err := openMemory(os.Getpid(), os.O_RDONLY)
	if err != nil {
		t.Fatal(err)
	}
	defer m.close()
	if err := m.search(h.files, nil, func(found []uint64) bool {
		want = slices.DeleteFunc(want, func(at uint64) bool { return slices.Contains(found, at) })
		return false
	}); err != nil || len(want) > 0 {
		t.Errorf("it missed %x: %v", want, err)
	}
}

func TestTranslateChangesOnlyWhatTheSourceSaw(t *testing.T) {
	now := ID{7, 8}
	for name, c := range map[string]struct {
		record Record
		want   ID
	}{
		"plain":   {Record{ID: ourID}, now},
		"changed": {Record{ID: ID{1, 2}}, ourID},
	} {
		h := newHeap(t, page)
		got := (*ID)(unsafe.Pointer(&h.bytes[h.used]))
		c.record.At = h.put(ourID)
		err := Translate(os.Getpid(), []Record{c.record, {At: h.put(now), ID: now, FD: 1}}, func(fd int) (ID, error) { return []ID{now, ourID}[fd], nil })
		if *got != c.want || (err == nil) != (c.want == now) {
			t.Errorf("%s: the record has %v: %v", name, *got, err)
		}
	}
}

// BenchmarkSearch goes through a GiB of pointers and small numbers, for a descriptor that has no connection.
func BenchmarkSearch(b *testing.B) {
	h := newHeap(b, 1<<30)
	for i := h.used; i < len(h.bytes); i += word {
		binary.NativeEndian.PutUint64(h.bytes[i:], []uint64{h.file.Inode, h.file.Inode, uint64(i % 1000)}[uint32(i)*2654435761>>16%3])
	}
	for b.Loop() {
		if err := new(Survey).Update(os.Getpid(), map[int]File{8: {}}, nil); err != nil {
			b.Fatal(err)
		}
	}
}
