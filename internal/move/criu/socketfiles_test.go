package criu

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"

	"golang.org/x/sys/unix"
)

func asBound(f socketFile) string { return f.Path }

func bound(kind int, path string) int {
	fd := socket(unix.AF_UNIX, kind)
	must(0, unix.Bind(fd, &unix.SockaddrUnix{Name: path}))
	return fd
}

func TestAPathThatAnotherHasIsNotTaken(t *testing.T) {
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_DGRAM} {
		var first, second claim
		dir := t.TempDir()
		files := []socketFile{{Path: filepath.Join(dir, "s")}}
		refused := func(when string) {
			if err := second.take(files, asBound); err == nil || !strings.Contains(err.Error(), "displace") {
				t.Errorf("%s: %v", when, err)
			}
			must(0, second.undo())
		}
		resident := bound(kind, files[0].Path)
		refused("while it is bound")
		must(0, unix.Close(resident))
		must(0, first.take(files, asBound))
		refused("while another arrives")
		must(0, second.take([]socketFile{{Path: filepath.Join(dir, "other")}}, asBound))
		must(0, second.keep())
		must(0, first.undo())
		must(0, second.take(files, asBound))
		must(0, second.keep())
	}
}

func TestAnAbortGivesTheSourceItsPathBack(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	files, before := must(inspect(t.Context(), Tree{Root: shared(t, bound(unix.SOCK_STREAM, "s"))}, "")).Files, must(os.Stat("s"))
	var c claim
	for _, commits := range []bool{false, true} {
		must(0, c.take(files, asBound))
		must(0, unix.Close(bound(unix.SOCK_STREAM, "s")))
		must(0, c.noteMade())
		if commits {
			must(0, c.keep())
		} else {
			must(0, c.undo())
		}
		if left := must(os.ReadDir(dir)); len(left) != 1 || os.SameFile(before, must(os.Stat("s"))) == commits {
			t.Errorf("commits %v: the wrong socket is among %v", commits, left)
		}
	}
}

func TestALateAbortLeavesAnothersSocketAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	var c claim
	must(0, c.take(must(inspect(t.Context(), Tree{Root: shared(t, bound(unix.SOCK_STREAM, "s"))}, "")).Files, asBound))
	must(0, unix.Close(bound(unix.SOCK_STREAM, "s")))
	must(0, c.noteMade())
	must(0, os.Remove("s"))
	must(0, unix.Close(bound(unix.SOCK_STREAM, "s")))
	anothers := must(os.Stat("s"))
	must(0, c.undo())
	if left := must(os.ReadDir(".")); len(left) != 1 || !os.SameFile(anothers, must(os.Stat("s"))) {
		t.Errorf("the wrong socket is among %v", left)
	}
}

func TestARenamedSocketIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		change  func() error
		refused bool
	}{
		"renamed":            {func() error { return os.Rename("s", "new") }, false},
		"relinked":           {func() error { return errors.Join(os.Link("s", "new"), os.Remove("s")) }, false},
		"relinked elsewhere": {func() error { return errors.Join(os.Link("s", "../s"), os.Remove("s")) }, true},
		"linked":             {func() error { return os.Link("s", "new") }, true},
		"elsewhere":          {func() error { return os.Rename("s", "../s") }, true},
		"directory":          {func() error { return os.Rename("../dir", "../new") }, true},
		"untouched":          {func() error { return nil }, false},
		"removed":            {func() error { return os.Remove("s") }, false},
		"left aside":         {func() error { return os.Rename("s", "s"+asideSuffix) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			top := must(os.MkdirTemp("", "")) // whose name fits in an address
			defer func() { _ = os.RemoveAll(top) }()
			must(0, errors.Join(os.Mkdir(top+"/dir", 0o700), os.Symlink("dir", top+"/link")))
			t.Chdir(top + "/dir")
			pid := shared(t, bound(unix.SOCK_STREAM, top+"/link/s"))
			must(0, c.change())
			if _, err := inspect(t.Context(), Tree{Root: pid}, ""); (err != nil) != c.refused {
				t.Errorf("got %v, want a refusal: %v", err, c.refused)
			}
		})
	}
}

func TestARenamedSocketWithARelativeNameIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	pid := shared(t, bound(unix.SOCK_STREAM, "s"))
	if _, err := inspect(t.Context(), Tree{Root: pid}, ""); err != nil {
		t.Fatalf("refused before it was renamed: %v", err)
	}
	must(0, os.Rename("s", "new"))
	if _, err := inspect(t.Context(), Tree{Root: pid}, ""); err == nil {
		t.Error("accepted after it was renamed")
	}
}

func TestAContainersSocketIsFoundBehindALinkedMount(t *testing.T) {
	dir := must(filepath.EvalSymlinks(t.TempDir()))
	t.Chdir(dir)
	must(0, errors.Join(os.MkdirAll("run/db", 0o700), os.Mkdir("var", 0o700), os.Symlink("../run", "var/run")))
	b := bundle{Config: &specs.Spec{Root: &specs.Root{}, Mounts: []specs.Mount{
		{Destination: dir + "/covered", Type: "tmpfs"},
		{Destination: dir + "/var/run/db", Type: "bind", Source: "/srv/db"},
	}}}
	must(0, b.findLinks(os.Getpid()))
	if got := b.onMachine(socketFile{Path: dir + "/run/db/s", Resolved: dir + "/run/db/s"}); got != "/srv/db/s" {
		t.Errorf("it is at %q", got)
	}
}

func TestAContainersSocketIsFoundOnTheMachine(t *testing.T) {
	var b bundle
	must(0, json.Unmarshal([]byte(`{"config": {"root": {"path": "/root"}, "mounts": [{"destination": "/run", "type": "tmpfs"},
		{"destination": "/var/run/db", "source": "/srv/db", "options": ["rbind"]}, {"destination": "/v/", "source": "/srv/v", "type": "bind"}]}}`), &b))
	for f, want := range map[socketFile]string{
		{Path: "/var/run/s", Resolved: "/run/s"}:       "",
		{Path: "/var/run/db/s", Resolved: "/run/db/s"}: "/srv/db/s",
		{Path: "/link/s", Resolved: "/v/a/s"}:          "/srv/v/a/s",
		{Path: "/link/s", Resolved: "/var/s"}:          "/root/var/s",
	} {
		if got := b.onMachine(f); got != want {
			t.Errorf("%+v is at %q, want %q", f, got, want)
		}
	}
}
