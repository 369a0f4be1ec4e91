package fileids

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func compile(t *testing.T, flags ...string) (path string) {
	if os.Geteuid() != 0 {
		t.Skip("a look at another process's mapped files needs root")
	}
	path = filepath.Join(t.TempDir(), "built")
	if out, err := exec.Command("gcc", append(flags, "-o", path, "testdata/keeper.c")...).CombinedOutput(); err != nil {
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

func TestTheLoaderLearnsItsLibrariesIDs(t *testing.T) {
	library, stranger := compile(t, "-shared", "-fPIC"), compile(t, "-shared", "-fPIC")
	must(0, os.Link(library, library+"-again"))
	k := startKeeper(t, compile(t), "library", library)
	loader := must(FindLoader(k.pid))

	// After a move, the ID that the loader has for the library may be another file's.
	own, _, err := identify(library)
	others, _, unknown := identify(stranger)
	must(0, errors.Join(err, unknown))
	p := must(openProcess(k.pid, os.O_RDWR))
	defer p.close()
	must(0, p.eachLibrary(loader.First, entrySize, func(at uint64, entry []byte, _ area) (bool, error) {
		if !bytes.HasPrefix(entry[loader.Offset:], own.bytes()) {
			return false, nil
		}
		_, err := p.memory.WriteAt(others.bytes(), int64(at+loader.Offset))
		return true, err
	}))

	must(0, loader.Translate(k.pid))
	for path, want := range map[string]string{library + "-again": "same", stranger: "other"} {
		var got string
		must(fmt.Fprintln(k.questions, path))
		if must(fmt.Fscan(k.answers, &got)); got != want {
			t.Errorf("dlopen of %s gives the %s library", path, got)
		}
	}
}

func TestAStaticProgramHasNoLoader(t *testing.T) {
	k := startKeeper(t, compile(t, "-static", "-w"), "on the stack", distinctFile(t))
	if loader := must(FindLoader(k.pid)); loader != (Loader{}) {
		t.Errorf("found %+v", loader)
	}
}
