//go:build amd64

package standby

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/trace"
)

// A vdso is the kernel's code in a process, with the areas of data beside it. The process holds addresses in that code, so
// the standby's must be the same, or else lead to this kernel's as vdso_former.go describes.
type vdso struct {
	Start uint64
	Areas []vdsoArea
	Image []byte
	// FreePlace is an address at which the process could have another.
	FreePlace uint64
}

// A sourceVDSO also has the image as its kernel gives that to a new process. Movers may have changed the task's own.
type sourceVDSO struct {
	Tasks    vdso
	Original []byte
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
	v.FreePlace = firstVDSOPlace
	for line := range strings.Lines(string(maps)) {
		fields := strings.Fields(line)
		start, end, err := parseBounds(fields[0])
		if err != nil {
			return v, 0, err
		}
		if start < v.FreePlace+vdsoPlaceSize && end > v.FreePlace {
			v.FreePlace = (end + vdsoPlaceSize - 1) &^ (vdsoPlaceSize - 1)
		}
		if len(fields) != 6 || fields[5] != "[vdso]" && !strings.HasPrefix(fields[5], "[vvar") {
			continue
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

func parseBounds(text string) (start, end uint64, err error) {
	first, last, _ := strings.Cut(text, "-")
	if start, err = strconv.ParseUint(first, 16, 64); err != nil {
		return 0, 0, err
	}
	end, err = strconv.ParseUint(last, 16, 64)
	return start, end, err
}

func (v *vdso) code() trace.Code {
	a := v.Areas[slices.IndexFunc(v.Areas, func(a vdsoArea) bool { return a.Name == "[vdso]" })]
	return trace.Code{Start: v.Start + a.Offset, End: v.Start + a.Offset + a.Size}
}

// canStandFor reports whether a new process's has the source's code and layout.
func (v *vdso) canStandFor(source *sourceVDSO) bool {
	return slices.Equal(v.Areas, source.Tasks.Areas) && kernelstate.VDSOSum(v.Image) == kernelstate.VDSOSum(source.Original)
}

// copyChanges gives the standby what movers have written into the source's image. One that was killed may have left code
// there which a thread still runs, and CRIU marks a vDSO that it has added.
func (v *vdso) copyChanges(memory *os.File, source *sourceVDSO) error {
	image := bytes.Clone(v.Image)
	for i, b := range source.Tasks.Image {
		if b != source.Original[i] {
			image[i] = b
		}
	}
	if bytes.Equal(image, v.Image) {
		return nil
	}
	_, err := memory.WriteAt(image, int64(v.code().Start))
	return err
}

// takeVDSO follows the calls that have emptied the standby but for its own vDSO.
func takeVDSO(t *Standby, own vdso, source *sourceVDSO) error {
	if len(source.Original) != len(source.Tasks.Image) {
		return refuse("its vDSO is not that of a 64-bit program")
	}
	isAlike, place := own.canStandFor(source), source.Tasks.FreePlace
	if isAlike {
		place = source.Tasks.Start
	}
	own.move(t.stub, place)
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	if isAlike {
		return own.copyChanges(t.memory, source)
	}
	return replaceVDSO(t, own, source)
}

// move adds the calls that take the areas to another address.
func (v *vdso) move(s *stub, to uint64) {
	for _, a := range v.Areas {
		s.add(unix.SYS_MREMAP, v.Start+a.Offset, a.Size, a.Size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to+a.Offset)
	}
	v.Start = to
}

// finisherKind gives the standby the code with which a thread finishes a transfer that a stop has cut short. The vDSO is sent
// without that, since the source may be given it at any stop.
type finisherKind struct{}

func (finisherKind) send(*Source) error { return nil }

func (finisherKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	next := make([]uint64, 0, len(t.threads))
	for _, th := range t.threads {
		next = append(next, th.general.Registers.Rip)
	}
	if isNeeded, err := trace.NeedsFinisher(t.pid, next); err != nil || !isNeeded {
		return err
	}
	return trace.AddFinisher(t.pid)
}
