package pod

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/runc"
)

// A Bundle is a directory with a container's configuration, which lasts until that container restarts.
//
// kubelet works out a twin's environment anew, with another name and with Secrets as they are by then, and containerd
// gives that to every exec. So a container that has moved keeps here the environment that its processes began with.
type Bundle string

func (b Bundle) environmentPath() string { return filepath.Join(string(b), "environment.json") }

// SetEnvironment notes that of a container which is about to arrive.
func (b Bundle) SetEnvironment(env []string) error {
	text, err := json.Marshal(env)
	if err := errors.Join(err, os.WriteFile(b.environmentPath()+".new", text, 0o600)); err != nil {
		return err
	}
	return os.Rename(b.environmentPath()+".new", b.environmentPath()) // since a probe may be reading it
}

// Environment returns the one that the container began with on its first node, and the one that this node's runtime has.
func (b Bundle) Environment() (first, configured []string, err error) {
	config, err := runc.ReadConfig(string(b))
	if err != nil {
		return nil, nil, err
	}
	text, err := os.ReadFile(b.environmentPath())
	if errors.Is(err, fs.ErrNotExist) {
		return config.Process.Env, config.Process.Env, nil
	} else if err == nil {
		err = json.Unmarshal(text, &first)
	}
	return first, config.Process.Env, err
}

// MendExec puts the first environment in the file that describes an exec, if there is one. What the exec adds stays.
func (b Bundle) MendExec(path string) error {
	first, configured, err := b.Environment()
	if err != nil || path == "" || slices.Equal(first, configured) {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var process specs.Process
	fields := map[string]json.RawMessage{} // which keeps those that are newer than we are
	if err := errors.Join(json.Unmarshal(text, &process), json.Unmarshal(text, &fields)); err != nil || len(fields) == 0 {
		return err
	}
	added := slices.DeleteFunc(process.Env, func(entry string) bool { return slices.Contains(configured, entry) })
	if fields["env"], err = json.Marshal(append(first, added...)); err != nil {
		return err
	} else if text, err = json.Marshal(fields); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
