package files

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// Tests that write files do not run in parallel with those that fork: a child that has yet to exec is another writer.

// meddle makes one change below a directory. Many fail, as a careless program's would.
func meddle(dir string, pick func(n int) int) {
	path := func() string {
		p := dir
		for range 1 + pick(5)/3 + pick(5)/4 {
			p = filepath.Join(p, []string{"a", "b", "\xff\n"}[pick(3)])
		}
		return p
	}
	offset := func() int64 { return int64(pick(4)*blockSize + []int{0, 1, 4096, blockSize - 1}[pick(4)]) }
	edit := func(change func(*os.File)) {
		if f, err := os.OpenFile(path(), os.O_WRONLY|os.O_CREATE|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0o644); err == nil {
			change(f)
			f.Close()
		}
	}
	switch pick(14) {
	case 0, 1, 2:
		edit(func(f *os.File) { _, _ = f.WriteAt([]byte(noise(byte(pick(200)), int(offset()))), offset()) })
	case 3:
		edit(func(f *os.File) { _ = f.Truncate(offset()) })
	case 4:
		edit(func(f *os.File) {
			_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset(), offset())
		})
	case 5, 6:
		_ = os.Mkdir(path(), 0o755)
	case 7:
		_ = unix.Rename(path(), path())
	case 8:
		if p := path(); errors.Is(os.Remove(p), unix.ENOTEMPTY) {
			_ = os.RemoveAll(p)
		}
	case 9:
		_ = os.Link(path(), path())
	case 10:
		_ = os.Symlink(fmt.Sprint("nowhere", pick(3)), path())
	case 11:
		_ = unix.Chmod(path(), uint32(0o700+pick(64)+pick(8)<<9))
		_ = os.Lchown(path(), pick(3), pick(3))
	case 12:
		_ = unix.Lsetxattr(path(), "user.note", []byte(fmt.Sprint(pick(9))), 0)
		_ = unix.Lremovexattr(path(), "user.note")
	case 13:
		_ = unix.Mkfifo(path(), 0o600)
	}
}

// watchSyncs replaces the disk's syncs, and returns the paths that have had one.
func watchSyncs(t testing.TB) *sync.Map {
	real, synced := syncFile, new(sync.Map)
	t.Cleanup(func() { syncFile = real })
	syncFile = func(f *os.File, _ bool) error {
		path, err := os.Readlink(fdPath(int(f.Fd())))
		synced.Store(path, true)
		return err
	}
	return synced
}

func TestRandomChangesAreMirroredThereAndBack(t *testing.T) {
	watchSyncs(t)
	top := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(top, "")
		must(t, err)
		defer func() { must(t, os.RemoveAll(dir)) }()
		kind := rapid.SampledFrom([]Kind{Bind, Own}).Draw(t, "kind")
		all := sites(t, dir, Tree{Kind: kind}, "a", "b")
		from, to := all[0], all[1]
		must(t, os.Mkdir(from.dir, 0o755), os.Mkdir(to.dir, 0o755))
		change := func() {
			pick := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)).IntN
			for range rapid.SampledFrom([]int{1, 10, 30, 60}).Draw(t, "changes") {
				meddle(from.dir, pick)
			}
		}
		for range 3 {
			before, m := contents(t, filepath.Dir(to.dir)), begin(from, to)
			m.sender.users, m.receiver.users = new(users), func() (*users, error) { return new(users), nil } // which only take time
			for _, final := range []bool{false, false, true} {
				change()
				must(t, m.step(final))
				alike(t, picture(t, from.dir), picture(t, to.dir))
			}
			if kind == Bind && rapid.IntRange(0, 3).Draw(t, "outcome") == 3 {
				m.abort(t)
				alike(t, before, contents(t, filepath.Dir(to.dir)))
				continue
			}
			m.commit(t)
			alike(t, contents(t, filepath.Dir(from.dir)), contents(t, filepath.Dir(to.dir)))
			from, to = to, from
		}
	})
}

func TestALogThatIsReplacedArrivesInTheFileThatTheTargetHasOpen(t *testing.T) {
	a, b := pair(t, Tree{Kind: Own})
	must(t, os.WriteFile(a.dir, []byte("the first log, which is long"), 0o600), os.WriteFile(b.dir, nil, 0o600))
	opened, err := os.Open(b.dir)
	must(t, err)
	defer opened.Close()
	m := begin(a, b)
	must(t, m.step(false))
	for _, log := range []string{"second", "last"} {
		must(t, os.WriteFile(a.dir+".tmp", []byte(log), 0o600), os.Rename(a.dir+".tmp", a.dir), m.step(log == "last"))
		if got, err := os.ReadFile(fdPath(int(opened.Fd()))); string(got) != log {
			t.Errorf("the target has %q, want %q: %v", got, log, err)
		}
	}
	m.commit(t)
}

func TestChangesDuringARoundAreCaughtUp(t *testing.T) {
	watchSyncs(t)
	for seed := range uint64(20) {
		a, b := pair(t, Tree{Kind: []Kind{Own, Bind}[seed%2]})
		fill(t, a.dir)
		fill(t, b.dir)
		m, stop := begin(a, b), make(chan struct{})
		m.sender.users, m.receiver.users = new(users), func() (*users, error) { return new(users), nil }
		var task sync.WaitGroup
		task.Go(func() {
			for pick := rand.New(rand.NewPCG(seed, 0)).IntN; ; meddle(a.dir, pick) {
				select {
				case <-stop:
					return
				default:
				}
			}
		})
		var err error
		for i := 0; i < 30 && err == nil; i++ {
			err = m.step(false)
		}
		close(stop)
		task.Wait()
		must(t, err, m.step(true))
		m.commit(t)
		alike(t, picture(t, a.dir), picture(t, b.dir))
	}
}

func TestTheFreezeCarriesOnlyChanges(t *testing.T) {
	a, b := pair(t, Tree{Kind: Own})
	fill(t, a.dir, "idle", noise(1, 4<<20), "log", noise(2, 4<<20), "db", noise(3, 4<<20))
	fill(t, b.dir, "from-the-image", "x", "db/x", "x")
	shell(t, a.dir, "truncate -s 64M sparse; echo end >>sparse")
	m := begin(a, b)
	must(t, m.step(false))
	shell(t, a.dir, "echo more >>log; mv log log.1; echo new >log; printf x | dd of=db bs=1 seek=2000000 conv=notrunc")
	must(t, m.step(true))
	m.commit(t)
	alike(t, picture(t, a.dir), picture(t, b.dir))
	if sparse, _ := lstat(b.dir + "/sparse"); len(m.stream) > 2*blockSize || sparse.stored > blockSize {
		t.Errorf("the freeze carried %d bytes, and the sparse file takes %d", len(m.stream), sparse.stored)
	}
}

func TestWritesThroughAMappingAreFound(t *testing.T) {
	needMapFiles(t)
	memory := memoryDir(t)
	var moves []*move
	mapped := map[string][]byte{}
	mapFile := func(path string) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		must(t, err)
		defer f.Close()
		mapped[path], err = unix.Mmap(int(f.Fd()), 0, 100, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
		must(t, err)
		mapped[path][0]++ // so that the page is dirty
	}
	for _, top := range []string{t.TempDir(), memory} {
		all := sites(t, top, Tree{Kind: Own}, "a", "b")
		all[0].task.Processes = ownProcess
		fill(t, all[1].dir)
		for _, size := range []int{100, minWatched} {
			dir := fill(t, fmt.Sprint(all[0].dir, "/", size), "kept", noise(0, size), "unmapped", noise(0, size), "briefly", noise(0, size))
			mapFile(dir + "/kept")
			mapFile(dir + "/unmapped")
		}
		moves = append(moves, begin(all[0], all[1]))
	}
	time.Sleep(coarsest + 50*time.Millisecond) // or they would all be read again for being new
	for _, m := range moves {
		must(t, m.step(false))
		paths, _ := filepath.Glob(m.from.dir + "/*/*")
		for _, path := range paths {
			if mapped[path] == nil {
				mapFile(path)
			}
			if mapped[path][1]++; filepath.Base(path) == "kept" {
				defer func() { must(t, unix.Munmap(mapped[path])) }()
			} else {
				must(t, unix.Munmap(mapped[path]))
			}
		}
		must(t, m.step(true))
		m.commit(t)
		alike(t, picture(t, m.from.dir), picture(t, m.to.dir))
	}
}

func TestEachRoundIsSynced(t *testing.T) {
	synced := watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "wal/1", "one", "old/2", "two")
	m := begin(a, b)
	expect := func(paths ...string) {
		t.Helper()
		for _, path := range paths {
			if _, ok := synced.Load(filepath.Join(b.dir, path)); !ok {
				t.Errorf("%s was not synced", path)
			}
		}
		synced.Clear()
	}
	must(t, m.step(false))
	expect("..", ".", "wal", "wal/1", "old", "old/2")
	shell(t, a.dir, "echo more >>wal/1; rm old/2")
	must(t, m.step(true))
	expect("wal/1", "old")
	m.commit(t)
}

func TestAPrivateFileIsRewrittenInPlace(t *testing.T) {
	a, b := pair(t, Tree{Kind: Own})
	must(t, os.WriteFile(a.dir, []byte("mine"), 0o600), os.WriteFile(b.dir, []byte("the runtime's"), 0o644), os.Link(b.dir, b.dir+".mounted"))
	must(t, carry(t, a, b))
	alike(t, picture(t, a.dir), picture(t, b.dir+".mounted"))
}

func TestALayerIsWrittenThroughTheTargetsOverlay(t *testing.T) {
	if !isolated(t) {
		return
	}
	for _, options := range []string{"", ",redirect_dir=on,metacopy=on"} {
		a, b := pair(t, Tree{Kind: Layer})
		image := fill(t, t.TempDir(), "big", noise(0, 1<<20), "etc/gone", "1", "etc/kept", "2", "etc/mode", "3", "opaque/old", "4", "late/old", "5", "late/sub/old", "6", "moved/x", "7", "dir/y", "8")
		for _, s := range []*site{a, b} {
			upper := fill(t, s.dir+".upper")
			mount(t, "overlay", s.dir, "overlay", 0, "lowerdir="+image+",upperdir="+upper+",workdir="+fill(t, s.dir+".work")+options)
			s.task.Trees = func(Mounts) ([]Tree, error) {
				return []Tree{{Key: "root", Path: s.dir, Upper: upper, Kind: Layer}}, nil
			}
			options = ""
		}
		shell(t, a.dir, "rm etc/gone; chmod 600 etc/mode; rm -r opaque dir; mkdir opaque; echo >opaque/new; echo >dir; mv moved there; echo >late/new; echo >brief")
		m := begin(a, b)
		must(t, m.step(false))
		if len(m.stream) > 1<<19 {
			t.Errorf("%d bytes were sent, so the image's were too", len(m.stream))
		}
		shell(t, a.dir, "rm -r late brief etc/mode; mkdir -p late/sub; echo again >etc/gone; ln etc/kept twin")
		must(t, m.step(true))
		m.commit(t)
		alike(t, picture(t, a.dir), picture(t, b.dir))
	}
}

func encode(messages ...message) []byte {
	var buf bytes.Buffer
	out := newEncoder(&buf)
	for _, m := range messages {
		out.put(m)
	}
	_ = out.flush()
	return buf.Bytes()
}

// FuzzReceive checks that no stream reaches outside the tree that it was given.
func FuzzReceive(f *testing.F) {
	watchSyncs(f)
	file, dir, link := attrs{mode: unix.S_IFREG | 0o600, size: 1}, attrs{mode: unix.S_IFDIR | 0o700}, attrs{mode: unix.S_IFLNK}
	for _, a := range []*attrs{&file, &dir, &link} {
		a.uid, a.gid = uint32(os.Geteuid()), uint32(os.Getegid())
	}
	escape := message{op: opNode, flags: flagFresh, path: "l", other: "../outside", attrs: link}
	for _, path := range []string{"x", "../outside/x", "l/x", "l", "", "..", "d/../../outside/x"} {
		for _, m := range []message{
			{op: opFile, flags: flagFresh, path: path, attrs: file}, {op: opFile, path: path, attrs: file}, {op: opRemove, path: path},
			{op: opDir, flags: flagExact, path: path, attrs: dir}, {op: opLink, path: "y", other: path}, {op: opNode, flags: flagFresh, path: path, other: "outside", attrs: link},
		} {
			rest := []message{{op: opFile, flags: flagFresh, path: "x", attrs: file}, {op: opData, data: []byte("!")}, {op: opClose}, {op: opEnd}}
			if m.op == opFile {
				rest = rest[1:]
			}
			f.Add(encode(append([]message{escape, m}, rest...)...))
		}
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		all, _ := readAll(bytes.NewReader(stream))
		for _, m := range all { // the machine's paths are not the test's to name, and without root it could not clear up
			if m.op == opRegion && !m.flags.has(flagPrivate) || m.isDir() && m.mode&0o700 != 0o700 {
				return
			}
		}
		top := fill(t, t.TempDir(), "data/", "", "outside/x", "safe")
		before := picture(t, top+"/outside")
		r := NewReceiver(Task{Ledger: Ledger(top + "/ledgers/task"), Trees: func(Mounts) ([]Tree, error) { return []Tree{{Path: top + "/data", Kind: Own}}, nil }})
		_ = r.Receive(t.Context(), bytes.NewReader(encode(append([]message{{op: opRegion, flags: flagPrivate}}, all...)...)), false)
		must(t, r.Discard())
		alike(t, before, picture(t, top+"/outside"))
		if entries, _ := os.ReadDir(top); len(entries) != 2 {
			t.Errorf("beside the tree are %v", entries)
		}
	})
}

func needMapFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("following /proc/PID/map_files needs root, as every mover has")
	}
}
