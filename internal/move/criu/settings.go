package criu

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// settingsDir shows the namespace of the thread that looks.
const settingsDir = "/proc/sys/net"

// Settings are the sysctls in which a task's network namespace may differ from a new one, by their paths below net.
type Settings map[string]string

// alwaysSent may begin otherwise at the target: the first two go by its memory, and Perch sets the others.
var alwaysSent = []string{"ipv4/tcp_max_syn_backlog", "ipv4/tcp_max_tw_buckets", "mptcp/enabled", "ipv4/tcp_syn_linear_timeouts"}

// readSettings reads those that can be set. Of the ones for each interface it reads only the directories in interfaces.
func readSettings(interfaces ...string) (Settings, error) {
	all, root := Settings{}, os.DirFS(settingsDir)
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			if parent := path.Base(path.Dir(name)); (parent == "neigh" || parent == "conf") && !slices.Contains(interfaces, entry.Name()) {
				return fs.SkipDir
			}
			return nil
		}
		info, err := entry.Info()
		if err != nil || info.Mode()&0o600 != 0o600 || !travels(name) {
			return err
		}
		value, _ := fs.ReadFile(root, name) // a secret that was never set cannot be read
		all[name] = string(value)
		return nil
	})
	return all, err
}

var newSettings = sync.OnceValues(func() (all Settings, err error) {
	err = spare.Thread(func() (err error) {
		if err = os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)); err == nil {
			all, err = readSettings("all", "default", "lo")
		}
		return err
	})
	return all, err
})

// travels reports whether a setting is carried.
func travels(name string) bool {
	switch path.Base(name) {
	case "disable_ipv6": // a runtime's, for all or for the device, would take the task's address away
		return name == "ipv6/conf/lo/disable_ipv6" || name == "ipv6/conf/default/disable_ipv6"
	case "tcp_fastopen_key": // which appears by itself
		return false
	case "base_reachable_time", "retrans_time": // which are coarser names for others
		return false
	}
	return true
}

func changedSettings(all Settings, device string) (Settings, error) {
	usual, err := newSettings()
	if err != nil {
		return nil, fmt.Errorf("read the usual network settings: %w", err)
	}
	changed := Settings{}
	for name, value := range all {
		on := func(other string) string { return strings.Replace(name, "/conf/"+device+"/", "/conf/"+other+"/", 1) }
		was, known := usual[strings.Replace(on("default"), "/neigh/"+device+"/", "/neigh/lo/", 1)]
		// A device's setting may have to be put back after "all" or "default" has changed it.
		overrides := on("all") != name && (all[on("all")] != usual[on("all")] || all[on("default")] != was)
		if known && (value != was || overrides || slices.Contains(alwaysSent, name)) {
			changed[name] = value
		}
	}
	return changed, nil
}

// Apply sets them in the calling thread's namespace. In this order, an interface's own come after those for all.
func (s Settings) Apply() error {
	if s.applyEach() == nil {
		return nil
	}
	return s.applyEach() // one may be refused until a later one has been set
}

func (s Settings) applyEach() (failed error) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if !fs.ValidPath(name) {
			return fmt.Errorf("the source sent %.100q, which is no network setting", name)
		}
		file := path.Join(settingsDir, name)
		value, err := os.ReadFile(file)
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(alwaysSent, name) { // as in a kernel without Multipath TCP
			continue
		}
		if string(value) != s[name] && !raisesMTU(name, string(value), s[name]) {
			err = os.WriteFile(file, []byte(s[name]), 0)
		}
		if err != nil {
			failed = fmt.Errorf("give the task its network setting: %w", err)
		}
	}
	return failed
}

// raisesMTU reports whether a setting would pass its interface's MTU, as that of a device which 0.4 made does.
func raisesMTU(name, from, to string) bool {
	limit, _ := strconv.Atoi(strings.TrimSpace(from))
	wanted, _ := strconv.Atoi(strings.TrimSpace(to))
	return path.Base(name) == "mtu" && !slices.Contains([]string{"all", "default"}, path.Base(path.Dir(name))) && wanted > limit
}

// A settingsWatch keeps a namespace's settings open, so that a freeze can read them again in 1 ms, and not in 18.
type settingsWatch map[*os.File]string

// watchSettings opens some that were just read in the calling thread's namespace.
func watchSettings(all Settings) (settingsWatch, error) {
	w := settingsWatch{}
	for name, value := range all {
		fd, err := unix.Open(path.Join(settingsDir, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return w, &fs.PathError{Op: "open", Path: name, Err: err}
		}
		w[os.NewFile(uintptr(fd), name)] = value
	}
	return w, nil
}

// changed runs in that namespace.
func (w settingsWatch) changed() bool {
	var buffer []byte
	for file, value := range w {
		buffer = slices.Grow(buffer[:0], len(value)+1)[:len(value)+1]
		if n, _ := unix.Pread(int(file.Fd()), buffer, 0); string(buffer[:max(n, 0)]) != value {
			return true
		}
	}
	return false
}

func (w settingsWatch) close() {
	for file := range w {
		_ = file.Close()
	}
	clear(w)
}
