package sandbox

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os/exec"
	"path"
	"regexp"
	"runtime"
	"time"
)

const mediaType = "application/vnd.oci.image."

// A Registry serves images of one layer each. It tells them apart by their tags alone.
type Registry map[string][]byte

func digest(blob []byte) string { return fmt.Sprintf("sha256:%x", sha256.Sum256(blob)) }

// put returns a blob's digest and descriptor.
func (r Registry) put(kind string, blob []byte) (name, descriptor string) {
	name = digest(blob)
	r[name] = blob
	return name, fmt.Sprintf(`{"mediaType": %q, "digest": %q, "size": %d}`, mediaType+kind, name, len(blob))
}

// Add makes an image of a tar archive. It is for before the registry is served.
func (r Registry) Add(tag string, archive []byte) {
	id, layer := r.put("layer.v1.tar", archive)
	_, config := r.put("config.v1+json", fmt.Appendf(nil,
		`{"architecture": %q, "os": "linux", "config": {"Env": ["PATH=/bin"]}, "rootfs": {"type": "layers", "diff_ids": [%q]}}`, runtime.GOARCH, id))
	r[tag] = fmt.Appendf(nil, `{"schemaVersion": 2, "mediaType": %q, "config": %s, "layers": [%s]}`, mediaType+"manifest.v1+json", config, layer)
	r.put("manifest.v1+json", r[tag])
}

func (r Registry) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	dir, name := path.Split(request.URL.Path)
	blob, found := r[name]
	if !found && path.Clean(request.URL.Path) != "/v2" {
		http.NotFound(w, request)
		return
	}
	if path.Base(dir) == "manifests" {
		w.Header().Set("Content-Type", mediaType+"manifest.v1+json")
		w.Header().Set("Docker-Content-Digest", digest(blob))
	}
	http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(blob))
}

var library = regexp.MustCompile(`(/\S+) \(0x`)

// WithLibraries returns some of this machine's files, and the shared libraries that any of them needs.
func WithLibraries(files ...string) []string {
	out, _ := exec.Command("ldd", files...).Output() // which fails for those that need none
	for _, match := range library.FindAllSubmatch(out, -1) {
		files = append(files, string(match[1]))
	}
	return files
}
