//go:build amd64

package standby

import (
	"reflect"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"perch.example/perch/internal/linux/peek"
)

// This file makes a BPF iterator from a record's type. Each field is a uint64, an array of them, or a struct of such
// fields. Its tag "kernel" is a path of members, in which ">type:" casts a pointer, and "|" parts the names that different
// kernels use. A last "|" says that the kernel may lack the member. Behind a nil pointer a field is zero.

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
	contextRegister, objectRegister, arrayRegister = asm.R6, asm.R7, asm.R8
	// scratchSize is the part of the stack through which a record passes.
	scratchSize = 256
	// descriptorOffset is that of the descriptor's number in the context of overFiles.
	descriptorOffset = 16
)

func loadIterator[T any](b *peek.Builder, over iteration) (*ebpf.Program, error) {
	b.Add(
		asm.Mov.Reg(contextRegister, asm.R1),
		asm.LoadMem(objectRegister, contextRegister, over.offset, asm.DWord),
		asm.JEq.Imm(objectRegister, 0, "end"),
	)
	emitFields(b, over.structure, reflect.TypeFor[T]())
	b.Add(asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return())
	return b.Load("perch_standby", ebpf.AttachTraceIter, over.name)
}

func emitFields(b *peek.Builder, structure string, record reflect.Type) {
	for field := range record.Fields() {
		switch tag := field.Tag.Get("kernel"); {
		case field.Type.Kind() == reflect.Struct:
			emitFields(b, structure, field.Type)
		case field.Type.Kind() == reflect.Array:
			emitArray(b, findWay(b, structure, tag), int32(field.Type.Size()))
		case tag == "(address)":
			b.Add(asm.StoreMem(asm.RFP, -scratchSize, objectRegister, asm.DWord))
			emitScratch(b, 8)
		case tag == "(descriptor)":
			b.Add(asm.LoadMem(asm.R1, contextRegister, descriptorOffset, asm.Word), asm.StoreMem(asm.RFP, -scratchSize, asm.R1, asm.DWord))
			emitScratch(b, 8)
		default:
			b.Add(asm.Mov.Imm(asm.R1, 0), asm.StoreMem(asm.RFP, -scratchSize, asm.R1, asm.DWord))
			emitFollow(b, findWay(b, structure, tag))
			emitScratch(b, 8)
		}
	}
}

// findWay returns nil for a member that the kernel lacks. Unless it may, the program then fails to load.
func findWay(b *peek.Builder, structure, tag string) (way []peek.Field) {
	for i, part := range strings.Split(tag, ">") {
		if i > 0 {
			structure, part, _ = strings.Cut(part, ":")
		}
		if name, optional := strings.CutSuffix(part, "|"); optional && !b.Has(structure, name) {
			return nil
		}
		way = append(way, b.Find(structure, strings.Split(part, "|")...)...)
	}
	return way
}

// emitFollow leaves the word at the end of a way in R3, and at the start of the scratch.
func emitFollow(b *peek.Builder, way []peek.Field) {
	b.Add(asm.Mov.Reg(asm.R3, objectRegister))
	for _, field := range way {
		b.Copy(-scratchSize, field)
	}
}

func emitArray(b *peek.Builder, way []peek.Field, size int32) {
	if len(way) == 0 {
		return // The program will fail to load.
	}
	last := len(way) - 1
	emitFollow(b, way[:last])
	b.Add(asm.Mov.Reg(arrayRegister, asm.R3))
	for done := int32(0); done < size; done += scratchSize {
		piece := min(scratchSize, size-done)
		b.Add(
			asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, -scratchSize), asm.Mov.Imm(asm.R2, piece),
			asm.Mov.Reg(asm.R3, arrayRegister), asm.Add.Imm(asm.R3, way[last].Offset+done),
			asm.FnProbeReadKernel.Call(),
		)
		emitScratch(b, piece)
	}
}

// emitScratch appends the start of the scratch to the iterator's output.
func emitScratch(b *peek.Builder, size int32) {
	b.Add(
		asm.LoadMem(asm.R1, contextRegister, 0, asm.DWord), asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord),
		asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -scratchSize), asm.Mov.Imm(asm.R3, size),
		asm.FnSeqWrite.Call(),
	)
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
