package files

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A program sees all of its machine's files, and no record of its past says which it will open. So a move takes only these:
//
//   - Its volumes, whole, and the links on the way to them.
//   - In a directory that is common to all programs, the names that it has changed, and small files that it has read. A
//     directory that it has made there moves whole.
//
// Any other directory is the machine's. If the program has changed it, the target must share it. If it has read it, the
// target must have equal files, and the names beside them. Of the system's files, only those that it holds open count.
// But a program that starts afresh will read its settings and locally installed code again, so for a cold move those must exist.

// maxCopiedInput is the largest file in a common directory that is copied though the program only reads it.
const maxCopiedInput = 1 << 20

// cacheDir is where Python keeps compiled code, which it checks against the source.
const cacheDir = "__pycache__"

// countersDirs have a file for each JVM.
const countersDirs = "/tmp/hsperfdata_*"

var (
	systemDirs = []string{"/bin", "/boot", "/etc", "/lib", "/lib32", "/lib64", "/nix", "/run", "/sbin", "/snap", "/usr", "/var/cache", "/var/lib/sss"}
	// Among those, dataDirs may hold a program's data, and settingsDirs what it needs in order to start. No package
	// manager fills those, so a target may well lack a file there.
	dataDirs     = []string{"/usr/local/var", "/var/cache"}
	settingsDirs = []string{"/etc", "/usr/local"}
	// Each machine has its own files in logDir, under the same names.
	logDir = "/var/log"
	// A link to one of scratchDirs, or of temporaryDirs, is taken to mean the machine's.
	scratchDirs   = []string{"/", "/var/log", "/var/tmp"}
	temporaryDirs = []string{"/tmp", "/dev/shm", countersDirs}
	commonDirs    = slices.Concat(systemDirs, temporaryDirs, []string{
		"/", "/home", "/home/*", "/home/*/.cache", "/home/*/.config", "/home/*/.local", "/home/*/.local/*", "/media", "/mnt", "/opt",
		"/root", "/root/.cache", "/root/.config", "/root/.local", "/root/.local/*", "/run/lock", "/run/user", "/run/user/*", "/srv", "/usr/*",
		"/usr/local/bin", "/usr/local/etc", "/usr/local/lib", "/usr/local/sbin", "/usr/local/share", "/usr/local/var",
		"/var", "/var/lib", "/var/local", "/var/lock", "/var/log", "/var/mail", "/var/opt", "/var/run", "/var/spool", "/var/tmp",
	})
)

func matchesAny(patterns []string, path string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := filepath.Match(pattern, path)
		return matched
	})
}

func isSystems(path string) bool { return withinAny(path, systemDirs) }

func isSettings(path string) bool {
	return withinAny(path, settingsDirs) && filepath.Base(path) != cacheDir
}

func isTemporary(dir string) bool { return matchesAny(temporaryDirs, dir) }

func isCommon(dir string) bool {
	s, err := lstat(dir)
	return err == nil && s.mode&unix.S_ISVTX != 0 || matchesAny(commonDirs, dir)
}

// isCache also knows the one in which CRIU, which runs among the program's processes, keeps what the kernel supports.
func isCache(dir, name string) bool {
	return name == cacheDir || dir == "/run" && strings.Contains(name, "criu.kdat")
}

// isOthersCounters reports whether a name is another JVM's. Each opens all of those as it starts, and removes the stale ones.
func isOthersCounters(dir, name string, u use) bool {
	return name != "." && !u.has(made) && matchesAny([]string{countersDirs}, dir)
}

// note passes a program's record on, for its next move.
func (p *pass) note(h history) {
	p.out.put(message{op: opVolumes, names: h.volumes})
	note := func(dir, name string, u use) {
		if key := [2]string{dir, name}; p.noted[key] != u {
			p.out.put(message{op: opNote, path: dir, other: name, offset: uint64(u)})
			p.noted[key] = u
		}
	}
	for dir, d := range h.dirs {
		for name, u := range d.names {
			note(dir, name, u)
		}
	}
	for dir, names := range h.settings {
		for _, name := range names {
			note(dir, name, read)
		}
	}
}

// dropLateReads keeps the freeze from waiting for files that the program has read and closed since the last round.
func (p *pass) dropLateReads(h history) {
	for dir, d := range h.dirs {
		for name, u := range d.names {
			if !u.has(changed) && p.noted[[2]string{dir, name}] == 0 {
				delete(d.names, name)
			}
		}
	}
}

func (h history) add(dir, name string, u use) {
	if _, ok := h.dirs[dir]; !ok {
		h.dirs[dir] = usedDir{map[string]use{}, isCommon(dir), isSystems(dir)}
	}
	h.dirs[dir].names[name] |= u
}

func (h history) use(path string) use {
	names := h.dirs[filepath.Dir(path)].names
	return names[filepath.Base(path)] | names[anyName]
}

// addHolds adds the files that the program has open, and its working directories.
func (p *pass) addHolds(h history, holds []hold) {
	input := p.task.Recorder.stdio(unix.Stdin) // which a restore replaces
	for _, held := range holds {
		there, err := lstat(held.path)
		mount := p.mounts.of(there)
		switch {
		case err != nil || there.inode != held.status.inode: // CRIU carries a file that has no name
		case p.task.Recorder.ignores(mount) || within(held.path, p.task.Recorder.dir):
		case there.isDir():
			h.add(held.path, ".", read)
		case there.isPipe() && there.inode != input.inode && mount.Mountpoint != held.path:
			h.add(filepath.Dir(held.path), filepath.Base(held.path), read)
		case !there.isRegular() || mount.Mountpoint == held.path:
		case held.writes:
			h.add(filepath.Dir(held.path), filepath.Base(held.path), changed)
		default:
			h.add(filepath.Dir(held.path), filepath.Base(held.path), read)
		}
	}
}

// changedDirs returns those in which the program has changed anything, but for the common ones.
func (h history) changedDirs() (dirs []string) {
	for dir, d := range h.dirs {
		for _, u := range d.names {
			if u.has(changed) && !d.common {
				dirs = append(dirs, dir)
				break
			}
		}
	}
	return dirs
}

func (p *pass) programRegions(h history, holds []hold) []*region {
	var all, whole []*region
	add := func(path string, f flags) *region {
		r := &region{root: root{path: path}, given: path, flags: flagProgram | f, uses: h.use, exclusive: true}
		if all = append(all, r); !f.has(flagPartial) {
			whole = append(whole, r)
		}
		return r
	}
	// absorbed reports whether a region has a directory already.
	absorbed := func(dir string) bool {
		i := slices.IndexFunc(whole, func(r *region) bool { return r.covers(dir) })
		if i >= 0 {
			rel, _ := below(dir, whole[i].path)
			whole[i].used = append(whole[i].used, rel)
		}
		return i >= 0
	}
	for _, m := range h.blind {
		if s, err := lstat(m.Mountpoint); err == nil && s.isDir() && (m.FSType != "overlay" || m.Mountpoint == "/") { // other overlays are containers' roots
			add(m.Mountpoint, 0).refusal = obstacle("run it as a container, or keep it on that host",
				"what the program writes in %s could not be recorded (%v), and the target does not share that", m.Mountpoint, m.blind)
		}
	}
	p.addHolds(h, holds)
	used := maps.Clone(h.dirs)
	p.own = p.ownDirs(h)
	p.unopened = map[string]bool{}
	for path := range p.linked {
		p.unopened[path] = h.use(path) == 0
		h.add(filepath.Dir(path), filepath.Base(path), read)
	}
	if p.task.Cold {
		for dir := range h.settings {
			h.add(dir, ".", read)
		}
		if dir := p.task.StartDir; dir != "" {
			h.add(dir, ".", read)
		}
	}
	for _, dir := range slices.Sorted(slices.Values(append(h.changedDirs(), p.own...))) { // outer ones first
		if absorbed(dir) {
			continue
		} else if r := add(dir, 0); !withinAny(dir, p.own) {
			r.refusal = obstacle(remedyDeclare, "the program has changed %s, which is not among its volumes", dir)
		}
	}
	var partial []*region
	for _, dir := range sortedKeys(h.dirs) {
		if d := h.dirs[dir]; len(d.names) > 0 && !absorbed(dir) && !withinAny(dir, p.own) { // which it may be renaming
			r := add(dir, flagPartial)
			r.installed = !d.common || d.systems
			if r.names = d.list(dir); p.task.Cold {
				r.others = slices.DeleteFunc(h.settings[dir], func(name string) bool {
					s, _ := lstat(filepath.Join(dir, name))
					return !s.isRegular() || d.names[name] != 0
				})
			}
			if _, known := p.channels[r.key()]; !known && used[dir].names != nil && !d.common && !d.systems {
				partial = append(partial, r)
			}
		}
	}
	entered := map[string]bool{}
	for _, r := range all {
		for dir := r.path; !entered[dir]; dir = filepath.Dir(dir) {
			entered[dir] = true
		}
	}
	for _, r := range partial {
		if p.listeners.checkRoot(r.path) == nil {
			r.findOthers(entered)
		}
	}
	return all
}

// list returns the names in a directory that the program has used, or may have.
func (d usedDir) list(dir string) []string {
	names := slices.DeleteFunc(sortedKeys(d.names), func(name string) bool { return name == "." || name == anyName })
	if d.names[anyName] == 0 {
		return names
	}
	entries, _ := os.ReadDir(dir) // a scan reports a failure
	for _, e := range entries {
		if e.Type().IsRegular() && !isMoves(e.Name()) {
			names = append(names, e.Name())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// findOthers lists what lies beside the files that the program has read, but for the directories that lead to regions.
func (r *region) findOthers(entered map[string]bool) {
	entries, _ := os.ReadDir(r.path) // a scan reports a failure
	for _, e := range entries {
		_, listed := slices.BinarySearch(r.names, e.Name())
		path := filepath.Join(r.path, e.Name())
		if listed || e.Type() == os.ModeSocket || e.Name() == cacheDir || strings.HasPrefix(e.Name(), ".") {
			continue
		}
		if !entered[path] {
			r.others = append(r.others, e.Name())
		}
	}
}
