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

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// settingsDir shows the namespace of the thread that looks.
const settingsDir = "/proc/sys/net"

// Settings are the sysctls in which a task's network namespace may differ from a new one, by their paths below net.
type Settings map[string]string

// alwaysSent may begin otherwise at the target: the first two go by its memory, and Perch sets the others.
var alwaysSent = []string{"ipv4/tcp_max_syn_backlog", "ipv4/tcp_max_tw_buckets", "mptcp/enabled", "ipv4/tcp_syn_linear_timeouts"}

// A settingsWatch keeps a namespace's settings open, so that a freeze can read them again in 1 ms, and not in 18.
type settingsWatch []watchedSetting

type watchedSetting struct {
	name, value string
	fd          int
}

// watchSettings opens and reads those of the calling thread's namespace that can be set. Of the ones for each interface it
// takes only the directories in interfaces. The caller closes the watch, whatever the error.
func watchSettings(interfaces ...string) (w settingsWatch, err error) {
	root, err := os.Open(settingsDir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }()
	err = w.addDir(root, ".", interfaces)
	return w, err
}

func (w *settingsWatch) addDir(dir *os.File, dirName string, interfaces []string) error {
	entries, err := dir.ReadDir(0)
	if err != nil {
		return err
	}
	byInterface := path.Base(dirName) == "neigh" || path.Base(dirName) == "conf"
	for _, e := range entries {
		name := path.Join(dirName, e.Name())
		if e.IsDir() && byInterface && !slices.Contains(interfaces, e.Name()) || !travels(name) {
			continue
		}
		fd, err := unix.Openat(int(dir.Fd()), e.Name(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.EACCES) && !e.IsDir() { // it is an action, such as a flush
			continue
		}
		if err != nil {
			return &fs.PathError{Op: "open", Path: name, Err: err}
		}
		if e.IsDir() {
			below := os.NewFile(uintptr(fd), name)
			err = errors.Join(w.addDir(below, name, interfaces), below.Close())
		} else {
			err = w.add(name, fd)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// add takes over the descriptor of a setting.
func (w *settingsWatch) add(name string, fd int) error {
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil || file.Mode&0o600 != 0o600 {
		return errors.Join(err, unix.Close(fd))
	}
	*w = append(*w, watchedSetting{name, readSetting(name, fd, 128), fd})
	return nil
}

// readSetting returns nothing for one that cannot be read, as a secret that was never set. size is a guess at its length.
func readSetting(name string, fd, size int) string {
	awaitNetworkLock(name)
	for ; ; size *= 8 {
		text := make([]byte, size)
		if n, _ := unix.Pread(fd, text, 0); n < size {
			return string(text[:max(n, 0)])
		}
	}
}

// awaitNetworkLock comes before a read of a setting. Linux takes its one lock on all networks for two of them, and spins
// until it has that, which took 150 ms of a core for each move in a drain. A question about a link sleeps instead.
func awaitNetworkLock(name string) {
	if takesNetworkLock(name) {
		_, _ = netlink.LinkByIndex(loopbackIndex)
	}
}

func takesNetworkLock(name string) bool {
	return strings.HasSuffix(name, "/addr_gen_mode") || strings.HasSuffix(name, "/stable_secret")
}

func (w settingsWatch) values() Settings {
	all := make(Settings, len(w))
	for _, s := range w {
		all[s.name] = s.value
	}
	return all
}

// changed runs in the watch's namespace.
func (w settingsWatch) changed() bool { return slices.ContainsFunc(w, watchedSetting.changed) }

// checkUnlocked does too, and leaves out the settings that would wait for other namespaces.
func (w settingsWatch) checkUnlocked() error {
	for _, s := range w {
		if !takesNetworkLock(s.name) && s.changed() {
			return fmt.Errorf("%s has changed", s.name)
		}
	}
	return nil
}

func (s watchedSetting) changed() bool { return readSetting(s.name, s.fd, len(s.value)+1) != s.value }

func (w *settingsWatch) close() {
	for _, s := range *w {
		_ = unix.Close(s.fd)
	}
	*w = nil
}

// lastUsual has the settings of a new namespace, since making one takes 20 ms.
var lastUsual struct {
	sync.Mutex
	settings Settings
	// lacked has the names for which they were read again in vain.
	lacked map[string]bool
}

// usualSettings returns those of a new namespace. It reads them again if they lack some names, which a module may have added.
func usualSettings(names []string) (Settings, error) {
	lastUsual.Lock()
	defer lastUsual.Unlock()
	isNew := func(name string) bool {
		_, known := lastUsual.settings[name]
		return !known && !lastUsual.lacked[name]
	}
	if !slices.ContainsFunc(names, isNew) {
		return lastUsual.settings, nil
	}
	err := spare.Thread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		w, err := watchSettings("all", "default", "lo")
		defer w.close()
		if err == nil {
			lastUsual.settings, lastUsual.lacked = w.values(), map[string]bool{}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		lastUsual.lacked[name] = isNew(name)
	}
	return lastUsual.settings, nil
}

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
	on := func(name, other string) string {
		return strings.Replace(name, "/conf/"+device+"/", "/conf/"+other+"/", 1)
	}
	usualName := func(name string) string {
		return strings.Replace(on(name, "default"), "/neigh/"+device+"/", "/neigh/lo/", 1)
	}
	var names []string
	for name := range all {
		names = append(names, usualName(name))
	}
	usual, err := usualSettings(names)
	if err != nil {
		return nil, fmt.Errorf("read the usual network settings: %w", err)
	}
	changed := Settings{}
	for name, value := range all {
		was, known := usual[usualName(name)]
		// A device's setting may have to be put back after "all" or "default" has changed it.
		forAll := on(name, "all")
		overrides := forAll != name && (all[forAll] != usual[forAll] || all[on(name, "default")] != was)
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
		awaitNetworkLock(name)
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
