package vfs

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// halfSynced leaves a file named "f" with "synced" on the disk and "later" after it.
func halfSynced(t *testing.T, dir FS) {
	f, err := dir.Create("new")
	must(t, err)
	t.Cleanup(func() { _ = f.Close() })
	_, err = f.WriteAt([]byte("synced"), 0)
	must(t, errors.Join(err, f.Sync(), dir.Rename("new", "f"), dir.Sync()))
	_, err = f.WriteAt([]byte("later"), 6)
	must(t, err)
}

func TestDirectoriesAgree(t *testing.T) {
	for _, dir := range []FS{&Mem{}, Dir(filepath.Join(t.TempDir(), "not", "yet"))} {
		lock, err := dir.Lock()
		must(t, err)
		halfSynced(t, dir)
		data, err := ReadFile(dir, "f")
		must(t, err)
		names, err := dir.List()
		must(t, errors.Join(err, dir.Remove("f"), lock.Close()))
		if _, err := dir.Open("f"); !errors.Is(err, fs.ErrNotExist) || string(data) != "syncedlater" || !slices.Equal(names, []string{"f"}) {
			t.Errorf("%T gives %q, %v and %v", dir, data, names, err)
		}
	}
}

// No test can cut the power, but only the kernel knows that a pipe cannot be synced.
func TestSyncsReachTheKernel(t *testing.T) {
	dir := Dir(t.TempDir())
	must(t, unix.Mkfifo(dir.path("pipe"), 0o600))
	f, err := dir.Create("pipe")
	must(t, err)
	defer func() { must(t, f.Close()) }()
	if file, names := f.Sync(), Dir(dir.path("pipe")).Sync(); !errors.Is(file, unix.EINVAL) || !errors.Is(names, unix.EINVAL) {
		t.Errorf("the sync of a file gives %v, and that of a directory %v", file, names)
	}
}

func TestVolatileWritesOnlyWhatIsSynced(t *testing.T) {
	dir := Dir(t.TempDir())
	halfSynced(t, Volatile(dir))
	if data, err := ReadFile(dir, "f"); string(data) != "synced" {
		t.Fatalf("the file holds %q, %v", data, err)
	}
}

func TestPowerLossDropsSomeOfWhatIsNotSynced(t *testing.T) {
	dir, rng, seen := &Mem{}, rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	halfSynced(t, dir)
	for range 200 {
		data, err := ReadFile(dir.PowerLoss(rng), "f")
		must(t, err)
		seen[string(data)] = true
	}
	if len(seen) != len("later")+1 || !seen["synced"] || !seen["syncedlater"] {
		t.Fatalf("saw %v", seen)
	}
}
