package files

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReservedRoomIsKept(t *testing.T) {
	const mib, keepSize, punch = 1 << 20, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_KEEP_SIZE | unix.FALLOC_FL_PUNCH_HOLE
	for name, parent := range map[string]string{"disk": "", "memory": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			top, err := os.MkdirTemp(parent, "perch-room")
			must(t, err)
			t.Cleanup(func() { _ = os.RemoveAll(top) })
			all := sites(t, top, Tree{Kind: Bind}, "a", "b")
			f, err := os.OpenFile(fill(t, all[0].dir, "db", "one")+"/db", os.O_RDWR, 0)
			must(t, err, f.Truncate(6*mib))
			defer f.Close()
			allocate := func(f *os.File, how uint32, at int64) error { return unix.Fallocate(int(f.Fd()), how, at*mib, mib) }
			must(t, allocate(f, 0, 1), allocate(f, 0, 3), allocate(f, keepSize, 8))
			m := begin(all[0], all[1])
			must(t, m.step(false), allocate(f, punch, 3), allocate(f, 0, 4), m.step(true))
			m.commit(t)

			copied, err := os.OpenFile(all[1].dir+"/db", os.O_RDWR, 0)
			must(t, err)
			defer copied.Close()
			for i, at := range []int64{1, 4, 8, 0} { // which shows where the room is
				s, err := fstat(copied)
				if must(t, err, allocate(copied, punch, at)); s.stored/mib != uint64(3-i) || s.size != 6*mib {
					t.Fatalf("before MiB %d is freed, it has room for %d bytes, and a size of %d", at, s.stored, s.size)
				} else if at == 8 {
					must(t, copied.Truncate(s.size))
				}
			}
		})
	}
}

func TestZerosThatBecomeAHoleAreFreed(t *testing.T) {
	watchSyncs(t)
	m, f := withOpenFile(t, t.TempDir(), 0)
	_, err := f.Write(make([]byte, 2*chunkSize))
	must(t, err, m.step(false), unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 2*chunkSize))
	_, err = os.ReadFile(f.Name())
	must(t, err, m.step(true))
	m.commit(t)
	if s, err := lstat(m.to.dir + "/db"); err != nil || s.stored > blockSize {
		t.Errorf("it takes %d bytes (%v)", s.stored, err)
	}
}

func FuzzUnpackExtents(f *testing.F) {
	f.Add(extents{{0, 1}, {4096, 1 << 62}}.pack())
	f.Fuzz(func(t *testing.T, b []byte) {
		all, _ := unpackExtents(b)
		again, err := unpackExtents(all.pack())
		if err != nil || !slices.Equal(all, again) || slices.ContainsFunc(all, func(e extent) bool { return e.start < 0 || e.end <= e.start }) {
			t.Errorf("%v became %v (%v)", all, again, err)
		}
	})
}

func TestRoomBesideDataIsReleased(t *testing.T) {
	watchSyncs(t)
	m, f := withOpenFile(t, t.TempDir(), 1)
	must(t, unix.Fallocate(int(f.Fd()), 0, 0, blockSize), m.step(false))
	must(t, unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, blockSize/2, blockSize/2), m.step(true))
	m.commit(t)
	if s, err := lstat(m.to.dir + "/db"); err != nil || s.stored >= blockSize {
		t.Errorf("it takes %d bytes (%v)", s.stored, err)
	}
}
