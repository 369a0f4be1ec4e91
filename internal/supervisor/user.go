package supervisor

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/user"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A User is one other than root, as which a program runs.
type User struct {
	UID    int    `json:"uid"`
	GID    int    `json:"gid"`
	Groups []int  `json:"groups,omitempty"`
	Name   string `json:"name"`
	Home   string `json:"home"`
}

// nobody owns no file, on any machine.
var nobody = User{UID: 65534, GID: 65534, Name: "nobody", Home: "/nonexistent"}

// DefaultUser returns the user of a program that names none, on the machine whose directory is dir. That is nil, for
// root, only if the program could otherwise not move: without CAP_SYS_RESOURCE, CRIU cannot dump another user's processes.
func DefaultUser(dir string) *User {
	if has, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_SYS_RESOURCE, 0, 0, 0); has != 1 && exists(socketDir(dir)) {
		return nil
	}
	return new(nobody)
}

// LookupUser parses USER or USER:GROUP, each a name or a number. It returns nil for root.
func LookupUser(text string) (*User, error) {
	name, group, hasGroup := strings.Cut(text, ":")
	account, err := lookupAccount(name)
	if err != nil {
		return nil, err
	}
	ids := []string{account.Uid, account.Gid}
	if !hasGroup {
		more, _ := account.GroupIds() // one with no account has none
		ids = append(ids, more...)
	} else if found, err := user.LookupGroup(group); err == nil {
		ids[1] = found.Gid
	} else {
		ids[1] = group
	}
	numbers := make([]int, len(ids))
	for i, id := range ids {
		if numbers[i], err = parseID(id); err != nil {
			return nil, err
		}
	}
	if numbers[0] == 0 && numbers[1] != 0 {
		return nil, errors.New("root keeps its own group")
	} else if numbers[0] == 0 {
		return nil, nil
	}
	return &User{UID: numbers[0], GID: numbers[1], Groups: numbers[2:], Name: account.Username, Home: account.HomeDir}, nil
}

func lookupAccount(name string) (*user.User, error) {
	if name == "root" { // even on a machine with no list of users
		name = "0"
	}
	if _, notNumber := parseID(name); notNumber != nil {
		return user.Lookup(name)
	} else if account, err := user.LookupId(name); err == nil {
		return account, nil
	}
	return &user.User{Uid: name, Gid: name, Username: name, HomeDir: nobody.Home}, nil
}

// parseID refuses the highest number, which the kernel takes to mean "stay root".
func parseID(text string) (int, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == math.MaxUint32 {
		return 0, fmt.Errorf("there is no user or group %q", text)
	}
	return int(id), nil
}

// Environment returns the variables that tell a program who it is.
func (u *User) Environment() []string {
	if u == nil {
		return nil
	}
	return []string{"USER=" + u.Name, "LOGNAME=" + u.Name, "HOME=" + u.Home}
}

// become makes the programs that the calling thread starts the user's, for good. They may bind any port and use raw
// sockets, since the network is their own. The thread keeps root's capabilities, and its saved id keeps the user out of it.
func (u *User) become() error {
	if u == nil {
		return nil
	}
	if err := unix.Setgroups(u.Groups); err != nil {
		return os.NewSyscallError("setgroups", err)
	}
	// The library's forms of these would change every thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESGID, uintptr(u.GID), uintptr(u.GID), 0); errno != 0 {
		return os.NewSyscallError("setresgid", errno)
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(u.UID), uintptr(u.UID), 0); errno != 0 {
		return os.NewSyscallError("setresuid", errno)
	}
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	given := sets[0].Permitted & (1<<unix.CAP_NET_BIND_SERVICE | 1<<unix.CAP_NET_RAW)
	sets[0].Effective, sets[0].Inheritable = sets[0].Permitted, given
	sets[1].Effective, sets[1].Inheritable = sets[1].Permitted, 0
	err := unix.Capset(&header, &sets[0])
	for capability := range uintptr(32) {
		if given&(1<<capability) != 0 {
			err = errors.Join(err, unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability, 0, 0))
		}
	}
	return errors.Join(err, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
}
