package criu

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/checkpoint-restore/go-criu/v8/rpc"

	"perch.example/perch/mover"
)

type nullStdio struct{}

func (nullStdio) Pipes() (files [3]*os.File, err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		files[i], err = os.Open(os.DevNull)
	}
	return files, err
}

// With this variable, the test's program makes one request to CRIU as runc would.
func init() {
	if os.Getenv("PLAY_RUNC") != "" {
		ours, theirs, err := socketPair()
		criu := exec.Command("criu", "swrk", "3")
		criu.ExtraFiles = []*os.File{theirs}
		must(0, errors.Join(err, send(ours, &rpc.CriuReq{Type: new(rpc.CriuReqType_RESTORE), Opts: &rpc.CriuOpts{ImagesDirFd: new(int32)}}), criu.Run()))
		os.Exit(0)
	}
}

// agreeableCRIU answers one request with success.
const agreeableCRIU = "#!/bin/sh\n/bin/dd count=1 <&9 >/dev/null 2>&1; printf '\\10\\2\\20\\1' >&9"

// A target may have a container of its own under the id that arrives.
func TestTargetDeletesOnlyTheContainerThatItRestored(t *testing.T) {
	state := sample(t)
	restored := exec.Command("sleep", "3600")
	must(0, restored.Start())
	t.Cleanup(func() {
		_ = restored.Process.Kill()
		_ = restored.Wait()
	})
	for name, c := range map[string]struct {
		state          []byte // nil if Restore never comes
		exit           int    // of runc restore
		wantedDeletion bool
	}{
		"aborted before the freeze": {},
		"state cut short":           {state: state[:len(state)/2]},
		"id in use":                 {exit: 1},
		"restored":                  {state: state, wantedDeletion: true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.wantedDeletion && os.Geteuid() != 0 {
				t.Skip("entering the container's namespaces needs root")
			}
			bin, dir := t.TempDir(), t.TempDir()
			script := fmt.Sprintf("#!/bin/sh\ncase $* in\n*' restore '*) printf %d >%q/note.d/0/pid; [ %d = 0 ] && PLAY_RUNC=1 %q;;\ndelete*) : >%q/deleted;;\nesac\n", restored.Process.Pid, dir, c.exit, must(os.Executable()), dir)
			must(0, errors.Join(os.WriteFile(bin+"/runc", []byte(script), 0o700), os.WriteFile(bin+"/criu", []byte(agreeableCRIU), 0o700)))
			t.Setenv("PATH", bin)

			container, preface := NewPipeline(filepath.Join(dir, "images"), NewContainer(filepath.Join(dir, "note"), "", NewLocalParent(nullStdio{}))), `{"id": "web", "config": {"root": {"path": "/"}, "process": {}, "linux": {}}}`
			whole := bytes.NewBufferString(preface + "\n")
			must(0, errors.Join(newSender(whole).close(), newSender(whole).close())) // no carriers, and no rounds
			if err := container.PrepareRestore(t.Context(), mover.Task{}, whole); (err == nil) != (c.exit == 0) {
				t.Fatalf("PrepareRestore: %v", err)
			}
			if c.state != nil {
				if err := container.Restore(t.Context(), mover.Task{Namespace: "/proc/self/ns/net"}, bytes.NewReader(c.state)); (err == nil) != c.wantedDeletion {
					t.Fatalf("Restore: %v", err)
				}
			}
			if err := container.Discard(t.Context(), mover.Task{}); err != nil {
				t.Fatal(err)
			}
			if _, err := os.Stat(filepath.Join(dir, "deleted")); errors.Is(err, fs.ErrNotExist) == c.wantedDeletion {
				t.Errorf("deleted: %v, want %v", err == nil, c.wantedDeletion)
			}
		})
	}
}

func TestRuncIsNotAskedToSetNetworkSysctls(t *testing.T) {
	dir := t.TempDir()
	preface := `{"id": "web", "config": {"root": {"path": "/"}, "process": {}, "linux": {"sysctl": {"net.core.somaxconn": "9", "net/ipv4/tcp_sack": "0", "kernel.msgmax": "9"}}}}`
	must(NewContainer(dir+"/note", "", NewLocalParent(nullStdio{})).Adopt(t.Context(), mover.Task{}, []byte(preface)))
	if config := string(must(os.ReadFile(filepath.Join(dir, "note.d/0/config.json")))); !strings.Contains(config, `"sysctl":{"kernel.msgmax":"9"}`) {
		t.Error("runc is given", config)
	}
}
