package files

import (
	"fmt"
	"os"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// layers returns two machines' overlays of one image.
func layers(t *testing.T, options string, image ...string) (a, b *site) {
	a, b = pair(t, Tree{Kind: Layer})
	lower := fill(t, t.TempDir(), image...)
	for _, s := range []*site{a, b} {
		upper := fill(t, s.dir+".upper")
		mount(t, "overlay", s.dir, "overlay", 0, "lowerdir="+lower+",upperdir="+upper+",workdir="+fill(t, s.dir+".work")+options)
		s.task.Trees = func(Mounts) ([]Tree, error) {
			return []Tree{{Key: "root", Path: s.dir, Upper: upper, Kind: Layer}}, nil
		}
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

// age waits until the files that exist are old enough to be trusted by their times. It shortens that, since any sync on
// the machine would meanwhile clean their pages, and so make the next write set a time. The test must be isolated.
func age() {
	coarsest = 20 * time.Millisecond
	for began := coarseNow(); coarseNow().Sub(began) <= coarsest; {
		time.Sleep(time.Millisecond)
	}
}

// A list of a running process's mappings misses one that mremap moves or mprotect divides meanwhile. Here the list of the
// first round is empty.
func TestAMappingThatARoundMissesLosesNoWrite(t *testing.T) {
	for _, tree := range []string{"layer", "volume"} {
		t.Run(tree, func(t *testing.T) {
			if !isolated(t) {
				return
			}
			watchSyncs(t)
			a, b := pair(t, Tree{Kind: Own})
			if fill(t, b.dir); tree == "layer" {
				a, b = layers(t, "")
			}
			path := fill(t, a.dir, "state", "one") + "/state"
			f, err := os.OpenFile(path, os.O_RDWR, 0)
			must(t, err, f.Sync())
			page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			must(t, err)
			page[0]++
			if tree == "layer" { // elsewhere the unmapping would then set off the watch
				must(t, f.Close())
			}
			age()
			missed := true
			a.task.Processes = func() ([]int, error) {
				if missed {
					return nil, nil
				}
				return ownProcess()
			}
			m := begin(a, b)
			must(t, m.step(false))
			missed = false
			page[0]++
			must(t, unix.Munmap(page), m.step(true))
			m.commit(t)
			alike(t, picture(t, a.dir), picture(t, b.dir))
			f.Close()
		})
	}
}

// The link in /proc/PID/map_files keeps the mode of the first mapping that was looked up at its addresses.
func TestAMappingThatTakesAReadersPlaceLosesNoWrite(t *testing.T) {
	for _, system := range []string{"disk", "tmpfs", "layer"} {
		for _, atFreeze := range []int{unix.PROT_READ | unix.PROT_WRITE, unix.PROT_READ, unix.PROT_NONE} {
			t.Run(fmt.Sprint(system, atFreeze), func(t *testing.T) {
				if !isolated(t) {
					return
				}
				watchSyncs(t)
				a, b := pair(t, Tree{Kind: Own})
				switch fill(t, b.dir); system {
				case "tmpfs":
					mount(t, "tmpfs", a.dir, "tmpfs", 0, "")
				case "layer":
					a, b = layers(t, "")
				}
				a.task.Processes = ownProcess
				path := fill(t, a.dir, "state", "one") + "/state"
				page := mapFile(t, path, unix.PROT_READ, unix.MAP_SHARED)
				m := begin(a, b)
				must(t, m.step(false))
				f, err := os.OpenFile(path, os.O_RDWR, 0)
				must(t, err, f.Sync())
				_, err = unix.MmapPtr(int(f.Fd()), 0, unsafe.Pointer(&page[0]), uintptr(len(page)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
				must(t, err, f.Close())
				page[0]++
				if system != "tmpfs" {
					age()
				}
				must(t, m.step(false))
				page[0]++
				must(t, unix.Mprotect(page, atFreeze), m.step(true))
				m.commit(t)
				alike(t, picture(t, a.dir), picture(t, b.dir))
			})
		}
	}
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

func mapFile(t *testing.T, path string, prot, flags int) []byte {
	f, err := os.Open(path)
	must(t, err)
	data, err := unix.Mmap(int(f.Fd()), 0, 2*os.Getpagesize(), prot, flags)
	must(t, err, f.Close())
	return data
}

func TestDataThatWasOverwrittenUnderItsMappingMovesOnlyCold(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	head := noise(0, os.Getpagesize())
	for _, how := range [][2]int{{unix.PROT_READ, unix.MAP_SHARED}, {unix.PROT_READ, unix.MAP_PRIVATE}, {unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE}} {
		a, b := layers(t, "", "table", head+"old")
		a.task.Processes = ownProcess
		load := func() []byte {
			data := mapFile(t, a.dir+"/table", how[0], how[1])
			if how[0]&unix.PROT_WRITE != 0 {
				data[0]++ // which a checkpoint has
			}
			return data
		}
		old := load()
		must(t, os.Chmod(a.dir+"/table", 0o600), carry(t, a, b))
		fill(t, a.dir, "table", head+"new")
		refused(t, carry(t, a, b), "has since been overwritten")
		fresh := load()
		must(t, unix.Munmap(old), carry(t, a, b), unix.Munmap(fresh))
	}
}

func TestAMappedFileThatIsBeingWrittenIsNotStale(t *testing.T) {
	if !isolated(t) {
		return
	}
	a, _ := layers(t, "", "db", "first")
	f, err := os.OpenFile(a.dir+"/db", os.O_RDWR, 0)
	must(t, err)
	mapFile(t, f.Name(), unix.PROT_READ, unix.MAP_SHARED)
	file, err := fstat(f)
	go func() {
		for i, err := 0, error(nil); err == nil; i++ {
			_, err = f.WriteAt([]byte{byte(i)}, 0)
		}
	}()
	p := pass{areas: map[int]map[inode][]*procfs.ProcMap{}}
	for range 200 {
		if stale, err := p.showsOtherData(os.Getpid(), f, file.inode); stale || err != nil {
			t.Fatal("a mapping of the present file was called stale:", err)
		}
	}
	must(t, err, f.Close())
}

func TestWhatTheRuntimeMadeAndTheContainerRemovedStaysRemoved(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := layers(t, "", "etc/passwd", "root", "empty/", "")
	const runtime = "ln -s /proc/mounts etc/mtab; ln -s passwd etc/kept; mkdir -p work/dir"
	shell(t, a.dir, runtime+"; mv etc/mtab etc/old; rm -r work")
	shell(t, b.dir, runtime+"; touch empty")
	must(t, carry(t, a, b))
	alike(t, contents(t, a.dir), contents(t, b.dir))
}

func TestAComparisonFillsNoHoleThatWasPunchedUnderIt(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Own})
	fill(t, b.dir)
	fill(t, mount(t, "tmpfs", a.dir, "tmpfs", 0, ""), "queue", noise(0, chunkSize))
	m := begin(a, b)
	must(t, m.step(false))
	shell(t, a.dir, "echo 1<>queue")
	must(t, m.step(false))
	shell(t, a.dir, "fallocate --punch-hole --length 64KiB queue")
	before, err := lstat(a.dir + "/queue")
	for _, mapping := range m.sender.mappings { // as a comparison goes on, which had found the page there
		func() {
			defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
			defer func() { _ = recover() }()
			t.Log(mapping[0])
		}()
	}
	must(t, err, m.step(true))
	m.commit(t)
	if after, _ := lstat(a.dir + "/queue"); after.stored != before.stored {
		t.Errorf("the file took %d bytes, and now takes %d", before.stored, after.stored)
	}
	alike(t, picture(t, a.dir), picture(t, b.dir))
}
