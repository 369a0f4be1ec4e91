package containers

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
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

func digest(blob []byte) string { return fmt.Sprintf("sha256:%x", sha256.Sum256(blob)) }

// serveImage starts a registry with one image, and returns that image's name.
func serveImage(t testing.TB, layer []byte) string {
	const kind = "application/vnd.oci.image."
	describe := func(suffix string, blob []byte) string {
		return fmt.Sprintf(`{"mediaType": %q, "digest": %q, "size": %d}`, kind+suffix, digest(blob), len(blob))
	}
	config := fmt.Appendf(nil, `{"architecture": %q, "os": "linux", "config": {"Env": ["PATH=/bin"]}, "rootfs": {"type": "layers", "diff_ids": [%q]}}`,
		runtime.GOARCH, digest(layer))
	manifest := fmt.Appendf(nil, `{"schemaVersion": 2, "mediaType": %q, "config": %s, "layers": [%s]}`,
		kind+"manifest.v1+json", describe("config.v1+json", config), describe("layer.v1.tar", layer))
	blobs := map[string][]byte{"v2": nil, "1": manifest, digest(manifest): manifest, digest(config): config, digest(layer): layer}
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		blob, found := blobs[path.Base(r.URL.Path)]
		if !found {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", kind+"manifest.v1+json")
		w.Header().Set("Docker-Content-Digest", digest(blob))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(blob))
	}))
	t.Cleanup(registry.Close)
	return registry.Listener.Addr().String() + "/box:1"
}
