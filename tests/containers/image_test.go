package containers

import (
	"archive/tar"
	"bytes"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"perch.example/perch/harness/sandbox"
)

// layer is a root file system with busybox, and a file to delete.
var layer = sync.OnceValue(func() []byte { return newLayer() })

// newLayer returns that with some of this machine's files too.
func newLayer(files ...string) []byte {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	add := func(h tar.Header, content []byte) {
		h.Mode, h.Size = 0o755, int64(len(content))
		must(0, archive.WriteHeader(&h))
		must(archive.Write(content))
	}
	for _, dir := range strings.Fields("bin data dev etc proc run sys tmp") {
		add(tar.Header{Name: dir + "/", Typeflag: tar.TypeDir}, nil)
	}
	add(tar.Header{Name: "bin/busybox"}, must(os.ReadFile(must(exec.LookPath("busybox")))))
	add(tar.Header{Name: "etc/original"}, nil)
	for _, tool := range strings.Fields("awk cat dd hostname ln ls mkdir mv nc rm sh sleep sync tail wc") {
		add(tar.Header{Name: "bin/" + tool, Typeflag: tar.TypeSymlink, Linkname: "busybox"}, nil)
	}
	for _, file := range files {
		add(tar.Header{Name: file[1:]}, must(os.ReadFile(file)))
	}
	must(0, archive.Close())
	return buffer.Bytes()
}

// serveImage starts a registry with one image, and returns that image's name.
func serveImage(t testing.TB, layer []byte) string {
	images := sandbox.Registry{}
	images.Add("1", layer)
	registry := httptest.NewServer(images)
	t.Cleanup(registry.Close)
	return registry.Listener.Addr().String() + "/box:1"
}
