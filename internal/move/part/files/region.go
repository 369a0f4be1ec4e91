package files

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A region is a part of one mount that is shared, carried or refused as one.
type region struct {
	root
	// given is a private region's key, or else the path by which the target finds it.
	given string
	flags flags
	upper string // of a layer
	// names are those of a partial region that are the task's, and others those that the target must merely have.
	names, others []string
	// installed says that the target must have its own equal of each file that a program only reads there.
	installed bool
	// uses says what a program has done to each path. used are the directories that it has used below the root.
	uses    func(path string) use
	used    []string
	aliases []alias
	// exclusive says that it cannot be copied while another uses it.
	exclusive bool
	// refusal says why it can only be shared.
	refusal *Obstacle
	// listeners make a scan fail before it opens what they watch.
	listeners *listeners
}

// stored returns where its files take room.
func (r *region) stored() string { return cmp.Or(r.upper, r.path) }

// stat follows a link only to a private tree, whose path may be a descriptor's.
func (r *region) stat() (status, error) {
	if r.flags.has(flagPrivate) {
		return stat(r.path)
	}
	return lstat(r.path)
}

// An alias is another path by which a container mounts a part of a region.
type alias struct{ given, rel string }

// afterBinds marks the regions that a target finds by their keys, which it can do only once every Bind is in place.
const afterBinds = flagPrivate | flagKeyed

// regionsOf divides a container's trees at mounts, and joins those that overlap. The machine's paths come first.
func regionsOf(trees []Tree, mounts mountTable) ([]*region, error) {
	var all []*region
	for _, t := range trees {
		found, err := t.regions(mounts)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	slices.SortStableFunc(all, func(a, b *region) int {
		return cmp.Or(strings.Compare(a.path, b.path), cmp.Compare(b.flags&flagPrivate, a.flags&flagPrivate))
	})
	var kept []*region
	for _, r := range all {
		i := slices.IndexFunc(kept, func(outer *region) bool { return outer.covers(r.path) })
		if i < 0 {
			kept = append(kept, r)
			continue
		}
		outer := kept[i]
		if !r.flags.has(flagReadOnly) {
			outer.flags &^= flagReadOnly
		}
		if rel, _ := below(r.path, outer.path); !r.flags.has(flagPrivate) {
			outer.aliases = append(outer.aliases, alias{r.given, rel})
		}
	}
	slices.SortStableFunc(kept, func(a, b *region) int { return cmp.Compare(a.flags&afterBinds, b.flags&afterBinds) })
	return kept, nil
}

// covers reports whether a scan of the region reaches a path.
func (r *region) covers(path string) bool {
	if r.flags.has(flagPartial) || !within(path, r.path) {
		return false
	}
	outer, err := lstat(r.path)
	inner, innerErr := lstat(path)
	if absent(err) || absent(innerErr) { // it has just been renamed, and may be back in a moment
		return path == r.path || r.covers(filepath.Dir(path))
	}
	return err == nil && innerErr == nil && outer.mount == inner.mount
}

func (t Tree) regions(mounts mountTable) ([]*region, error) {
	if t.Top == nil && !filepath.IsAbs(t.Path) || t.Kind < Own || t.Kind > Shared {
		return nil, fmt.Errorf("%q, of kind %d, is no tree of files", t.Path, t.Kind)
	}
	at, err := t.root()
	if err != nil {
		return nil, err
	}
	r := &region{root: at, given: t.Key, flags: flagIf(t.ReadOnly, flagReadOnly), upper: t.Upper, exclusive: t.Kind == Volume || t.Kind == Bind}
	if t.Kind == Shared {
		return []*region{r.onlyShared()}, checkNoMountIn(r.path, mounts)
	}
	if t.Kind == Bind {
		r.given = filepath.Clean(t.Path)
	} else {
		r.flags |= flagPrivate
	}
	if !r.exclusive {
		return []*region{r}, nil
	}
	s, err := lstat(r.path)
	if err != nil {
		return nil, err
	}
	if isKernels(mounts.of(s)) || !s.isDir() && !s.isRegular() { // such as a device or a daemon's socket, which each machine has its own of
		return nil, nil
	}
	all := []*region{r}
	if t.Kind == Volume {
		return all, checkNoMountIn(r.path, mounts)
	}
	for _, point := range mounts.under(r.path) {
		nested, err := Tree{Path: filepath.Join(t.Path, point), Kind: Bind, ReadOnly: t.ReadOnly}.regions(mounts)
		if err != nil {
			return nil, err
		}
		all = append(all, nested...)
	}
	return all, nil
}

func checkNoMountIn(volume string, mounts mountTable) error {
	if points := mounts.under(volume); len(points) > 0 {
		return obstacle("unmount it, or give it to the container as a mount of its own", "a file system is mounted at %s, inside a volume", filepath.Join(volume, points[0]))
	}
	return nil
}

// onlyShared makes it the region of a Shared tree.
func (r *region) onlyShared() *region {
	r.flags |= flagKeyed
	r.refusal = obstacle("give both nodes one server's storage", "the target cannot prove that its volume is the same storage as %s", r.path)
	return r
}

// root leaves the way to a private tree as it is, since that may pass through another process's root.
func (t Tree) root() (root, error) {
	if t.Top != nil {
		return root{path: fdPath(int(t.Top.Fd())), trusted: true, detached: true}, nil
	}
	s, err := lstat(t.Path)
	if err != nil || t.Kind < Volume && s.kind() != unix.S_IFLNK {
		return root{path: filepath.Clean(t.Path), trusted: true}, err
	}
	path, err := filepath.EvalSymlinks(t.Path)
	return root{path: path}, err
}

// An entry is one name in a region. One with no mode must not exist.
type entry struct {
	rel, path string
	status
	exact bool // see flagExact
}

// scan lists a region, with each directory before what it holds. What vanishes meanwhile is left out.
func (r *region) scan() ([]entry, error) {
	if !r.flags.has(flagPartial) || len(r.names) > 0 {
		if err := r.listeners.checkRoot(r.path); err != nil {
			return nil, err
		}
	}
	w := walk{region: r}
	err := r.at("", func(s spot) error {
		top, err := s.stat()
		if w.mount = top.mount; err != nil || r.flags.has(flagPartial) {
			return err
		}
		return w.visit(s, "", r.upper != "")
	})
	for _, name := range r.names {
		err = cmp.Or(err, r.at(name, func(s spot) error { return w.visit(s, name, false) }))
	}
	if displaced(err) && r.flags.has(flagProgram) { // it has just removed the directory
		return nil, nil
	}
	return w.entries, err
}

type walk struct {
	*region
	mount   uint64
	entries []entry
}

// visit adds a spot and all below it. In a layer, a directory that shows the image's files has only its upper names visited.
func (w *walk) visit(s spot, rel string, layered bool) error {
	found, err := s.stat()
	switch {
	case absent(err) && (layered || w.flags.has(flagPartial)):
		w.entries = append(w.entries, entry{rel: rel, path: s.path})
		return nil
	case err != nil:
		return err
	case found.mount != w.mount, found.isDir() && w.flags.has(flagPartial):
		return nil
	}
	if err := w.listeners.check(s.path, found); err != nil {
		return err
	}
	if layered = layered && found.isDir(); layered && rel != "" {
		if layered, err = w.showsImage(rel); err != nil {
			return err
		}
	}
	w.entries = append(w.entries, entry{rel, s.path, found, !layered})
	if !found.isDir() {
		return nil
	}
	if !layered {
		return s.each(func(child spot) error { return w.descend(child, rel, false) })
	}
	merged, err := s.open(unix.O_PATH | unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer func() { _ = merged.Close() }()
	return root{path: w.upper, trusted: true}.at(rel, func(upper spot) error {
		return upper.each(func(child spot) error {
			return w.descend(spot{int(merged.Fd()), child.name, filepath.Join(s.path, child.name)}, rel, true)
		})
	})
}

func (w *walk) descend(child spot, dir string, layered bool) error {
	if child.isNoTasks() && !w.flags.has(flagPrivate) {
		return nil
	}
	if err := w.visit(child, filepath.Join(dir, child.name), layered); !displaced(err) {
		return err
	}
	return nil
}

// showsImage reports whether a directory of a layer is neither opaque nor renamed.
func (w *walk) showsImage(rel string) (shows bool, err error) {
	err = root{path: w.upper, trusted: true}.at(rel, func(s spot) error {
		all, err := s.dirXattrs()
		shows = !slices.ContainsFunc(all, func(x xattr) bool {
			_, mark, _ := strings.Cut(x.name, ".")
			return (mark == "overlay.opaque" || mark == "fuseoverlayfs.opaque") && x.value == "y" || mark == "overlay.redirect"
		})
		return err
	})
	return shows, err
}
