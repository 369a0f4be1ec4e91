//go:build amd64

package standby

import (
	"reflect"
	"strings"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"perch.example/perch/internal/linux/peek"
)

// This file makes a BPF iterator from a record's type. Each field is a uint64, an array of them, or a struct of such
// fields. Its tag "kernel" is a path of members, in which ">type:" casts a pointer, and "|" parts the names that different
// kernels use. A last "|" says that the kernel may lack the member. Behind a nil pointer a field is zero.
// A tag that starts with a word in parentheses is for what no such path leads to.

// An iteration is one of the kernel's kinds of iterator, whose context has a pointer to a structure at an offset.
type iteration struct {
	name, structure string
	offset          int16
}

var (
	overThreads = iteration{"task", "task_struct", 8}
	overAreas   = iteration{"task_vma", "vm_area_struct", 16}
	overFiles   = iteration{"task_file", "file", 24}
)

const (
	contextRegister, objectRegister = asm.R6, asm.R7
	// A record passes through a scratch on the stack. Below that are the pointers on the way to the latest field.
	scratchSize, mostHops = 384, 12
	// descriptorOffset is that of the descriptor's number in the context of overFiles.
	descriptorOffset = 16
)

// An emitter writes a record's instructions. A call of a helper costs more than all else, so it sends a full scratch at a
// time, and follows no pointer twice for neighbouring fields.
type emitter struct {
	*peek.Builder
	structure string
	// used counts the bytes in the scratch, and followed is the way whose pointers are on the stack.
	used     int32
	followed []peek.Field
	// vectorsSize is the number of bytes that the tag "(vectors)" reads.
	vectorsSize int32
	// inPlace says that the context is the record, of which written counts the bytes that have been filled.
	inPlace bool
	written int16
}

// loadFileReader loads a program for [peek.Call], which fills a fileRecord that has only its descriptor and address. The caller
// must know that the file stays open.
func loadFileReader(b *peek.Builder) (*ebpf.Program, error) {
	e := &emitter{Builder: b, structure: overFiles.structure, inPlace: true}
	e.Add(asm.Mov.Reg(contextRegister, asm.R1), asm.LoadMem(objectRegister, contextRegister, int16(unsafe.Offsetof(fileRecord{}.Address)), asm.DWord))
	e.fields(reflect.TypeFor[fileRecord]())
	e.flush()
	e.Add(asm.Mov.Imm(asm.R0, 0), asm.Return())
	return e.LoadCallable("perch_standby")
}

func loadIterator[T any](b *peek.Builder, over iteration) (*ebpf.Program, error) {
	return (&emitter{Builder: b}).load(over, reflect.TypeFor[T]())
}

func (e *emitter) load(over iteration, record reflect.Type) (*ebpf.Program, error) {
	e.structure = over.structure
	e.Add(
		asm.Mov.Reg(contextRegister, asm.R1),
		asm.LoadMem(objectRegister, contextRegister, over.offset, asm.DWord),
		asm.JEq.Imm(objectRegister, 0, "end"),
	)
	e.fields(record)
	e.flush()
	e.Add(asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return())
	return e.Load("perch_standby", ebpf.AttachTraceIter, over.name)
}

func (e *emitter) fields(record reflect.Type) {
	for field := range record.Fields() {
		size := int32(field.Type.Size())
		switch tag := field.Tag.Get("kernel"); {
		case field.Type.Kind() == reflect.Struct:
			e.fields(field.Type)
		case tag == "(registers)":
			e.array(func() {
				e.Add(asm.Mov.Reg(asm.R1, objectRegister), asm.FnTaskPtRegs.Call(), asm.Mov.Reg(asm.R3, asm.R0))
			}, 0, size, size)
		case tag == "(vectors)":
			e.member(e.findWay("(fpu)fpstate.regs"), min(size, e.vectorsSize), size)
		case field.Type.Kind() == reflect.Array:
			e.member(e.findWay(tag), size, size)
		case tag == "(address)":
			e.Add(asm.StoreMem(asm.RFP, e.take(8), objectRegister, asm.DWord))
		case tag == "(descriptor)":
			to, from := e.take(8), int16(descriptorOffset)
			if e.inPlace {
				from = int16(field.Offset)
			}
			e.Add(asm.LoadMem(asm.R1, contextRegister, from, asm.Word), asm.StoreMem(asm.RFP, to, asm.R1, asm.DWord))
		case strings.HasPrefix(tag, "(bit)"):
			e.bit(strings.TrimPrefix(tag, "(bit)"))
		default:
			e.word(e.findWay(tag))
		}
	}
}

// findWay returns nil for a member that the kernel lacks. Unless it may, the program then fails to load.
func (e *emitter) findWay(tag string) (way []peek.Field) {
	if name, isOfFPU := strings.CutPrefix(tag, "(fpu)"); isOfFPU {
		return e.findInFPU(name)
	}
	structure := e.structure
	for i, part := range strings.Split(tag, ">") {
		if i > 0 {
			structure, part, _ = strings.Cut(part, ":")
		}
		if name, optional := strings.CutSuffix(part, "|"); optional && !e.Has(structure, name) {
			return nil
		}
		way = append(way, e.Find(structure, strings.Split(part, "|")...)...)
	}
	return way
}

// findInFPU is for a thread's struct fpu, which since Linux 6.16 follows its task_struct.
func (e *emitter) findInFPU(name string) []peek.Field {
	if e.Has("task_struct", "thread.fpu") {
		return e.Find("task_struct", "thread.fpu."+name)
	}
	way := e.Find("fpu", name)
	if way != nil {
		way[0].Offset += int32(e.Size("task_struct"))
	}
	return way
}

// take returns the place on the stack of the record's next bytes.
func (e *emitter) take(size int32) int16 {
	if e.used+size > scratchSize {
		e.flush()
	}
	e.used += size
	return int16(e.used - size - scratchSize)
}

// flush appends the scratch to the output.
func (e *emitter) flush() {
	if e.inPlace {
		for at := int16(0); at < int16(e.used); at += 8 {
			e.Add(asm.LoadMem(asm.R1, asm.RFP, at-scratchSize, asm.DWord), asm.StoreMem(contextRegister, e.written+at, asm.R1, asm.DWord))
		}
		e.written, e.used = e.written+int16(e.used), 0
		return
	}
	e.Add(
		asm.LoadMem(asm.R1, contextRegister, 0, asm.DWord), asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord),
		asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -scratchSize), asm.Mov.Imm(asm.R3, e.used),
		asm.FnSeqWrite.Call(),
	)
	e.used = 0
}

// follow leaves the pointer at the end of a way in R3.
func (e *emitter) follow(way []peek.Field) {
	slot := func(hop int) int16 { return int16(-scratchSize - 8*(min(hop, mostHops)+1)) }
	known := 0
	for known < min(len(way), len(e.followed), mostHops) && way[known] == e.followed[known] {
		known++
	}
	if known == 0 {
		e.Add(asm.Mov.Reg(asm.R3, objectRegister))
	} else {
		e.Add(asm.LoadMem(asm.R3, asm.RFP, slot(known-1), asm.DWord))
	}
	for hop := known; hop < len(way); hop++ {
		e.Copy(slot(hop), way[hop])
		e.followed = way[:hop+1]
	}
}

// word leaves its value in R3 too, and returns its place.
func (e *emitter) word(way []peek.Field) int16 {
	to := e.take(8)
	if len(way) == 0 {
		e.Add(asm.Mov.Imm(asm.R3, 0), asm.StoreMem(asm.RFP, to, asm.R3, asm.DWord))
		return to
	}
	e.follow(way[:len(way)-1])
	e.Copy(to, way[len(way)-1])
	return to
}

// bit reads a member of at most eight bits. It takes a tag such as "signal>signal_struct:name", or just the name of one of the
// structure's own.
func (e *emitter) bit(tag string) {
	var way []peek.Field
	structure, name := e.structure, tag
	if last := strings.LastIndex(tag, ">"); last >= 0 {
		way = e.findWay(tag[:last])
		structure, name, _ = strings.Cut(tag[last+1:], ":")
	}
	bits := e.FindBits(structure, name)
	to := e.word(append(way, bits.Holder))
	e.Add(asm.RSh.Imm(asm.R3, bits.Shift), asm.And.Imm(asm.R3, bits.Mask), asm.StoreMem(asm.RFP, to, asm.R3, asm.DWord))
}

func (e *emitter) member(way []peek.Field, read, size int32) {
	if len(way) == 0 {
		return // The program will fail to load.
	}
	last := len(way) - 1
	e.array(func() { e.follow(way[:last]) }, way[last].Offset, read, size)
}

// array fills a field of some size with bytes from an offset of what point leaves in R3. Any after those are rubbish.
func (e *emitter) array(point func(), offset, read, size int32) {
	for done := int32(0); done < size; done += scratchSize {
		to := e.take(min(scratchSize, size-done))
		if done >= read {
			continue
		}
		point()
		e.Add(
			asm.Add.Imm(asm.R3, offset+done), asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(to)),
			asm.Mov.Imm(asm.R2, min(scratchSize, read-done)), asm.FnProbeReadKernel.Call(),
		)
	}
}

// difference names the first field in which two records differ, or returns "".
func difference[T comparable](a, b T) string {
	if a == b {
		return ""
	}
	first, second := reflect.ValueOf(a), reflect.ValueOf(b)
	for i := range first.NumField() {
		if !first.Field(i).Equal(second.Field(i)) {
			return first.Type().Field(i).Name
		}
	}
	return ""
}

// lastNames returns the last name in the path of each of a record's members.
func lastNames(record reflect.Type) (all []string) {
	for field := range record.Fields() {
		if field.Type.Kind() == reflect.Struct {
			all = append(all, lastNames(field.Type)...)
			continue
		}
		all = append(all, lastName(strings.TrimSuffix(field.Tag.Get("kernel"), "|")))
	}
	return all
}

func lastName(path string) string { return path[strings.LastIndexAny(path, ".:)")+1:] }
