package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

// failWrite has a thinly provisioned disk lose a write to a file, which nobody has then heard of. stored is the path of its data.
func failWrite(t *testing.T, pool string, f *os.File, stored string) {
	t.Helper()
	shell(t, pool, "cat /dev/zero >others || :")
	_, err := f.WriteString(noise(1, 1<<20))
	must(t, err)
	data, err := os.Open(stored)
	must(t, err)
	for hasFailed := false; !hasFailed; { // Any call that waited for the write would report its failure.
		must(t, unix.SyncFileRange(int(data.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		owed, err := inodes.DebtsOf(int(data.Fd()))
		must(t, err)
		hasFailed = owed.FailedWrite != 0
	}
	var pages unix.Cachestat_t
	for pages.Writeback = 1; pages.Writeback > 0; {
		must(t, unix.Cachestat(uint(data.Fd()), new(unix.CachestatRange), &pages, 0))
	}
	must(t, data.Close(), os.Remove(pool+"/others"))
}

// thinDisk mounts one whose log has its room already, so that a full pool hits only the contents of files.
func thinDisk(t *testing.T, point string) (pool string) {
	pool = mount(t, "tmpfs", t.TempDir(), "tmpfs", 0, "size=96M")
	shell(t, pool, "truncate -s 320M disk; mkfs.xfs -q disk; mount -o loop disk "+fill(t, point))
	t.Cleanup(func() { _ = unix.Unmount(point, unix.MNT_DETACH) })
	return pool
}

func TestAFailedWriteThatNobodyHasHeardOfRefusesALiveMove(t *testing.T) {
	needs(t, "mkfs.xfs")
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	pool := thinDisk(t, filepath.Dir(a.dir))
	path := fill(t, a.dir) + "/ledger"
	f, err := os.Create(path)
	must(t, err)
	failWrite(t, pool, f, path)
	must(t, f.Close())
	refused(t, carry(t, a, b), "has failed to write")

	f, err = os.Open(path)
	must(t, err)
	if f.Sync() == nil {
		t.Error("the move has taken the task's error")
	}
	must(t, f.Close(), carry(t, a, b))
}

func TestAnOpenFileIsOwedAFailedWriteUntilItHears(t *testing.T) {
	needs(t, "mkfs.xfs")
	if !isolated(t) {
		return
	}
	top := t.TempDir()
	pool := thinDisk(t, top)
	fill(t, top, "lower/", "", "upper/", "", "work/", "")
	mount(t, "overlay", top+"/root", "overlay", 0, "lowerdir="+top+"/lower,upperdir="+top+"/upper,workdir="+top+"/work")
	for path, stored := range map[string]string{top + "/plain": top + "/plain", top + "/root/layered": top + "/upper/layered"} {
		f, err := os.Create(path)
		must(t, err)
		expect := func(when string, count int) {
			t.Helper()
			if owed, err := inodes.DebtsIn(os.Getpid()); err != nil || len(owed) != count {
				t.Errorf("%s, the writer of %s is owed %v: %v", when, path, owed, err)
			}
		}
		expect("at first", 0)
		failWrite(t, pool, f, stored)
		shell(t, top, "! sync "+stored)
		expect("once another has heard", 1)
		if err := f.Sync(); !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EIO) {
			t.Errorf("the sync of %s gives %v", path, err)
		}
		expect("after its sync", 0)
		must(t, f.Close())
	}
}
