package kubelet

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
)

const earlier, later = "..2027_01_10_00_00_00.1", "..2027_01_10_00_00_09.2"

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// update does what kubelet does to a volume.
func update(t *testing.T, volume, name, content string) {
	check(t, os.MkdirAll(filepath.Join(volume, name, "sub"), 0o755))
	check(t, os.WriteFile(filepath.Join(volume, name, "sub", "token"), []byte(content), 0o640))
	check(t, os.Symlink(name, filepath.Join(volume, "..data_tmp")))
	check(t, os.Rename(filepath.Join(volume, "..data_tmp"), filepath.Join(volume, dataLink)))
}

func podWith(t *testing.T, plugin, name, content string) (n *transit.Note, volume string) {
	n = &transit.Note{PodDir: t.TempDir(), Attached: "sandbox", Containers: make([]transit.Container, 1)}
	volume = filepath.Join(n.PodDir, "volumes", plugin, "v")
	update(t, volume, name, content)
	return n, volume
}

// watch returns a function that reads the events so far.
func watch(t *testing.T, path string, events uint32) func() []byte {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	check(t, err)
	t.Cleanup(func() { _ = unix.Close(fd) })
	_, err = unix.InotifyAddWatch(fd, path, events)
	check(t, err)
	return func() []byte {
		buffer := make([]byte, 4096)
		length, _ := unix.Read(fd, buffer) // which fails if there are none
		return buffer[:max(length, 0)]
	}
}

func TestAPodHearsOfItsTwinsVolumesAsOfAnUpdate(t *testing.T) {
	for _, plugin := range []string{"kubernetes.io~projected", "kubernetes.io~downward-api", "kubernetes.io~configmap", "kubernetes.io~secret"} {
		source, original := podWith(t, plugin, earlier, "the pod's")
		twin, volume := podWith(t, plugin, later, "the twin's")
		sandboxes := pod.Sandboxes(t.TempDir())
		sent, err := exportVersions(t.Context(), source)
		text, unsent := json.Marshal(sent)
		var received map[string]version
		check(t, err, unsent, json.Unmarshal(text, &received), sandboxes.Expect(twin.Attached, &pod.Arrival{}), plantVersions(sandboxes, twin, received))
		want, err := readTree(original, earlier)
		got, unread := readTree(volume, earlier)
		check(t, err, unread)
		if len(want) != 3 || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the restore finds %v, and the pod had %v", plugin, got, want)
		}

		ofFile, ofVolume := watch(t, filepath.Join(volume, earlier, "sub", "token"), unix.IN_DELETE_SELF), watch(t, volume, unix.IN_MOVED_TO)
		check(t, announceVersions(sandboxes, twin.Attached))
		if len(ofFile()) == 0 || !bytes.Contains(ofVolume(), []byte(dataLink+"\x00")) {
			t.Errorf("%s: a watch has heard nothing", plugin)
		}
		content, err := os.ReadFile(filepath.Join(volume, dataLink, "sub", "token"))
		left, unlisted := os.ReadDir(volume)
		check(t, err, unlisted, announceVersions(sandboxes, twin.Attached))
		if string(content) != "the twin's" || len(left) != 2 || len(ofVolume()) > 0 {
			t.Errorf("%s: the pod reads %q, in a volume with %v", plugin, content, left)
		}
	}
}

func TestAVolumeThatIsTheSameForTheTwinKeepsItsPaths(t *testing.T) {
	source, _ := podWith(t, "kubernetes.io~projected", earlier, "the same")
	twin, volume := podWith(t, "kubernetes.io~projected", later, "the same")
	sandboxes := pod.Sandboxes(t.TempDir())
	sent, err := exportVersions(t.Context(), source)
	check(t, err, sandboxes.Expect(twin.Attached, &pod.Arrival{}), plantVersions(sandboxes, twin, sent))
	events := watch(t, volume, unix.IN_MOVED_TO|unix.IN_DELETE)
	check(t, announceVersions(sandboxes, twin.Attached))
	heard := events()
	for _, name := range []string{earlier, dataLink} {
		if content, err := os.ReadFile(filepath.Join(volume, name, "sub", "token")); string(content) != "the same" {
			t.Errorf("through %s it reads %q: %v", name, content, err)
		}
	}
	if left, err := os.ReadDir(volume); len(left) != 2 || len(heard) > 0 {
		t.Errorf("it has heard %q, and the volume has %v: %v", heard, left, err)
	}
}

// A source of 0.6 sends no versions.
func TestAPodHearsOfItsTwinsVolumesThoughNoneWasSent(t *testing.T) {
	twin, volume := podWith(t, "kubernetes.io~projected", later, "the twin's")
	sandboxes, events := pod.Sandboxes(t.TempDir()), watch(t, volume, unix.IN_MOVED_TO)
	check(t, sandboxes.Expect(twin.Attached, &pod.Arrival{}), plantVersions(sandboxes, twin, nil), announceVersions(sandboxes, twin.Attached))
	if _, err := os.Stat(filepath.Join(volume, dataLink, "sub", "token")); err != nil || len(events()) == 0 {
		t.Errorf("it has heard nothing, or has lost its token: %v", err)
	}
}

func TestAVersionIsSentOnceItShowsThatThePodIsMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const annotations = `kubernetes.io/config.source="api"` + "\n"
		source, volume := podWith(t, "kubernetes.io~downward-api", earlier, annotations)
		time.AfterFunc(time.Second, func() { update(t, volume, later, annotations+pod.MovingKey+`="db"`) })
		if sent, err := exportVersions(t.Context(), source); err != nil || sent["v"][0].Path != later {
			t.Errorf("it sends %v: %v", sent, err)
		}
	})
}
