package fileids

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func compile(t *testing.T, flags ...string) (path string) { return compileWith(t, "gcc", flags...) }

func compileWith(t *testing.T, compiler string, flags ...string) (path string) {
	if os.Geteuid() != 0 {
		t.Skip("a look at another process's mapped files needs root")
	}
	path = filepath.Join(t.TempDir(), "built")
	if out, err := exec.Command(compiler, append(flags, "-o", path, "testdata/keeper.c")...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// A keeper is a process of testdata/keeper.c.
type keeper struct {
	pid, fd   int
	questions io.Writer
	answers   io.Reader
}

func startKeeper(t *testing.T, program, way, file string) *keeper {
	cmd := exec.Command(program, way, file)
	cmd.Dir = t.TempDir()
	k := &keeper{questions: must(cmd.StdinPipe()), answers: must(cmd.StdoutPipe())}
	must(0, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	must(fmt.Fscan(k.answers, &k.fd))
	k.pid = cmd.Process.Pid
	return k
}

// distinctFile makes files until one has numbers that count as evidence, as the first of a tmpfs do not.
func distinctFile(t *testing.T) string {
	dir := t.TempDir()
	for n := 0; ; n++ {
		path := fmt.Sprint(dir, "/", n)
		must(0, os.WriteFile(path, nil, 0o600))
		if id, _, err := identify(path); must(id, err).isDistinct() {
			return path
		}
	}
}

func TestOnlyAnIDThatIsKeptIsEvidence(t *testing.T) {
	program, file := compile(t), distinctFile(t)
	for way, where := range map[string]string{
		"bytes in a name":       "the name of",
		"numbers in a name":     "the name of",
		"shared table":          "the shared memory",
		"stat in the heap":      "its heap",
		"beside its descriptor": "its heap",
		"on the stack":          "",
		"nothing shared":        "",
		"alone in the heap":     "",
	} {
		k := startKeeper(t, program, way, file)
		search := Search{
			PIDs: []int{k.pid}, Files: []File{{PID: k.pid, FD: k.fd}},
			Budget: Budget{1 << 20, 1 << 20}, IsTranslated: func(File) bool { return false },
		}
		found := must(search.Run())
		if (found == nil) != (where == "") || found != nil && !strings.HasPrefix(found.Where, where) {
			t.Errorf("for the way %q, the search finds %+v", way, found)
		}
	}
}

func TestASearchBreaksNoLease(t *testing.T) {
	k := startKeeper(t, compile(t), "leased", distinctFile(t))
	search := Search{PIDs: []int{k.pid}, Files: []File{{PID: k.pid, FD: k.fd}}, Budget: Budget{Shared: 1 << 20}}
	must(search.Run())
	var answer string
	_, unasked := fmt.Fprintln(k.questions, "/no/library")
	if _, err := fmt.Fscan(k.answers, &answer); unasked != nil || err != nil {
		t.Errorf("the holder has died of SIGIO: %v, %v", unasked, err)
	}
}

func TestPerlsLastStatIsNoEvidence(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and perl")
	}
	k := startKeeper(t, perl, `-e$| = 1; open F, $ARGV[0]; my $size = -s F; print fileno F, "\n"; <STDIN>`, distinctFile(t))
	search := Search{
		PIDs: []int{k.pid}, Files: []File{{PID: k.pid, FD: k.fd}},
		Budget: Budget{Heaps: 64 << 20}, IsTranslated: func(File) bool { return false },
	}
	if found := must(search.Run()); found != nil {
		t.Errorf("the search finds %+v", found)
	}
}

// spoil makes a list stale, as a move does.
func spoil(l List, stale func(own ID) ID) {
	p := must(openProcess(l.PID, os.O_RDWR))
	defer p.close()
	must(0, p.eachLibrary(l.First, int(l.Offset)+idSize, func(at uint64, entry []byte, _ area) (bool, error) {
		own := words(entry[l.Offset:])
		if own[1] == 0 {
			return false, nil
		}
		_, err := p.memory.WriteAt(stale(ID{own[0], own[1]}).bytes(), int64(at+l.Offset))
		return false, err
	}))
}

func TestTheLoaderLearnsItsLibrariesIDs(t *testing.T) {
	for _, compiler := range []string{"gcc", "musl-gcc"} {
		t.Run(compiler, func(t *testing.T) {
			if _, err := exec.LookPath(compiler); err != nil {
				t.Skip(err)
			}
			library, stranger := compileWith(t, compiler, "-shared", "-fPIC"), compileWith(t, compiler, "-shared", "-fPIC")
			must(0, os.Link(library, library+"-again"))
			k := startKeeper(t, compileWith(t, compiler), "library", library)
			list := List{k.pid, must(FindLoader(k.pid))}

			// After a move, the ID that the loader has for a library may be another file's.
			others, _, err := identify(stranger)
			must(0, err)
			spoil(list, func(ID) ID { return others })
			if found := must(FindLoader(k.pid)); !reflect.DeepEqual(found, list.Loader) {
				t.Errorf("a list in which no ID is right is taken for %+v, want %+v", found, list.Loader)
			}

			must(0, Translate([]List{list}, Room{}))
			for path, want := range map[string]string{library + "-again": "same", stranger: "other"} {
				var got string
				must(fmt.Fprintln(k.questions, path))
				if must(fmt.Fscan(k.answers, &got)); got != want {
					t.Errorf("dlopen of %s gives the %s library", path, got)
				}
			}
		})
	}
}

func TestSharedListsAreCopiedOnlyWithinTheRoom(t *testing.T) {
	program, library := compile(t), compile(t, "-shared", "-fPIC")
	const plenty = 1 << 20
	otherDevice, otherInode := func(id ID) ID { return ID{1<<40 | id.Dev, id.Ino} }, func(id ID) ID { return ID{id.Dev, id.Ino + 1} }
	for name, c := range map[string]struct {
		stale          func(ID) ID
		room           Room
		written, fails bool
	}{
		"harmless, with room":      {otherDevice, Room{plenty, plenty}, true, false},
		"harmless, without room":   {otherDevice, Room{plenty, 0}, false, false},
		"misleading, with room":    {otherInode, Room{plenty, 0}, true, false},
		"misleading, without room": {otherInode, Room{}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			k := startKeeper(t, program, "library", library)
			list := List{k.pid, must(FindLoader(k.pid))}
			spoil(list, c.stale)
			must(fmt.Fprintln(k.questions, "fork"))
			must(fmt.Fscan(k.answers, &list.PID))

			err := Translate([]List{list}, c.room)
			if written := must(list.plan()).growth() == 0; written != c.written || (err != nil) != c.fails {
				t.Errorf("the shared pages are written: %t; the error is %v", written, err)
			}
		})
	}
}

func TestAStaticProgramHasNoLoader(t *testing.T) {
	k := startKeeper(t, compile(t, "-static", "-w"), "on the stack", distinctFile(t))
	if loader := must(FindLoader(k.pid)); !reflect.DeepEqual(loader, Loader{}) {
		t.Errorf("found %+v", loader)
	}
}

func TestAnIDThatWasWrittenAheadIsTakenBackUnlessItIsInTheList(t *testing.T) {
	k := startKeeper(t, compile(t), "library", compile(t, "-shared", "-fPIC"))
	list := List{k.pid, must(FindLoader(k.pid))}
	spoil(list, func(id ID) ID { return ID{id.Dev, id.Ino + 1} })
	var ahead Ahead
	must(0, ahead.WriteAhead(k.pid, 1))
	if len(ahead) > 0 {
		t.Fatal("it was written for one fork")
	}
	must(0, ahead.WriteAhead(k.pid, 1000))
	p := must(openProcess(k.pid, os.O_RDWR))
	defer p.close()
	// As after a torn read, one edit is in a place that holds no ID.
	torn := edit{at: ahead[0].at - 2*idSize, now: ID{7, 7}}
	before := p.read(torn.at, idSize)
	torn.stale = ID{words(before)[0], words(before)[1]}
	must(p.memory.WriteAt(torn.now.bytes(), int64(torn.at)))
	must(0, append(ahead, torn).Retract(k.pid))
	if after := p.read(torn.at, idSize); string(after) != string(before) {
		t.Errorf("the other place has %x, and had %x", after, before)
	}
	if left := must(list.plan()).all; len(left) > 0 {
		t.Errorf("%d IDs are stale", len(left))
	}
}
