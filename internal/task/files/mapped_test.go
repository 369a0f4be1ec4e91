package files

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// layers returns two machines' overlays of one image.
func layers(t *testing.T, options string, image ...string) (a, b *site) {
	a, b = pair(t, Tree{Kind: Layer})
	lower := fill(t, t.TempDir(), image...)
	for _, s := range []*site{a, b} {
		upper := fill(t, s.dir+".upper")
		mount(t, "overlay", s.dir, "overlay", 0, "lowerdir="+lower+",upperdir="+upper+",workdir="+fill(t, s.dir+".work")+options)
		s.task.Trees = func() ([]Tree, error) { return []Tree{{Key: "root", Path: s.dir, Upper: upper, Kind: Layer}}, nil }
	}
	return a, b
}

// dirtyPage maps a file's first page, closes the file, and writes once. Later writes set no time.
func dirtyPage(t *testing.T, path string) []byte {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err, f.Sync()) // or the next commit of its file system would clean the page
	page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err, f.Close())
	page[0]++
	return page
}

func TestAnUnmappingInALayerLosesNoWrite(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := layers(t, "")
	page := dirtyPage(t, fill(t, a.dir, "log", "one")+"/log") // as if in mid-round, since no process is listed
	m := begin(a, b)
	must(t, m.step(false))
	page[0]++
	must(t, unix.Munmap(page), m.step(true))
	m.commit(t)
	alike(t, picture(t, a.dir), picture(t, b.dir))
}

func TestAnUnlistedWriterLosesNoWrite(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Own})
	fill(t, b.dir)
	m, page := begin(a, b), dirtyPage(t, fill(t, a.dir, "state", "one")+"/state")
	must(t, m.step(false))
	for _, c := range m.sender.files { // as if it had been mapped long ago
		c.settled, c.idle = true, true
	}
	page[0]++
	must(t, unix.Munmap(page), m.step(true))
	m.commit(t)
	alike(t, picture(t, a.dir), picture(t, b.dir))
}

func TestAWriteIsFoundAfterItsFileIsCopiedUp(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := layers(t, ",redirect_dir=on,metacopy=on", "db", noise(0, chunkSize), "dir/db", noise(1, chunkSize))
	shell(t, a.dir, "chmod 600 db; mv dir renamed")
	m := begin(a, b)
	must(t, m.step(false))
	shell(t, a.dir, "chmod 640 db")
	must(t, m.step(false))
	shell(t, a.dir, "echo new 1<>db; echo new 1<>renamed/db")
	must(t, m.step(true))
	m.commit(t)
	alike(t, picture(t, a.dir), picture(t, b.dir))
}

func TestCodeThatWasOverwrittenInALayerMovesOnlyCold(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := layers(t, "", "library", "first")
	a.task.Processes = ownProcess
	f, err := os.Open(a.dir + "/library")
	must(t, err)
	code, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE)
	must(t, err, f.Close(), os.Chmod(f.Name(), 0o700), carry(t, a, b))
	fill(t, a.dir, "library", "second")
	refused(t, carry(t, a, b), "has since been overwritten")
	a.task.Cold = true
	must(t, carry(t, a, b), unix.Munmap(code))
}
