package podman

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"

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

// makePidFileDirs makes the directories of a container's --conmon-pidfile and --pidfile, which each start writes.
func (c record) makePidFileDirs(n *transit.Note) error {
	var dump struct {
		Conmon    string `json:"conmonPidFile"`
		Container string `json:"pid_file"`
	}
	if err := json.Unmarshal(c.Dump, &dump); err != nil {
		return err
	}
	for _, path := range []string{dump.Conmon, dump.Container} {
		if !filepath.IsAbs(path) || isPrivate(n, path) { // Podman makes the usual place itself.
			continue
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
	}
	return nil
}
