package podman

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/transit"
)

// This file gives a target what a container's start needs there, and Podman's restore does not provide.

// loadedProfiles lists the machine's AppArmor profiles, as "NAME (MODE)".
const loadedProfiles = "/sys/kernel/security/apparmor/profiles"

// loadProfiles has Podman load its default AppArmor profile, if the containers have it and the file at listPath lacks it. Podman
// does that only at a start, so a machine that has just booted has none.
func (e Engine) loadProfiles(ctx context.Context, n *transit.Note, r records, listPath string) error {
	for _, c := range r.Containers {
		var config specs.Spec
		if err := json.Unmarshal(c.Config, &config); err != nil {
			return err
		}
		profile := config.Process.ApparmorProfile // create has checked that there is a process.
		if !strings.HasPrefix(profile, "containers-default-") || len(r.Images) == 0 {
			continue
		}
		list, err := os.ReadFile(listPath)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // Podman could not load a profile either.
			return nil
		}
		if err != nil {
			return err
		}
		if strings.Contains("\n"+string(list), "\n"+profile+" (") {
			continue
		}
		if err := e.runNothing(ctx, n, r.Images[0], "--rm", "--security-opt=apparmor="+profile); err != nil {
			return fmt.Errorf("load the AppArmor profile %s: %w", profile, err)
		}
	}
	return nil
}

// dirRights say who may use a directory.
type dirRights struct {
	Mode  uint32 `json:"mode"`
	User  uint32 `json:"user"`
	Group uint32 `json:"group"`
}

// pidFileDirs returns the directories above a container's --conmon-pidfile and --pidfile, each after its parent.
func (c record) pidFileDirs(n *transit.Note) (dirs []string, _ error) {
	var dump struct {
		Conmon    string `json:"conmonPidFile"`
		Container string `json:"pid_file"`
	}
	if err := json.Unmarshal(c.Dump, &dump); err != nil {
		return nil, err
	}
	for _, path := range []string{dump.Conmon, dump.Container} {
		if !filepath.IsAbs(path) || isPrivate(n, path) { // Podman makes the usual place itself.
			continue
		}
		for dir := filepath.Dir(path); dir != "/"; dir = filepath.Dir(dir) {
			dirs = append(dirs, dir)
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs), nil
}

// notePidFileDirs passes over a directory that it cannot see, which the target then does not make.
func (c *record) notePidFileDirs(n *transit.Note) error {
	dirs, err := c.pidFileDirs(n)
	c.PidFileDirs = map[string]dirRights{}
	for _, dir := range dirs {
		var info unix.Stat_t
		if unix.Stat(dir, &info) == nil {
			c.PidFileDirs[dir] = dirRights{info.Mode &^ unix.S_IFMT, info.Uid, info.Gid}
		}
	}
	return err
}

// makePidFileDirs makes those that are missing, since each start writes the files. They get the source's owners and modes, because
// the container's data may be about to arrive below them.
func (c record) makePidFileDirs(n *transit.Note) error {
	dirs, err := c.pidFileDirs(n)
	for _, dir := range dirs {
		rights, isKnown := c.PidFileDirs[dir]
		if _, err := os.Lstat(dir); !isKnown || err == nil {
			continue
		}
		if err := os.Mkdir(dir, 0o700); errors.Is(err, fs.ErrExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := os.Chown(dir, int(rights.User), int(rights.Group)); err != nil {
			return err
		}
		if err := unix.Chmod(dir, rights.Mode); err != nil {
			return &fs.PathError{Op: "chmod", Path: dir, Err: err}
		}
	}
	return err
}
