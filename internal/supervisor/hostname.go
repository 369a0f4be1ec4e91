package supervisor

import (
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
		entry, _, _ := strings.Cut(line, "#")
		words := strings.Fields(entry)
		if slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(word, name) }) {
			entries = append(entries, strings.Join(words, " "))
		}
	}
	return entries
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
	if len(n.Entries) == 0 || len(entriesOf(n.Host, string(hosts))) > 0 { // The machine's own file will do, and stays up to date.
		return nil
	}
	const periodMs = 1000 // An edit in place changes no mount.
	c := &hostsCover{names: n, path: coverPath(machineDir, hostsFile)}
	if err := writeCover(c.path, nil); err != nil {
		return err
	}
	return repeatForGood(periodMs, c.refresh)
}

// A hostsCover shows the machine's /etc/hosts with a program's entries added.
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
		return c.copy()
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
	return cover(map[string]string{fmt.Sprint("/proc/self/fd/", file.Fd()): c.path})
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
	if len(entriesOf(c.names.Host, string(hosts))) == 0 {
		hosts = fmt.Appendf(hosts, "\n%s\n", strings.Join(c.names.Entries, "\n"))
	}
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
