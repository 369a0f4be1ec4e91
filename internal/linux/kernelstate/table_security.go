package kernelstate

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/landlock"
)

// A security blob has no type: each active module is given a part of it as the kernel starts, in the modules' order.

var landlockTable = table{
	name: "landlock_cred_security",
	rules: []rule{
		refused("domain", "it is in a Landlock domain, whose rules name this host's inodes"),
	},
}

var selinuxTable = table{
	name: "selinux", structure: "cred_security_struct|task_security_struct",
	rules: []rule{
		derived("policy", "", "Only the first few ids mean the same on every host.", selinuxPolicy),
	},
}

var apparmorTaskTable = table{
	name: "aa_task_ctx",
	rules: []rule{
		ignored("nnp", "It is the label at the first exec without new privileges, and must be the thread's still. The next exec would note that same one."),
		ignored("label_replacement_pending", aDeferral),
	},
}

// A securityModule is one of the kernel's LSM_ID constants.
type securityModule uint64

const (
	moduleCapability securityModule = 100 + iota
	moduleSELinux
	moduleSmack
	moduleTomoyo
	moduleAppArmor
	moduleYama
	moduleLoadPin
	moduleSafeSetID
	moduleLockdown
	moduleBPF
	moduleLandlock
	moduleIMA
	moduleEVM
	moduleIPE
)

func activeSecurityModules() ([]securityModule, error) {
	var modules [32]securityModule
	size := uint32(unsafe.Sizeof(modules))
	count, _, errno := unix.Syscall(unix.SYS_LSM_LIST_MODULES, uintptr(unsafe.Pointer(&modules)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("lsm_list_modules", errno)
	}
	return modules[:count], nil
}

// credOffsets returns where each module's part of a cred's blob begins.
func credOffsets(s scope) map[securityModule]uint64 {
	offsets, next := map[securityModule]uint64{}, 0
	for _, module := range s.kernel.securityModules {
		offsets[module] = uint64(next)
		switch module {
		case moduleLandlock:
			next += s.layout(landlockTable.name).size
		case moduleSELinux:
			next += s.layout(selinuxTable.name).size
		case moduleAppArmor:
			next += 8 // It keeps a pointer to a label.
		case moduleCapability, moduleTomoyo, moduleYama, moduleLoadPin, moduleSafeSetID, moduleLockdown, moduleBPF,
			moduleIMA, moduleEVM, moduleIPE: // They keep nothing in a cred.
		default:
			s.fail(fmt.Errorf("this kernel runs security module %d, which no table describes", module))
		}
	}
	return offsets
}

func credSecurity(s scope) link {
	type part struct {
		layout *layout
		offset uint64
	}
	var parts []part
	blob, offsets := s.member("security"), credOffsets(s)
	if offset, ok := offsets[moduleLandlock]; ok {
		parts = append(parts, part{s.layout(landlockTable.name), offset})
	}
	if offset, ok := offsets[moduleSELinux]; ok {
		parts = append(parts, part{s.layout(selinuxTable.name), offset})
	}
	return link{children: func(w *walker, o object) {
		for _, p := range parts {
			w.child(p.layout, blob.in(o.raw)+p.offset)
		}
	}}
}

func selinuxPolicy(s scope) link {
	const lastInitialID = 27
	var ids []place
	for name := range strings.FieldsSeq("osid sid exec_sid create_sid keycreate_sid sockcreate_sid") {
		ids = append(ids, s.member(name))
	}
	return link{number: func(w *walker, o object) uint64 {
		if slices.ContainsFunc(ids, func(id place) bool { return id.in(o.raw) > lastInitialID }) {
			w.obstacle(Unsupported, "it has an SELinux label, whose number is this host's")
		}
		return 0
	}}
}

func apparmorLabel(s scope) link {
	offset, active := credOffsets(s)[moduleAppArmor]
	if !active {
		return link{text: func(*walker, object) []byte { return nil }}
	}
	blob, name := s.member("security"), s.of("aa_label").member("hname")
	return link{text: func(w *walker, o object) []byte {
		text := w.cString(w.value(w.value(blob.in(o.raw)+offset, place{0, 64}), name))
		if len(text) == 0 {
			w.obstacle(Unsupported, "its AppArmor label has no name")
		}
		if string(text) == "unconfined" {
			return nil // That is the same as on a host without AppArmor.
		}
		return text
	}}
}

// taskSecurity leads to AppArmor's part of a task's blob. The other modules keep only caches and the host's own data there.
func taskSecurity(s scope) link {
	modules := s.kernel.securityModules
	index := slices.Index(modules, moduleAppArmor)
	if index < 0 {
		return link{children: func(*walker, object) {}}
	}
	for _, module := range modules[:index] {
		if module == moduleSELinux || module == moduleTomoyo || module == moduleBPF {
			s.fail(fmt.Errorf("security module %d comes before AppArmor, and the size of its part of a task is not known", module))
		}
	}
	blob, part := s.member("security"), s.layout(apparmorTaskTable.name)
	noted, cred, credBlob := s.of("aa_task_ctx").member("nnp"), s.member("cred"), s.of("cred").member("security")
	offset := credOffsets(s)[moduleAppArmor]
	return link{children: func(w *walker, o object) {
		w.child(part, blob.in(o.raw))
		first := w.value(blob.in(o.raw), noted)
		if first != 0 && first != w.value(w.value(cred.in(o.raw), credBlob)+offset, place{0, 64}) {
			w.obstacle(Unsupported, "its AppArmor label has changed since it gave up new privileges")
		}
	}}
}

// checkLandlock proves that the blob's parts are where credOffsets has them: a thread enters a domain, which must show.
func (r *Reader) checkLandlock() error {
	return spare.Thread(func() error {
		if entered, err := landlock.EnterDomain(); !entered {
			return err
		}
		obstacles, err := r.threadObstacles(unix.Gettid())
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(obstacles, func(d Difference) bool { return strings.HasSuffix(d.Path(), "cred.security.domain") }) {
			return errors.New("a Landlock domain is not where the order of this kernel's security modules puts it")
		}
		return nil
	})
}
