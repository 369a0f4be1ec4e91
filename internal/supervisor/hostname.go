package supervisor

import (
	"errors"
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
	own := coverPath(machineDir, hostsFile)
	if err := writeCover(own, []byte(string(hosts)+"\n"+strings.Join(n.Entries, "\n")+"\n")); err != nil {
		return err
	}
	return cover(map[string]string{hostsFile: own}) // useResolver keeps it covered.
}
