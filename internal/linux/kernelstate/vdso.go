package kernelstate

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"strings"
)

// VDSOSum returns a digest of a vDSO without its notes. Those name the kernel's build, and are usually all that an update
// within one series changes. An image that cannot be parsed counts whole.
func VDSOSum(image []byte) [sha256.Size]byte {
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return sha256.Sum256(image)
	}
	code := bytes.Clone(image)
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_NOTE && segment.Off+segment.Filesz <= uint64(len(code)) {
			clear(code[segment.Off:][:segment.Filesz])
		}
	}
	return sha256.Sum256(code)
}

// IsOfVDSO reports whether a difference is only in which vDSO the kernel has given a process, or where.
func (d Difference) IsOfVDSO() bool {
	// The last are the bounds of the vDSO's functions that unlock a robust futex.
	isOfVDSO := d.Member == "mm.vdso" || d.Member == "mm.context.vdso" || strings.HasPrefix(d.Member, "mm.futex.unlock[")
	return d.Entry.Class == Process && d.Kind == Unequal && isOfVDSO
}
