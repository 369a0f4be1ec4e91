package criu

import (
	"archive/tar"
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"
)

func newImages(t testing.TB) Images {
	images := Images{dir: scratch(filepath.Join(t.TempDir(), "tree")), early: new(sync.WaitGroup)}
	must(0, images.create(""))
	return images
}

func receiveImages(from io.Reader, images Images) error {
	return (&sorter{images: map[string]Images{"": images}}).receive(from)
}

func sample(t testing.TB) (state []byte) {
	images := newImages(t)
	for name, size := range map[string]int{"pages-1.img": 3000, "empty.img": 0} {
		must(0, os.WriteFile(images.path(name), bytes.Repeat([]byte{7}, size), 0o600))
	}
	must(0, images.writeJSON(omittedName, omitted{Inventory: inventory{}}))
	var all bytes.Buffer
	out := newSender(&all)
	must(0, cmp.Or(images.send(out, Tree{}), out.close()))
	return all.Bytes()
}

func TestStateIsTakenWholeOrNotAtAll(t *testing.T) {
	state := sample(t)
	for size := 0; size <= len(state); size += 256 {
		images := newImages(t)
		if receiveImages(bytes.NewReader(state[:size]), images) != nil {
			if size == len(state) {
				t.Error("a whole state was refused")
			}
			continue
		}
		files, _ := os.ReadDir(images.Dir())
		if pages, _ := os.ReadFile(images.path("pages-1.img")); len(pages) != 3000 || len(files) != 3 {
			t.Errorf("%d of %d bytes were taken for a state: %v", size, len(state), files)
		}
	}
}

func TestEachCarrierReadsItsOwnStreamWholeOrFails(t *testing.T) {
	sent := map[string][]byte{"carrier/a": bytes.Repeat([]byte("a"), 3*pieceSize), "carrier/b": bytes.Repeat([]byte("bc"), pieceSize), "carrier/none": nil}
	var all bytes.Buffer
	var jobs errgroup.Group
	out := newSender(&all)
	for name, data := range sent {
		jobs.Go(func() error {
			return out.stream(name, func(to io.Writer) error {
				_, err := io.Copy(to, iotest.HalfReader(bytes.NewReader(data)))
				return err
			})
		})
	}
	must(0, cmp.Or(jobs.Wait(), out.close()))
	for _, size := range []int{all.Len(), all.Len() - 3*512, all.Len() / 2} {
		var whole atomic.Int32
		in := sorter{carriers: map[string]func(io.Reader) error{}}
		for name, data := range sent {
			in.carriers[name] = func(from io.Reader) error {
				got, err := io.ReadAll(from)
				if err == nil {
					whole.Add(1)
					if !bytes.Equal(got, data) {
						t.Errorf("%s read %d bytes of %d", name, len(got), len(data))
					}
				}
				return err
			}
		}
		err, want := in.receive(bytes.NewReader(all.Bytes()[:size])), 0
		if size == all.Len() {
			want = len(sent)
		}
		if int(whole.Load()) != want || (err == nil) != (want > 0) {
			t.Errorf("with %d of %d bytes, %d streams ended well: %v", size, all.Len(), whole.Load(), err)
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
		if receiveImages(&state, newImages(t)) == nil {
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
		images := newImages(t)
		before := must(os.ReadDir(images.WorkDir()))
		_ = receiveImages(bytes.NewReader(state), images)
		if beside, _ := os.ReadDir(images.WorkDir()); len(beside) != len(before) {
			t.Fatalf("it wrote %v", beside)
		}
	})
}
