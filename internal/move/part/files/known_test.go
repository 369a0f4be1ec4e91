package files

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

// The source's lock is what shows the target that both have one kernel, and it ends with the source's mover.
func TestATargetLeavesAReplacedDirectoryAloneThoughTheSourceHasDied(t *testing.T) {
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "rows")
	mount(t, filepath.Dir(a.dir), filepath.Dir(b.dir), "", unix.MS_BIND, "")
	m := begin(a, b)
	must(t, m.send(false), m.sender.kernel.close())
	must(t, os.Rename(a.dir, a.dir+".old"), os.Mkdir(a.dir, 0o755))
	var symptom error
	if m.receiver.Receive(t.Context(), bytes.NewReader(m.stream), false) == nil {
		written, err := os.ReadDir(a.dir)
		must(t, err)
		if len(written) > 0 {
			symptom = errors.New("the target has put " + written[0].Name() + " in the task's new directory")
		}
	}
	m.abort(t)
	if _, err := os.Stat(a.dir + ".old/db"); err != nil {
		t.Error(err)
	}
	known.Fails(t, "shared-directory-copied-into-itself", symptom)
}

// The saved image stands for a disk with so long a queue that the task's last write had not reached it at the power cut.
func TestATaskMovesBackToASourceThatLostPowerBeforeItsSync(t *testing.T) {
	needs(t, "mkfs.ext4")
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	point := filepath.Dir(a.dir)
	image := mountDisk(t, disks["ext4"], point)
	fill(t, a.dir, "index", "old")
	shell(t, "/", "umount "+point+"; cp "+image+" "+image+".saved; mount -o loop "+image+" "+point)
	shell(t, a.dir, "echo newer >index")
	must(t, carry(t, a, b))
	remount(t, image+".saved", point)
	err := carry(t, b, a)
	if err != nil {
		refused(t, err, "not the task's")
	}
	known.Fails(t, "power-cut-blocks-a-move-back", err)
}
