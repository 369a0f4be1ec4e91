package files

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACopyKeepsMountPointsAndHasNoSockets(t *testing.T) {
	watchSyncs(t)
	from, to := fill(t, t.TempDir(), "dir/job", noise(0, 99999), "point", ""), fill(t, t.TempDir(), "point", "", "images", "removed")
	point, err := os.Open(to + "/point")
	must(t, err, unix.Mknod(from+"/socket", unix.S_IFSOCK|0o600, 0), Copy(t.Context(), Tree{Path: from}, Tree{Path: to}))
	want := picture(t, from)
	delete(want, "/socket")
	alike(t, want, picture(t, to))
	if now, err := fstat(point); err != nil || now.links == 0 {
		t.Error("the mount point was replaced:", err)
	}
	must(t, point.Close())
	refused(t, Copy(t.Context(), Tree{Path: from + "/none"}, Tree{Path: to}), "no such file")
	refused(t, Copy(t.Context(), Tree{Path: from}, Tree{Path: to + "/none"}), "no such file")
}
