package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

const resolvConf, nsswitchConf = "/etc/resolv.conf", "/etc/nsswitch.conf"

// A question that is open when its task moves is lost, so the timeout is short. Five tries outlast a slow upstream.
var resolverSettings = fmt.Sprintf("nameserver %v\nsearch %s\noptions timeout:1 attempts:5 edns0\n", addr.Resolver, addr.Zone)

// viaResolved finds a setting that sends lookups to the machine's systemd-resolved, which ignores resolv.conf.
// The other sources must stay, since the machine's own name may resolve only through one of them.
var viaResolved = regexp.MustCompile(`(?m)^(hosts:[^#\n]*)\bresolve\b(?:[ \t]*\[[^]\n]*\])?`)

// useResolver points programs at the tasks' resolver, in this process's own mount namespace. A checkpoint holds no
// mount, and the supervisor that restores one has done the same.
func useResolver(machineDir string) error { return mountResolver(machineDir, coverForGood) }

func mountResolver(machineDir string, cover func(map[string]string) error) error {
	dir := filepath.Join(machineDir, "etc")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := unix.Mount("perch", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil { // A copy of /etc/hosts may have any size.
		return os.NewSyscallError("mount", err)
	}
	contents := map[string][]byte{resolvConf: []byte(resolverSettings)}
	if nss, err := os.ReadFile(nsswitchConf); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if viaResolved.Match(nss) {
		contents[nsswitchConf] = viaResolved.ReplaceAll(nss, []byte("${1}dns"))
	}
	covers := map[string]string{}
	for path, content := range contents {
		covers[path] = coverPath(machineDir, path)
		if err := writeCover(covers[path], content); err != nil {
			return err
		}
	}
	err := cover(covers)
	if errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(os.Stderr, "perch: warning: names will not resolve, since there is no file to cover: %v\n", err)
		return nil
	}
	return err
}

// coverPath returns the place, in the resolver's mount, of what covers a file of /etc.
func coverPath(machineDir, covered string) string {
	return filepath.Join(machineDir, "etc", filepath.Base(covered))
}

// writeCover lets all read the file, whatever the umask.
func writeCover(path string, content []byte) error {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

// coverForGood covers some paths now, and again whenever one is replaced.
func coverForGood(covers map[string]string) error {
	return repeatForGood(-1, func() error { return cover(covers) })
}

// repeatForGood calls mend now, whenever the mounts change, and after each period unless that is negative.
func repeatForGood(periodMs int, mend func() error) error {
	mounts, err := unix.Open("/proc/self/mounts", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open /proc/self/mounts", err)
	}
	err = mend()
	go keepCovered(mounts, periodMs, mend)
	return err
}

// cover mounts a file or directory over each path that does not already show it.
func cover(covers map[string]string) error {
	for path, with := range covers {
		ours, err := os.Stat(with)
		if err != nil {
			return err
		}
		shown, err := os.Stat(path)
		if err != nil {
			return err
		}
		if os.SameFile(shown, ours) {
			continue
		}
		if err := unix.Mount(with, path, "", unix.MS_BIND, ""); err != nil {
			return fmt.Errorf("cover %s: %w", path, err)
		}
	}
	return nil
}

// keepCovered puts back the mounts that the kernel drops when the machine replaces a file, as DHCP clients do.
func keepCovered(mounts, periodMs int, mend func() error) {
	const retryMs = 1000
	for timeout := 0; ; {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(mounts), Events: unix.POLLPRI}}, timeout); err != nil && !errors.Is(err, unix.EINTR) {
			return
		}
		if timeout = periodMs; mend() != nil {
			timeout = retryMs
		}
	}
}
