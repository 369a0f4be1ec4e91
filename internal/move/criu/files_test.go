package criu

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/mover"
)

func TestAWholeArrivalIsUndoneOnlyForAKnownFate(t *testing.T) {
	for fate, stays := range map[mover.Fate]bool{"": true, mover.Lost: true, mover.Abandoned: false, mover.Deleted: false} {
		top := t.TempDir()
		carrier := func(machine string) Carrier {
			return CarryFiles(func() (files.Task, error) {
				trees := []files.Tree{{Path: top + "/machine/data", Kind: files.Bind}}
				return files.Task{Ledger: files.Ledger(top + "/ledgers/" + machine), Trees: func(files.Mounts) ([]files.Tree, error) { return trees, nil }}, nil
			})
		}
		source, target := carrier("a"), carrier("b")
		var ahead, rest bytes.Buffer
		if err := errors.Join(
			os.MkdirAll(top+"/a/data", 0o700), os.Mkdir(top+"/b", 0o700), os.WriteFile(top+"/a/data/db", []byte("saved"), 0o600),
			os.Symlink("a", top+"/machine"), source.SendAhead(t.Context(), nil, &ahead), source.Send(t.Context(), nil, &rest), source.Keep(),
			os.Remove(top+"/machine"), os.Symlink("b", top+"/machine"),
			target.ReceiveAhead(t.Context(), nil, &ahead), target.Receive(t.Context(), nil, &rest), target.Discard(fate),
		); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(top + "/b/data/db"); (err == nil) != stays {
			t.Errorf("with the fate %q, a look at the file gives %v", fate, err)
		}
		err := files.Ledger(top + "/ledgers/b").Recover(true)
		if _, missing := os.Stat(top + "/b/data"); err != nil || missing == nil {
			t.Errorf("with the fate %q, the files outlast the news of the abort: %v", fate, err)
		}
	}
}

func TestAProcessWithATasksMountsIsAStray(t *testing.T) {
	var pids []int
	for range 2 {
		cmd := exec.CommandContext(t.Context(), "sleep", "999")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
		pids = append(pids, cmd.Process.Pid)
	}
	if strays, err := straysBeside(pids[:1], false); err != nil || slices.Contains(strays, pids[0]) || !slices.Contains(strays, pids[1]) {
		t.Errorf("beside the first of %v are %v (%v)", pids, strays, err)
	}
}
