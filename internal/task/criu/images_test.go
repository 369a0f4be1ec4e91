package criu

import (
	"archive/tar"
	"bytes"
	"os"
	"testing"
)

func sample(t testing.TB) (state []byte) {
	dir := scratch(t.TempDir())
	for name, size := range map[string]int{"pages-1.img": 3000, "empty.img": 0, logName: 10} {
		if err := os.WriteFile(dir.path(name), bytes.Repeat([]byte{7}, size), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	must(0, sockets{}.save(dir))
	var out bytes.Buffer
	if err := sendImages(&out, dir, programManifest{Root: 301}); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestStateIsTakenWholeOrNotAtAll(t *testing.T) {
	state := sample(t)
	for size := 0; size <= len(state); size += 256 {
		var m programManifest
		dir := scratch(t.TempDir())
		if receiveImages(bytes.NewReader(state[:size]), dir, &m) != nil {
			if size == len(state) {
				t.Error("a whole state was refused")
			}
			continue
		}
		files, _ := os.ReadDir(string(dir))
		if pages, _ := os.ReadFile(dir.path("pages-1.img")); len(pages) != 3000 || len(files) != 3 || m.Root != 301 {
			t.Errorf("%d of %d bytes were taken for a state: %v, %+v", size, len(state), files, m)
		}
	}
}

func TestStateWritesOnlyItsOwnDirectory(t *testing.T) {
	for _, header := range []tar.Header{{Name: "../outside"}, {Name: "link", Typeflag: tar.TypeSymlink, Linkname: ".."}, {Name: ".."}} {
		var state bytes.Buffer
		archive := tar.NewWriter(&state)
		if err := archive.WriteHeader(&header); err != nil {
			t.Fatal(err)
		}
		state.Write(sample(t))
		if receiveImages(&state, scratch(t.TempDir()), new(programManifest)) == nil {
			t.Errorf("%q was taken", header.Name)
		}
	}
}

func TestComplaintsNameTheFirstCauses(t *testing.T) {
	log := "(00.1) Warn  (a.c:1): no\n(00.2)   301: Error (criu/files-reg.c:2): File x has bad size\nError (b.c:3): Can't open\nError (c.c:4): FAILED\n"
	if got := complaints([]byte(log)); got != "File x has bad size; Can't open" {
		t.Error(got)
	}
}

func FuzzReceiveImages(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, state []byte) {
		parent := scratch(t.TempDir())
		dir := scratch(parent.path("images"))
		if err := dir.clear(); err != nil {
			t.Fatal(err)
		}
		_ = receiveImages(bytes.NewReader(state), dir, new(programManifest))
		if beside, _ := os.ReadDir(string(parent)); len(beside) != 1 {
			t.Fatalf("it wrote %v", beside)
		}
	})
}
