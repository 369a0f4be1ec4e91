package pod

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"
)

func TestARootCountsAsChangedOnlyIfKubeletHadGivenItTheGroup(t *testing.T) {
	const shared = os.ModeSetgid | 0o775
	own := uint32(os.Getegid())
	for name, c := range map[string]struct {
		plugin        string
		group         uint32
		before, after os.FileMode
		changed       bool
	}{
		"narrowed":         {"kubernetes.io~csi", own, shared, os.ModeSetgid | 0o700, true},
		"no longer setgid": {"kubernetes.io~csi", own, shared, 0o775, true},
		"still shared":     {"kubernetes.io~csi", own, shared, os.ModeSetgid | 0o770, false},
		"never given":      {"kubernetes.io~nfs", own, 0o755, 0o700, false},
		"of another group": {"kubernetes.io~nfs", own + 1, shared, 0o700, false},
		"the pod's own":    {"kubernetes.io~empty-dir", own, shared, 0o700, false},
	} {
		s, root := Sandboxes(t.TempDir()), filepath.Join(t.TempDir(), "pods/uid/volumes", c.plugin, "data")
		config := &specs.Spec{Process: &specs.Process{User: specs.User{AdditionalGids: []uint32{c.group}}}, Mounts: []specs.Mount{{Source: root}}}
		member := &Member{UID: "uid", Sandbox: "sandbox"}
		err := errors.Join(os.MkdirAll(root, 0o700), os.Chmod(root, c.before), s.NoteGroups(member, config), os.Chmod(root, c.after), s.NoteGroups(member, config))
		changed, unknown := s.ChangedRoot(member.Sandbox)
		if err != nil || unknown != nil || (changed == root) != c.changed {
			t.Errorf("%s: got %q: %v", name, changed, errors.Join(err, unknown))
		}
	}
}
