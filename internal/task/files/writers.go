package files

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/peek"
)

// A program can reach a new mount before its recorder has marked it. So a BPF program notes which file systems the processes
// of each recorded mount namespace have asked to change. A function of the kernel takes few such programs, so a machine's
// recorders share one, which ends with the last of them.

const writersName = "perch_writers"

// A writersKey is a namespace's inode and noDevice, whose value is a token that no earlier namespace had. Or else it is a
// token, and a device that has been written.
type writersKey struct{ Owner, Device uint64 }

const noDevice = 0

// writers is one recorder's share of that program.
type writers struct {
	hook             link.Link
	table            *ebpf.Map
	namespace, token uint64
}

func watchWriters() (_ *writers, err error) {
	namespace, err := stat("/proc/self/ns/mnt")
	if err != nil {
		return nil, err
	}
	w := &writers{namespace: namespace.ino, token: rand.Uint64()}
	if !w.join() {
		if err := w.load(); err != nil {
			return nil, err
		}
	}
	return w, w.table.Put(writersKey{w.namespace, noDevice}, w.token)
}

// join finds the program that another recorder has loaded.
func (w *writers) join() bool {
	var all link.Iterator
	defer all.Close()
	for all.Next() {
		if w.table = writersTable(all.Link); w.table != nil {
			w.hook = all.Take()
			return true
		}
	}
	return false
}

// writersTable returns nil if a link is of another program.
func writersTable(l link.Link) *ebpf.Map {
	hook, err := l.Info()
	if err != nil {
		return nil
	}
	program, err := ebpf.NewProgramFromID(hook.Program)
	if err != nil {
		return nil
	}
	defer func() { _ = program.Close() }()
	info, err := program.Info()
	if err != nil || info.Name != writersName {
		return nil
	}
	ids, _ := info.MapIDs()
	if len(ids) != 1 {
		return nil
	}
	table, _ := ebpf.NewMapFromID(ids[0])
	return table
}

func (w *writers) load() (err error) {
	if w.table, err = ebpf.NewMap(&ebpf.MapSpec{Name: writersName, Type: ebpf.LRUHash, KeySize: 16, ValueSize: 8, MaxEntries: 1 << 16}); err != nil {
		return err
	}
	const owner, device, value = -24, -16, -8
	b := peek.NewBuilder()
	withKey := asm.Instructions{asm.LoadMapPtr(asm.R1, w.table.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, owner)}
	b.Add(asm.LoadMem(asm.R6, asm.R1, 0, asm.DWord), asm.FnGetCurrentTask.Call())
	b.Read(owner, asm.R0, "task_struct", "nsproxy.mnt_ns.ns.inum")
	b.Add(asm.Mov.Imm(asm.R1, noDevice), asm.StoreMem(asm.RFP, device, asm.R1, asm.DWord), asm.StoreMem(asm.RFP, value, asm.R1, asm.DWord))
	b.Add(withKey...)
	b.Add(asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"), asm.LoadMem(asm.R1, asm.R0, 0, asm.DWord), asm.StoreMem(asm.RFP, owner, asm.R1, asm.DWord))
	b.Read(device, asm.R6, "vfsmount", "mnt_sb.s_dev")
	b.Add(withKey...)
	b.Add(asm.FnMapLookupElem.Call(), asm.JNE.Imm(asm.R0, 0, "end"))
	b.Add(withKey...)
	b.Add(asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, value), asm.Mov.Imm(asm.R4, 0), asm.FnMapUpdateElem.Call())
	b.Add(asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return())
	program, err := b.Load(writersName, ebpf.AttachTraceFEntry, "mnt_want_write")
	if err == nil {
		w.hook, err = link.AttachTracing(link.TracingOptions{Program: program})
		_ = program.Close()
	}
	if err != nil {
		_ = w.table.Close()
	}
	return err
}

func (w *writers) key(m *mountinfo.Info) writersKey {
	const minorBits = 20 // within the kernel
	return writersKey{w.token, uint64(m.Major)<<minorBits | uint64(m.Minor)}
}

// checkUntouched fails if the program may have changed a file system that has only now been marked.
func (w *writers) checkUntouched(m *mountinfo.Info) error {
	var token uint64
	if w == nil || w.table.Lookup(writersKey{w.namespace, noDevice}, &token) != nil || token != w.token {
		return checkEmptyMount(m)
	}
	if err := w.table.Lookup(w.key(m), new(uint64)); !errors.Is(err, ebpf.ErrKeyNotExist) {
		return errors.New("the program changed it as soon as it was mounted")
	}
	return nil
}

func checkEmptyMount(m *mountinfo.Info) error {
	if top, err := os.OpenFile(m.Mountpoint, unix.O_DIRECTORY, 0); err == nil {
		defer func() { _ = top.Close() }()
		if _, err := top.Readdirnames(1); errors.Is(err, io.EOF) {
			return nil
		}
	}
	return errors.New("it was mounted while the program ran, and the kernel cannot say who changed it first")
}

// forget is for a file system that has gone, since another will get its number.
func (w *writers) forget(m *mountinfo.Info) {
	if w != nil {
		_ = w.table.Delete(w.key(m)) // there is seldom one
	}
}
