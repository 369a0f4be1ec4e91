package runc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// runc keeps a container's state in ROOT/ID/stateName.
const defaultRoot, stateName = "/run/runc", "state.json"

// A State is a copy of what runc keeps of a container, for a call that the original would mislead.
type State struct {
	// Pid and Started are the first process's. That time is in ticks, by the clock of the runc that started it.
	Pid     int    `json:"init_process_pid"`
	Started uint64 `json:"init_process_start"`
	// Streams has what /proc called its standard input, output and error as it started.
	Streams []string `json:"external_descriptors"`
	// Cgroups has its directories by controller. That of version 2 has no name.
	Cgroups map[string]string `json:"cgroup_paths"`

	runtime Runtime
	id      string
	all     map[string]any
}

// StateDir returns a directory that runc removes with the container.
func (r Runtime) StateDir(id string) string { return filepath.Join(cmp.Or(r.Root, defaultRoot), id) }

// ReadState returns fs.ErrNotExist if runc has no such container.
func (r Runtime) ReadState(id string) (*State, error) {
	text, err := os.ReadFile(filepath.Join(r.StateDir(id), stateName))
	if errors.Is(err, fs.ErrNotExist) {
		if r.Root = r.askRoot(); r.Root != "" {
			text, err = os.ReadFile(filepath.Join(r.StateDir(id), stateName))
		}
	}
	if err != nil {
		return nil, err
	}
	s, decoder := &State{runtime: r, id: id}, json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber() // since limits take all 64 bits
	return s, cmp.Or(json.Unmarshal(text, s), decoder.Decode(&s.all))
}

// askRoot returns the root that runc uses, which a script in its place may set, or "" if it does not say. runc names it
// only in a complaint, such as that of an id too long for a file's name.
func (r Runtime) askRoot() string {
	id := strings.Repeat("x", unix.NAME_MAX+1)
	_, err := r.Client().State(context.Background(), id)
	if found := regexp.MustCompile(`(?:stat|open) (/.*)/` + id).FindStringSubmatch(fmt.Sprint(err)); found != nil {
		return found[1]
	}
	return ""
}

// Runtime returns the one whose Root has the state.
func (s *State) Runtime() Runtime { return s.runtime }

// FreezerDir returns the cgroup by which runc pauses the container.
func (s *State) FreezerDir() string { return cmp.Or(s.Cgroups["freezer"], s.Cgroups[""]) }

// retime follows a runc that had other clocks than the caller. Later ones know the first process by its start time, and
// would take the container for stopped.
func (r Runtime) retime(id string) error {
	s, err := r.ReadState(id)
	if err != nil {
		return err
	}
	process, err := procfs.NewProc(s.Pid)
	if err != nil {
		return err
	}
	stat, err := process.Stat()
	if err != nil {
		return err
	}
	s.Started = stat.Starttime
	_, err = s.SaveIn(s.runtime.Root)
	return err
}

// ForDump returns the runtime that is to dump a container, whose first process is pid. If it joined its network by a
// process that has since ended, it gets a copy of its state below root that names its own.
func (r Runtime) ForDump(id string, pid int, spec *specs.Spec, root string) (Runtime, error) {
	own := fmt.Sprintf("/proc/%d/ns/net", pid)
	joined := Namespace(spec, specs.NetworkNamespace)
	if joined == nil || !strings.HasPrefix(joined.Path, "/proc/") {
		return r, nil
	}
	has, err := os.Readlink(own)
	if named, _ := os.Readlink(joined.Path); err != nil || named == has {
		return r, err
	}
	s, err := r.ReadState(id)
	if err != nil {
		return r, err
	}
	config, _ := s.all["config"].(map[string]any)
	namespaces, _ := config["namespaces"].([]any)
	for _, entry := range namespaces {
		if n, _ := entry.(map[string]any); n["type"] == "NEWNET" {
			n["path"] = own
		}
	}
	return s.SaveIn(root)
}

// SaveIn returns a runtime that finds the copy below another root.
func (s *State) SaveIn(root string) (Runtime, error) {
	r := s.runtime
	r.Root, s.all["init_process_start"] = root, s.Started
	path := filepath.Join(r.StateDir(s.id), stateName)
	draft := path + rand.Text() // since calls overlap
	text, err := json.Marshal(s.all)
	if err != nil {
		return r, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return r, err
	}
	if err := os.WriteFile(draft, text, 0o600); err != nil {
		return r, err
	}
	return r, os.Rename(draft, path)
}
