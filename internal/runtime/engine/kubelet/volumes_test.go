package kubelet

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/transit"
)

func TestWhatAMoveDoesWithEachMount(t *testing.T) {
	dir := t.TempDir() + "/pods/uid/"
	for _, path := range strings.Fields(`volumes/kubernetes.io~empty-dir/data volumes/kubernetes.io~configmap/conf volumes/kubernetes.io~projected/token
		volume-subpaths/data/c/0 volume-subpaths/conf/c/1`) {
		if err := errors.Join(os.MkdirAll(dir+path, 0o700), os.WriteFile(dir+path+"/file", nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct{ source, option, want string }{
		{dir + "etc-hosts", "rw", "private [/at], provided [], carried [conf data]"},
		{dir + "volumes/kubernetes.io~projected/token", "ro", "private [], provided [/at], carried [conf data]"},
		{dir + "volume-subpaths/data/c/0", "rw", "provided [/at], carried [conf data]"},
		{dir + "volume-subpaths/conf/c/1", "ro", "provided [/at], carried [data]"},
		{dir + "volume-subpaths/data/c/0/file", "rw", "a single file of an emptyDir"},
		{dir + "volumes/kubernetes.io~csi/disk/mount", "ro", "provided [/at]"},
		{dir + "volumes/kubernetes.io~csi/disk/mount", "rw", "claims [/at], private [], provided []"},
		{"/run/containerd/cri/sandboxes/id/shm", "rw", "private [/at]"},
		{"/var/lib/containerd/cri/containers/id/volumes/1", "rw", "private [/at]"},
		{"/srv/data", "ro", "private [], provided [], carried []: <nil>"},
		{"/srv/data", "rw", "none of the pod's volumes"},
	} {
		v, noted := volumes{mounts: mounted(c.source, "/")}, transit.Container{Ref: transit.Ref{ID: "id"}}
		err := v.sort(&noted, "uid", []specs.Mount{{Type: "bind", Source: c.source, Destination: "/at", Options: []string{c.option}}})
		if got := fmt.Sprintf("claims %v, private %v, provided %v, carried %v: %v", noted.Claims, noted.Private, noted.Provided, slices.Sorted(maps.Keys(v.carried())), err); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.source, got, c.want)
		}
	}
}

func mounted(point, root string) func() ([]*mountinfo.Info, error) {
	return func() ([]*mountinfo.Info, error) { return []*mountinfo.Info{{Mountpoint: point, Root: root}}, nil }
}

func TestATwinMustBindTheSameSubPath(t *testing.T) {
	bound := func(uid, root string) map[string]string {
		dir := t.TempDir() + "/pods/" + uid
		source := dir + "/volume-subpaths/v/c/0"
		v, c := volumes{mounts: mounted(source, root)}, transit.Container{}
		if err := errors.Join(os.MkdirAll(source, 0o700), os.MkdirAll(dir+"/volumes/"+emptyDir+"/v", 0o700),
			v.sort(&c, uid, []specs.Mount{{Source: source, Destination: "/at"}})); err != nil {
			t.Fatal(err)
		}
		return c.SubPaths
	}
	const ofPod = "/lib/kubelet/pods/pod/volumes/" + emptyDir + "/v"
	twin := bound("twin", "/pods/twin/volumes/"+emptyDir+"/v/current")
	for root, same := range map[string]bool{ofPod + "/current": true, "/current": true, ofPod + "/earlier": false, "/earlier": false} {
		if err := checkSubPaths("c", bound("pod", root), twin); same != (err == nil) {
			t.Errorf("%s: %v", root, err)
		}
	}
}
