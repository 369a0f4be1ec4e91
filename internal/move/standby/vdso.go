//go:build amd64

package standby

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/trace"
)

// A vdso is the kernel's code in a process, with the areas of data beside it. The process holds addresses in that code, so
// the standby's must be the same.
type vdso struct {
	Start uint64
	Areas []vdsoArea
	Image []byte
}

type vdsoArea struct {
	Name         string
	Offset, Size uint64
}

// readVDSO also returns the address of an instruction that makes a system call.
func readVDSO(pid int) (v vdso, instruction uint64, err error) {
	maps, err := os.ReadFile(procPath(pid, "maps"))
	if err != nil {
		return v, 0, err
	}
	memory, err := os.Open(procPath(pid, "mem"))
	if err != nil {
		return v, 0, err
	}
	defer func() { _ = memory.Close() }()
	for line := range strings.Lines(string(maps)) {
		fields := strings.Fields(line)
		if len(fields) != 6 || fields[5] != "[vdso]" && !strings.HasPrefix(fields[5], "[vvar") {
			continue
		}
		var start, end uint64
		if _, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end); err != nil {
			return v, 0, err
		}
		if len(v.Areas) == 0 {
			v.Start = start
		}
		v.Areas = append(v.Areas, vdsoArea{fields[5], start - v.Start, end - start})
		if fields[5] != "[vdso]" {
			continue
		}
		code := make([]byte, end-start)
		if _, err := memory.ReadAt(code, int64(start)); err != nil {
			return v, 0, err
		}
		v.Image = code
		if at := bytes.Index(code, []byte{0x0f, 0x05}); at >= 0 {
			instruction = start + uint64(at)
		}
	}
	if instruction == 0 {
		return v, 0, refuse("it has no vDSO that makes a system call")
	}
	return v, instruction, nil
}

func (v *vdso) code() trace.Code {
	a := v.Areas[slices.IndexFunc(v.Areas, func(a vdsoArea) bool { return a.Name == "[vdso]" })]
	return trace.Code{Start: v.Start + a.Offset, End: v.Start + a.Offset + a.Size}
}

func (v *vdso) canStandFor(source vdso) error {
	body := len(v.Image) - trace.LongestDetour
	if !slices.Equal(v.Areas, source.Areas) || len(source.Image) != len(v.Image) ||
		kernelstate.VDSOSum(slices.Concat(source.Image[:body], v.Image[body:])) != kernelstate.VDSOSum(v.Image) {
		return refuse("this host's kernel has another vDSO")
	}
	return nil
}

// copyDetour gives the standby the end of the source's image. A mover that was killed may have left code there, to which a
// signal's handler may still return.
func (v *vdso) copyDetour(memory *os.File, source vdso) error {
	body := len(v.Image) - trace.LongestDetour
	if bytes.Equal(v.Image[body:], source.Image[body:]) {
		return nil
	}
	_, err := memory.WriteAt(source.Image[body:], int64(v.code().Start)+int64(body))
	return err
}

// move adds the calls that take the areas to another address.
func (v *vdso) move(s *stub, to uint64) {
	for _, a := range v.Areas {
		s.add(unix.SYS_MREMAP, v.Start+a.Offset, a.Size, a.Size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to+a.Offset)
	}
	v.Start = to
}
