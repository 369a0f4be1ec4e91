package criu

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/runc"
)

// Files lists all that the containers see of the machine's files. It follows Trees or Adopt.
func (c *Container) Files(mounts files.Mounts) (all []files.Tree, err error) {
	add := func(tree files.Tree) {
		at := slices.IndexFunc(all, func(other files.Tree) bool { return other.Path == tree.Path && other.Kind == tree.Kind })
		if at < 0 {
			all = append(all, tree)
		} else { // containers share it
			all[at].ReadOnly = all[at].ReadOnly && tree.ReadOnly
		}
	}
	for _, m := range c.members {
		view := files.NewView(m.root, mounts)
		root, err := m.rootTree(view)
		if err != nil {
			return nil, err
		}
		add(root)
		for i, mount := range m.Config.Mounts {
			tree := files.Tree{Key: m.sourceID() + ":" + mount.Destination, Path: mount.Source, Kind: files.Bind, ReadOnly: runc.IsReadOnly(mount)}
			if slices.Contains(m.noted.Provided, mount.Destination) {
				continue
			} else if slices.Contains(m.noted.Volumes, mount.Destination) {
				tree.Kind = files.Volume
			} else if slices.Contains(m.noted.Private, mount.Destination) {
				tree.Kind = files.Own
			} else if slices.Contains(m.noted.Claims, mount.Destination) {
				tree.Kind = files.Shared
			}
			if mount.Source == m.boundSharedMemory() && len(c.usersOfSharedMemory(m)) == 1 {
				tree.Allocate = m.charger.allocateOrOwe
			} else if mount.Source == m.boundSharedMemory() { // which another member's restore may be using by the time of this one's
				tree.Allocate = m.podCharger.allocate
			}
			if err := checkMountType(mount); err != nil {
				return nil, err
			}
			if err := m.checkMounted(view, i, tree); err != nil {
				return nil, err
			}
			remade := c.cold && tree.Kind == files.Own && !c.carriesSecret(m, mount) // by the runtime, at each start
			if runc.IsBind(mount) && !remade {
				add(tree)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(m.noted.Shared)) {
			add(files.Tree{Key: "pod:" + name, Path: m.noted.Shared[name], Kind: files.Own})
		}
		for _, t := range m.Tmpfs {
			all = append(all, files.Tree{Key: t.key(), Top: t.top, Kind: files.Own, Allocate: m.charger.allocateOrOwe})
		}
		if m.noted.Log != "" {
			add(files.Tree{Key: m.sourceID() + ":log", Path: m.noted.Log, Kind: files.Own})
		}
	}
	for _, m := range c.found {
		shared, err := m.podsSharedMemory()
		if err != nil {
			return nil, err
		}
		if shared != "" { // add leaves it out if a member has it already
			add(files.Tree{Key: "pod:/dev/shm", Path: shared, Kind: files.Own})
		}
	}
	return all, nil
}

// checkMountType fails for a mount whose files a move would neither copy nor prove to be shared, such as an overlay or a disk.
// The target would mount its own by the same options.
func checkMountType(mount specs.Mount) error {
	inMemory := mount.Type == "tmpfs" || mount.Type == "ramfs"
	if runc.IsBind(mount) || inMemory || files.IsKernelType(mount.Type) || slices.Contains(mount.Options, "remount") {
		return nil
	}
	return &files.Obstacle{
		Reason: fmt.Sprintf("the container has a mount of the type %q at %s, whose files would stay behind", mount.Type, mount.Destination),
		Remedy: "mount that on the host, and give it to the container as a bind mount",
	}
}

// carriesSecret reports whether a mount is a secret of Podman's that a cold move must copy. Podman writes a secret's file only
// as it creates the container, so the target's has the value that the secret has there.
func (c *Container) carriesSecret(m *member, mount specs.Mount) bool {
	return !c.targetLacksSecrets && strings.HasSuffix(filepath.Dir(mount.Source), "/"+m.ID+"/userdata/secrets")
}

// podsSharedMemory returns the directory of a pause container's /dev/shm, or nothing. That outlasts the pod's other
// containers, so it may have files of one that has finished, though no running one mounts it, or all are to be restarted.
//
// A source leaves it out until it has a file, since a target of 0.6 has no place for it and would refuse the move.
func (m *member) podsSharedMemory() (string, error) {
	if !m.noted.Pause {
		return "", nil
	}
	if m.podsMemory != "" {
		return m.podsMemory, nil
	}
	config, err := m.record.Config()
	if err != nil {
		return "", err
	}
	at := slices.IndexFunc(config.Mounts, func(mount specs.Mount) bool { return mount.Destination == "/dev/shm" && runc.IsBind(mount) })
	if at < 0 {
		return "", nil
	}
	dir := config.Mounts[at].Source
	if atSource := m.root != 0; atSource {
		if !slices.Contains(m.noted.Private, "/dev/shm") { // it is the machine's
			return "", nil
		}
		if names, err := os.ReadDir(dir); err != nil || len(names) == 0 {
			return "", err
		}
	}
	m.podsMemory = dir
	return dir, nil
}

// sourceID names the container on both machines.
func (m *member) sourceID() string { return cmp.Or(m.noted.Was, m.ID) }

// checkMounted fails if a running container's mount shows other files than its source now does.
func (m *member) checkMounted(view files.View, i int, tree files.Tree) error {
	mount := m.Config.Mounts[i]
	if m.root == 0 || !runc.IsBind(mount) || tree.Kind == files.Own {
		return nil
	}
	var later []string
	if m.Config.Linux != nil {
		later = slices.Clone(m.Config.Linux.MaskedPaths)
	}
	for _, other := range m.Config.Mounts[i+1:] {
		later = append(later, other.Destination)
	}
	return view.CheckMounted(mount.Source, mount.Destination, later)
}

// checkRoot does the same for a root that is no runtime's.
func (m *member) checkRoot() error {
	if m.root == 0 {
		return nil
	}
	var mounts []string
	for _, mount := range m.Config.Mounts {
		mounts = append(mounts, mount.Destination)
	}
	return files.CheckRoot(m.root, m.Config.Root.Path, mounts)
}

func (m *member) rootTree(view files.View) (files.Tree, error) {
	root := files.Tree{Key: m.sourceID() + ":root", Path: m.Config.Root.Path, Kind: files.Bind, ReadOnly: m.Config.Root.Readonly}
	if !m.noted.Layer {
		return root, m.checkRoot()
	}
	root.Kind, root.ReadOnly = files.Own, false // unless it is an overlay, as under the drivers vfs and btrfs
	mount, err := view.MachinesMount(root.Path)
	if mount == nil || mount.FSType != "overlay" {
		return root, err
	}
	for option := range strings.SplitSeq(mount.VFSOptions, ",") {
		if upper, found := strings.CutPrefix(option, "upperdir="); found && filepath.IsAbs(upper) {
			root.Kind, root.Upper = files.Layer, upper
		} else if found { // Podman mounts from its store if the list of layers would be too long
			root.Kind, root.Upper = files.Layer, filepath.Join(root.Path, "../..", upper)
		}
	}
	if root.Upper == "" {
		return root, fmt.Errorf("the root of container %s has no writable layer", m.ID)
	}
	return root, nil
}
