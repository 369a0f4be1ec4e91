package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"perch.example/perch/addr"
)

var replicas = []addr.Locator{0xc0000201_1ce8, 0xc0000202_1ce8} // 192.0.2.1:7400 and 192.0.2.2:7400

func written(t *testing.T) (*Cluster, string) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "cluster")
	c, err := Generate(replicas)
	if err == nil {
		err = c.Write(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, dir
}

func TestWriteThenLoad(t *testing.T) {
	c, dir := written(t)
	loaded, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(loaded.Replicas, replicas) || !slices.Equal(loaded.keyring.Load().keys, c.keyring.Load().keys) || loaded.ID() != c.ID() {
		t.Errorf("loaded %+v, wrote %+v", loaded, c)
	}
	for _, role := range Roles() {
		if !loaded.Has(role) {
			t.Errorf("the role %s is missing", role)
		}
	}
	if other, _ := written(t); other.ID() == c.ID() || slices.Equal(other.keyring.Load().keys, c.keyring.Load().keys) {
		t.Error("two clusters share an id or a key")
	}
}

func TestSecretsArePrivate(t *testing.T) {
	_, dir := written(t)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		info, _ := entry.Info()
		if name := entry.Name(); name != configFile && name != caFile && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
	}
}

func TestWriteNeverReplacesKeys(t *testing.T) {
	first, dir := written(t)
	second, _ := Generate(replicas)
	if err := second.Write(dir); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("got %v", err)
	}
	if loaded, err := Load(dir); err != nil || loaded.ID() != first.ID() {
		t.Fatalf("the first cluster was damaged: %v", err)
	}
}

func TestDirectoryMayHoldOneRole(t *testing.T) {
	_, dir := written(t)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !slices.Contains([]string{configFile, caFile, "reader.pem"}, entry.Name()) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	c, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.ClientTLS(Reader, Replica); err != nil {
		t.Error(err)
	}
	_, err = c.ClientTLS(Admin, Replica)
	wantError(t, err, "admin.pem")
	_, err = c.DatagramKeys()
	wantError(t, err, keysFile)
}

func TestMisplacedCertificateIsNamed(t *testing.T) {
	_, dir := written(t)
	_, other := written(t)
	for source, want := range map[string]string{
		filepath.Join(other, "host.pem"): "another cluster",
		filepath.Join(dir, "admin.pem"):  `for the role "admin"`,
		filepath.Join(dir, caFile):       "host.pem",
	} {
		text, _ := os.ReadFile(source)
		_ = os.WriteFile(filepath.Join(dir, "host.pem"), text, 0o600)
		_, err := Load(dir)
		wantError(t, err, want)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got the error %v, want one with %q", err, text)
	}
}
