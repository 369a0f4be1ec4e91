package transit

import (
	"errors"
	"os"
	"testing"
)

func TestARegistryHasEachLiveDirectoryOnce(t *testing.T) {
	r, live, gone := Registry(t.TempDir()+"/agents"), t.TempDir(), t.TempDir()
	if err := errors.Join(r.Add(live), r.Add(gone), os.Remove(gone), r.Add(live)); err != nil || len(r.All()) != 1 {
		t.Fatal(r.All(), err)
	}
	if dir, err := os.Readlink(r.All()[0]); dir != live {
		t.Error(dir, err)
	}
}
