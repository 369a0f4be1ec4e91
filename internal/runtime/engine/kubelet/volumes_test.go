package kubelet

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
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

// sortSubPathOf sorts a subPath, with one file, of a pod whose claim is a CSI volume called v. The pod has some other volumes
// too. The claim is the directory /share of device 2, and the pod's directory is on device 1.
func sortSubPathOf(t *testing.T, others []string, device int, root, option, content string) (transit.Container, map[string]string) {
	t.Helper()
	top, err := filepath.EvalSymlinks(t.TempDir())
	dir := top + "/pods/uid"
	source, claim := dir+"/volume-subpaths/v/c/0", dir+"/volumes/"+csi+"/v/mount"
	err = errors.Join(err, os.MkdirAll(claim, 0o700), os.MkdirAll(source, 0o700), os.WriteFile(source+"/file", []byte(content), 0o600))
	for _, plugin := range others {
		err = errors.Join(err, os.MkdirAll(dir+"/volumes/"+plugin+"/v", 0o700))
	}
	v := volumes{mounts: func() ([]*mountinfo.Info, error) {
		return []*mountinfo.Info{{Major: 1, Mountpoint: top, Root: "/"}, {Major: 2, Mountpoint: claim, Root: "/share"}, {Major: device, Mountpoint: source, Root: root}}, nil
	}}
	var c transit.Container
	if err := errors.Join(err, v.sort(&c, "uid", []specs.Mount{{Source: source, Destination: "/at", Options: []string{option}}})); err != nil {
		t.Fatal(err)
	}
	return c, v.carried()
}

func TestASubPathIsToldFromAnotherVolumeOfItsName(t *testing.T) {
	for _, plugin := range copiedPlugins {
		if c, carried := sortSubPathOf(t, []string{plugin}, 2, "/share/db", "rw", ""); len(c.Claims) != 1 || len(carried) != 1 {
			t.Errorf("a claim's, beside %s: the claims are %v, and %v are carried", plugin, c.Claims, carried)
		}
		if c, _ := sortSubPathOf(t, []string{plugin}, 1, "/pods/uid/volumes/"+plugin+"/v/db", "rw", ""); len(c.Provided) != 1 {
			t.Errorf("that of %s, beside a claim: the claims are %v", plugin, c.Claims)
		}
	}
}

func TestAProjectedSubPathIsComparedOnlyIfTheControllerNamesIt(t *testing.T) {
	holding := func(content string) map[string]string {
		c, _ := sortSubPathOf(t, []string{projected}, 1, "/pods/uid/volumes/"+projected+"/v/..then/key", "ro", content)
		return c.SubPaths
	}
	ofEmptyDirs, sent := splitSubPaths(holding("first"))
	if err := checkSubPaths("c", withoutTwinsOwn(sent, nil), holding("second")); err != nil || len(ofEmptyDirs) > 0 {
		t.Errorf("a token: %v, and 0.7 is sent %v", err, ofEmptyDirs)
	}
	for content, same := range map[string]bool{"first": true, "second": false} {
		if err := checkSubPaths("c", withoutTwinsOwn(sent, []string{"/at"}), holding(content)); same != (err == nil) {
			t.Errorf("a twin that reads %q: %v", content, err)
		}
	}
}

func TestATwinMustReadTheSameThroughAReadOnlySubPath(t *testing.T) {
	ofClaim := func(root string) map[string]string {
		c, _ := sortSubPathOf(t, nil, 2, root, "ro", "")
		return c.SubPaths
	}
	ofConfigMap := func(written, content string) map[string]string {
		c, _ := sortSubPathOf(t, apiPlugins[:1], 1, "/pods/uid/volumes/"+apiPlugins[0]+"/v/.."+written+"/key", "ro", content)
		return c.SubPaths
	}
	for name, c := range map[string]struct {
		pod, twin map[string]string
		same      bool
	}{
		"one release":     {ofClaim("/share/1"), ofClaim("/share/1"), true},
		"a later release": {ofClaim("/share/1"), ofClaim("/share/2"), false},
		"one value":       {ofConfigMap("then", "first"), ofConfigMap("now", "first"), true},
		"a later value":   {ofConfigMap("then", "first"), ofConfigMap("now", "second"), false},
	} {
		ofEmptyDirs, others := splitSubPaths(c.pod)
		if err := checkSubPaths("c", others, c.twin); c.same != (err == nil) || len(ofEmptyDirs) > 0 {
			t.Errorf("%s: %v, and 0.7 is sent %v", name, err, ofEmptyDirs)
		}
	}
}
