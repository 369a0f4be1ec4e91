package trace

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"unsafe"
)

// The finisher lies in the vDSO that its program started with. After a move to another kernel that is plain memory, but it is
// still the one that unwinders know, and the only one that keeps its address in every later move.

const (
	pageSize = 4096
	// finisherFromEnd is the distance from the code to the vDSO's end. Its description for unwinders follows it, and then the
	// room for spinCode and for detours.
	finisherFromEnd = 512
	// gateAt is the offset of the first segment's physical address, which nothing reads. Unwinders know only of code within
	// that segment, and it has no other spare bytes that every kernel shares.
	gateAt = 88
)

var errNoRoom = errors.New("it has no vDSO with room for the code that finishes an interrupted write")

// A vdsoHeader is the start of an image.
type vdsoHeader struct {
	elf.Header64
	segments [8]elf.Prog64
}

// A vdsoLayout has offsets from start. index is that of the table for unwinders, or zero.
type vdsoLayout struct{ start, index, finisher uint64 }

func (m *memory) findLayout() (vdsoLayout, error) {
	start, err := firstVDSO(m.tid)
	if err != nil {
		return vdsoLayout{}, err
	}
	if err := m.open(); err != nil {
		return vdsoLayout{}, err
	}
	var header vdsoHeader
	if m.read(start, bytesOf(&header)) != nil { // The program has unmapped it.
		return vdsoLayout{}, errNoRoom
	}
	return header.layout(start)
}

func (h *vdsoHeader) layout(start uint64) (vdsoLayout, error) {
	v := vdsoLayout{start: start}
	isUsual := string(h.Ident[:4]) == elf.ELFMAG && h.Phoff == uint64(unsafe.Offsetof(h.segments)) && int(h.Phnum) <= len(h.segments)
	first := h.segments[0]
	isCode := elf.ProgType(first.Type) == elf.PT_LOAD && first.Off == 0 && elf.ProgFlag(first.Flags) == elf.PF_R|elf.PF_X
	if !isUsual || !isCode || h.Shnum == 0 {
		return v, errNoRoom
	}
	size := h.Shoff + uint64(h.Shnum)*uint64(h.Shentsize) // The headers of its sections come last.
	v.finisher = (size+pageSize-1)&^(pageSize-1) - finisherFromEnd
	for _, s := range h.segments[:h.Phnum] {
		if s.Off+s.Filesz > v.finisher {
			return v, errNoRoom
		}
		if elf.ProgType(s.Type) == elf.PT_GNU_EH_FRAME {
			v.index = s.Off
		}
	}
	return v, nil
}

// firstVDSO returns the address that a process was given as it started.
func firstVDSO(pid int) (uint64, error) {
	const vdsoKey = 33 // AT_SYSINFO_EHDR
	pairs, err := os.ReadFile(procPath(pid, "auxv"))
	if err != nil {
		return 0, err
	}
	for pair := range slices.Chunk(pairs, 16) {
		if len(pair) == 16 && binary.LittleEndian.Uint64(pair) == vdsoKey {
			return binary.LittleEndian.Uint64(pair[8:]), nil
		}
	}
	return 0, errNoRoom
}

// AddFinisher gives a stopped process the finisher's code. It does no harm if that is there, or if the caller is killed.
func AddFinisher(pid int) error {
	m := memory{tid: pid}
	defer m.close()
	_, err := m.addFinisher()
	return err
}

func (m *memory) addFinisher() (vdsoLayout, error) {
	v, err := m.findLayout()
	if err != nil {
		return v, err
	}
	image := make([]byte, v.finisher)
	if err := m.read(v.start, image); err != nil {
		return v, err
	}
	for _, p := range v.patches(image) {
		if err := m.write(v.start+p.at, p.contents); err != nil {
			return v, err
		}
	}
	return v, nil
}

// A patch is a change at an offset in a vDSO.
type patch struct {
	at       uint64
	contents []byte
}

// patches returns all that the finisher changes in an image. None relies on a later one.
func (v vdsoLayout) patches(image []byte) []patch {
	descriptionAt := (v.finisher + uint64(len(finisherCode)) + 3) &^ 3
	description, entryAt := describeGate(descriptionAt)
	all := []patch{{v.finisher, finisherCode[:]}, {descriptionAt, description}, {gateAt, gateCode[:]}}
	if p, isNeeded := indexGate(image, v.index, entryAt); isNeeded {
		all = append(all, p)
	}
	return all
}

// EraseFinisher takes any out of a copy of a process's vDSO. original is the image as its kernel gives it.
func EraseFinisher(image, original []byte) {
	var header vdsoHeader
	copy(bytesOf(&header), original)
	v, err := header.layout(0)
	if err != nil || len(image) != len(original) || v.finisher+finisherFromEnd > uint64(len(image)) {
		return
	}
	for _, p := range v.patches(original) {
		copy(image[p.at:], original[p.at:][:len(p.contents)])
	}
}

// HasFinisher reports whether a process has been given that code.
func HasFinisher(pid int) (bool, error) {
	m := memory{tid: pid}
	defer m.close()
	v, err := m.findLayout()
	if errors.Is(err, errNoRoom) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	var found [len(gateCode)]byte
	err = m.read(v.start+gateAt, found[:])
	return found == gateCode, err
}

// holds reports whether an offset is that of one of the finisher's instructions.
func (v vdsoLayout) holds(at uint64) bool {
	return at-gateAt < uint64(len(gateCode)) || at-v.finisher < uint64(len(finisherCode))
}

// NeedsFinisher reports whether any of some addresses is in the finisher's place in a process.
func NeedsFinisher(pid int, addresses []uint64) (bool, error) {
	anyPage := vdsoLayout{finisher: pageSize - finisherFromEnd} // This spares most processes the rest.
	if !slices.ContainsFunc(addresses, func(at uint64) bool { return anyPage.holds(at % pageSize) }) {
		return false, nil
	}
	m := memory{tid: pid}
	defer m.close()
	v, err := m.findLayout()
	if errors.Is(err, errNoRoom) {
		return false, nil
	}
	return err == nil && slices.ContainsFunc(addresses, func(at uint64) bool { return v.holds(at - v.start) }), err
}
