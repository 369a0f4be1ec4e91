package procmaps

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mapFile maps a new one, whose name ends as the line of an anonymous area does.
func mapFile(t *testing.T) Area {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	file, err := os.Create(filepath.Join(dir, "a 00:00 0 "))
	check(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE)
	check(t, errors.Join(err, file.Close()))
	t.Cleanup(func() { check(t, unix.Munmap(mapped)) })
	start := uint64(uintptr(unsafe.Pointer(&mapped[0])))
	return Area{start, start + uint64(len(mapped)), file.Name()}
}

func TestOneListIsSharedOnlyUntilItsEnd(t *testing.T) {
	has := func(a Area) bool {
		list, err := Named(os.Getpid())
		check(t, err)
		return strings.Contains(list, fmt.Sprintf("%x-%x", a.Start, a.End))
	}
	first := mapFile(t)
	end := Share(os.Getpid())
	if !has(first) {
		t.Error("the list lacks a file")
	}
	second := mapFile(t)
	if has(second) {
		t.Error("the list was read again")
	}
	end()
	if !has(second) {
		t.Error("the list is still shared")
	}
}

func TestAnAreaIsFoundByAnyOfItsAddresses(t *testing.T) {
	want := mapFile(t)
	list, err := os.Open(Path(os.Getpid()))
	check(t, err)
	defer func() { check(t, list.Close()) }()
	for address, want := range map[uint64]Area{want.Start: want, want.End - 1: want, 0: {}} {
		got, err := At(list, address)
		if errors.Is(err, unix.ENOTTY) {
			t.Skip("that needs Linux 6.11")
		}
		if got != want || err != nil {
			t.Errorf("%#x is in %+v, want %+v: %v", address, got, want, err)
		}
	}
}
