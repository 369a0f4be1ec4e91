package podman

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAConfigurationIsLeasedThoughAnotherHasItOpen(t *testing.T) {
	const text = `{"ociVersion": "1.0.2"}`
	path := filepath.Join(t.TempDir(), "config.json")
	write(t, path, text)
	leaked, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = leaked.Close() }()
	config, err := leaseConfig(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a new reader is not held back: %v", err)
	}
	if err := (leases{config}).Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); string(got) != text {
		t.Errorf("the file has %q: %v", got, err)
	}
}

func TestAConfigurationThatIsBeingWrittenIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	writer, err := os.Create(filepath.Join(dir, "config.json"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = writer.Close() }()
	if _, err := leaseConfig(writer.Name()); !errors.Is(err, errRewriting) {
		t.Errorf("the lease gave %v", err)
	}
	if names, err := os.ReadDir(dir); len(names) != 1 {
		t.Errorf("the bundle has %v: %v", names, err)
	}
}
