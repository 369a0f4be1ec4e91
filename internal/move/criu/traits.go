package criu

import (
	"bytes"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

var threadTraits = []trait{
	newTrait("I/O priority", readIOPriority, setIOPriority),
	newTrait("timer slack", readSlack, func(s subject, slack string) error { return s.writeProc("timerslack_ns", slack) }),
	newTrait("personality", func(s subject) (uint64, error) { return s.hidden().Personality, nil },
		func(s subject, personality uint64) error { return s.call(unix.SYS_PERSONALITY, personality) }),
	newTrait("machine check policy", func(s subject) (*int, error) { return s.hidden().MachineCheckPolicy, nil },
		func(s subject, policy *int) error {
			return s.call(unix.SYS_PRCTL, unix.PR_MCE_KILL, unix.PR_MCE_KILL_SET, uint64(*policy))
		}),
	barriers[0].trait(), barriers[1].trait(), barriers[2].trait(),
	threadPolicyTrait(),
	newTrait("room for AMX's tiles", hasUsedTiles, useTiles),
}

var processTraits = []trait{
	newTrait("core dump filter", readDumpFilter, func(s subject, filter string) error { return s.writeProc("coredump_filter", "0x"+filter) }),
	newTrait("code that finishes interrupted writes", hasFinisher, addFinisher),
	newTrait("ignored SIGTRAP", ignoresTraps, ignoreTraps),
	// These two come before the descriptors' locks, which their closes drop.
	newTrait("locks of mapped files", readMappedLocks, takeMappedLocks),
	newTrait("mappings of descriptors", readJoinedMappings, joinMappings),
	newTrait("unread ends of file", readEOFs, typeEOFs),
	newTrait("removed segments", readRemovedSegments, removeSegments),
	newTrait("used semaphores", readUsedSets, useSets),
	newTrait("semaphores to undo", readUndos, setUndos),
	areaPolicyTrait(),
	newTrait("protection keys", readKeys, allocateKeys),
	newTrait("permission to use AMX", mayUseTiles, permitTiles),
	newTrait("limit of huge pages to advised areas", func(s subject) (bool, error) { return s.hidden().HugePagesIfAdvised, nil },
		func(s subject, _ bool) error {
			const exceptAdvised = 2 // PR_THP_DISABLE_EXCEPT_ADVISED, which CRIU makes a full ban
			return s.call(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1, exceptAdvised, 0, 0)
		}),
}

var descriptorTraits = []trait{
	newTrait("locks", readLocks, takeLocks),
	overfullPipeTrait(),
	newTrait("eventfd", readCounter, setCounter),
	newTrait("deleted file's attributes", readDeletedAttributes, setDeletedAttributes),
	newTrait("Unix socket's attributes", readSocketAttributes, setSocketAttributes),
	newTrait("next inotify watch", readNextWatch, setNextWatch),
	newTrait("flags of inotify watches", readWatchFlags, setWatchFlags),
	newTrait("multicast groups", readGroups, joinGroups),
	interfaceOption("multicast interface", unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_IF, hostOrder),
	interfaceOption("unicast interface", unix.IPPROTO_IPV6, unix.IPV6_UNICAST_IF, networkOrder),
	chosenInterface("IPv4 multicast interface", readMulticastIndex, setMulticastIndex),
	interfaceOption("IPv4 unicast interface", unix.IPPROTO_IP, unix.IP_UNICAST_IF, networkOrder),
	newTrait("IPV6_MTU", readChosenMTU, setChosenMTU),
	newTrait("port's filter", readSteering, setSteering),
	newTrait("unreported ICMP error", readICMPError, drawICMPError),
}

const ofThread = 1 // IOPRIO_WHO_PROCESS

func readIOPriority(s subject) (uintptr, error) {
	priority, _, errno := unix.Syscall(unix.SYS_IOPRIO_GET, ofThread, uintptr(s.pid), 0)
	if errno != 0 && errno != unix.ENOSYS {
		return 0, os.NewSyscallError("ioprio_get", errno)
	}
	return priority, nil
}

func setIOPriority(s subject, priority uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ofThread, uintptr(s.pid), priority); errno != 0 {
		return os.NewSyscallError("ioprio_set", errno)
	}
	return nil
}

func readSlack(s subject) (string, error) {
	const usual = 50_000
	if slack := s.hidden().TimerSlack; slack != usual {
		return strconv.FormatUint(slack, 10), nil
	}
	return "", nil
}

func readDumpFilter(s subject) (string, error) {
	const usual = "00000033"
	filter, err := readProc(procPath(s.pid, "coredump_filter"))
	if gone(err) { // the kernel dumps no cores
		return "", nil
	}
	return strings.TrimPrefix(string(bytes.TrimSpace(filter)), usual), err
}

// ignoresTraps is for what CRIU's breakpoints undo.
func ignoresTraps(s subject) (bool, error) {
	now, err := readStatus(s.pid)
	if s.noted != nil && s.noted.Trap != nil { // since the brake has replaced its action
		return s.noted.Trap.Handler == trace.Ignore, nil
	}
	return now.ignored>>(unix.SIGTRAP-1)&1 != 0, err
}

func ignoreTraps(s subject, _ bool) error {
	return trace.Visit(s.pid, func(g trace.Guest) error { return trace.SetTrap(g, trace.Action{Handler: trace.Ignore}) })
}

func readNextWatch(s subject) (int, error) {
	if s.name != inotifyName {
		return 0, nil
	}
	return s.file().NextWatch()
}

func setNextWatch(s subject, next int) error {
	const setNext = 0x40044900 // INOTIFY_IOC_SETNEXTWD
	return s.borrow(func(fd int) error { return os.NewSyscallError("ioctl", unix.IoctlSetInt(fd, setNext, next)) })
}

func readChosenMTU(s subject) (int, error) {
	if !s.isSocket() {
		return 0, nil
	}
	return s.file().ChosenMTU()
}

func setChosenMTU(s subject, mtu int) error {
	return s.borrow(func(fd int) error {
		return os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MTU, mtu))
	})
}
