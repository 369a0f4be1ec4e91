package trace

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// mayCall reports whether a stopped thread's seccomp filters are known to allow a call, which returns to the address next.
func (t Thread) mayCall(c Call, next uint64) bool {
	var mode int
	if scanProc(procPath(int(t), "status"), "Seccomp", "%d", &mode) != nil || mode == unix.SECCOMP_MODE_STRICT {
		return false
	}
	// This is a struct seccomp_data. The library reads each of its 32-bit words as a packet's.
	var data []byte
	for _, field := range slices.Concat([]uint64{c.Number | unix.AUDIT_ARCH_X86_64<<32, next}, c.Args[:]) {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(field)), uint32(field>>32))
	}
	for index := 0; mode == unix.SECCOMP_MODE_FILTER; index++ {
		filter := make([]bpf.RawInstruction, unix.BPF_MAXINSNS)
		size, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SECCOMP_GET_FILTER, uintptr(t), uintptr(index), uintptr(unsafe.Pointer(&filter[0])), 0, 0)
		if errno != 0 {
			return errno == unix.ENOENT // That follows the last.
		}
		if !allows(filter[:size], data) {
			return false
		}
	}
	return true
}

func allows(filter []bpf.RawInstruction, data []byte) bool {
	instructions, _ := bpf.Disassemble(filter) // The machine fails at any that is left raw.
	machine, err := bpf.NewVM(instructions)
	if err != nil {
		return false
	}
	verdict, err := machine.Run(data)
	action := uint32(verdict) & unix.SECCOMP_RET_ACTION_FULL
	return err == nil && (action == unix.SECCOMP_RET_ALLOW || action == unix.SECCOMP_RET_LOG)
}
