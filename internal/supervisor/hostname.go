package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Programs name their files and their peers after their host, so a program keeps the name of the one that it started on. Its
// supervisor has a UTS namespace for that. Many also look that name up, and often only that host's own /etc/hosts has it.

const hostsFile = "/etc/hosts"

// HostNames are what a program knows its host by.
type HostNames struct {
	Host, Domain string
	// Entries are the lines of /etc/hosts that have the host's name.
	Entries []string
}

// readHostNames runs in the program's namespaces.
func readHostNames() (*HostNames, error) {
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return nil, os.NewSyscallError("uname", err)
	}
	names := &HostNames{Host: unix.ByteSliceToString(system.Nodename[:]), Domain: unix.ByteSliceToString(system.Domainname[:])}
	hosts, err := os.ReadFile(hostsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names.Entries = entriesOf(names.Host, string(hosts))
	return names, nil
}

func entriesOf(name, hosts string) (entries []string) {
	for line := range strings.Lines(hosts) {
		if words := wordsOf(line); slices.ContainsFunc(words, isName(name)) {
			entries = append(entries, strings.Join(words, " "))
		}
	}
	return entries
}

func wordsOf(line string) []string {
	entry, _, _ := strings.Cut(line, "#")
	return strings.Fields(entry)
}

func isName(name string) func(word string) bool {
	return func(word string) bool { return strings.EqualFold(word, name) }
}

// within returns a machine's /etc/hosts in which only the entries have the host's name. Its other names keep their addresses.
func (n *HostNames) within(hosts string) []byte {
	var merged bytes.Buffer
	for line := range strings.Lines(hosts) {
		if words := wordsOf(line); !slices.ContainsFunc(words, isName(n.Host)) {
			merged.WriteString(line)
		} else if words = slices.DeleteFunc(words, isName(n.Host)); len(words) > 1 {
			merged.WriteString(strings.Join(words, " ") + "\n")
		}
	}
	fmt.Fprintf(&merged, "\n%s\n", strings.Join(n.Entries, "\n"))
	return merged.Bytes()
}

// take gives the names to the namespaces of an arriving program's supervisor.
func (n *HostNames) take(machineDir string) error {
	if err := unix.Sethostname([]byte(n.Host)); err != nil {
		return os.NewSyscallError("sethostname", err)
	}
	if err := unix.Setdomainname([]byte(n.Domain)); err != nil {
		return os.NewSyscallError("setdomainname", err)
	}
	hosts, err := os.ReadFile(hostsFile)
	if errors.Is(err, fs.ErrNotExist) { // There is nothing to cover.
		return nil
	}
	if err != nil {
		return err
	}
	if len(n.Entries) == 0 || slices.Equal(entriesOf(n.Host, string(hosts)), n.Entries) { // The machine's own file will do, and stays up to date.
		return nil
	}
	const periodMs = 1000 // An edit in place changes no mount.
	c := &hostsCover{names: n, path: coverPath(machineDir, hostsFile)}
	if err := writeCover(c.path, nil); err != nil {
		return err
	}
	return repeatForGood(periodMs, c.refresh)
}

// A hostsCover shows the machine's /etc/hosts with a program's entries for its host's name.
type hostsCover struct {
	names *HostNames
	path  string
	// beneath is the machine's file, which the cover hides, and copied is its state at the last copy.
	beneath *os.File
	copied  fs.FileInfo
}

// refresh follows both an edit of the machine's file and its replacement, which uncovers it.
func (c *hostsCover) refresh() error {
	ours, err := os.Stat(c.path)
	if err != nil {
		return err
	}
	shown, err := os.Stat(hostsFile)
	if err != nil {
		return err
	}
	if os.SameFile(shown, ours) && c.beneath != nil {
		return c.follow()
	}
	file, err := os.Open(hostsFile)
	if err != nil {
		return err
	}
	if c.beneath != nil {
		_ = c.beneath.Close() // It was only read.
	}
	c.beneath, c.copied = file, nil
	if err := c.copy(); err != nil {
		return err
	}
	// By now the path may lead to a newer file than the one that was copied.
	return coverReadOnly(file, c.path)
}

// coverReadOnly makes a write fail, since the next copy would undo it.
func coverReadOnly(covered *os.File, with string) error {
	tree, err := unix.OpenTree(unix.AT_FDCWD, with, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer func() { _ = unix.Close(tree) }()
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return os.NewSyscallError("mount_setattr", err)
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(tree, "", int(covered.Fd()), "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH))
}

// follow copies an edit in place. A program that watches /etc has heard of that edit too early, so it is told again.
func (c *hostsCover) follow() error {
	before := c.copied
	if err := c.copy(); err != nil || c.copied == before {
		return err
	}
	// Closing gives IN_CLOSE_WRITE, and changes nothing. A file that may not be written has no such edits.
	if file, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", c.beneath.Fd()), os.O_WRONLY|unix.O_NONBLOCK, 0); err == nil {
		return file.Close()
	}
	return nil
}

// copy writes the cover again if the machine's file has changed. A reader never finds it emptied.
func (c *hostsCover) copy() error {
	state, err := c.beneath.Stat()
	if err != nil || c.copied != nil && state.Size() == c.copied.Size() && state.ModTime().Equal(c.copied.ModTime()) {
		return err
	}
	hosts, err := io.ReadAll(io.NewSectionReader(c.beneath, 0, state.Size()))
	if err != nil {
		return err
	}
	hosts = c.names.within(string(hosts))
	file, err := os.OpenFile(c.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(hosts)
	if err := errors.Join(err, file.Truncate(int64(len(hosts))), file.Close()); err != nil {
		return err
	}
	c.copied = state
	return nil
}
