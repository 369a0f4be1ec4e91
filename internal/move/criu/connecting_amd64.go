package criu

import (
	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"
)

// finishConnects edits the image of each thread that was stopped in connect after its handshake, so that the call has
// succeeded. It would otherwise be repeated on the restored socket, and fail with EISCONN.
func finishConnects(tree Tree, images Images) error {
	view := &hiddenView{tree: tree}
	return tree.eachProcess(func(pid int, _ status) error {
		for _, c := range tree.brake.noted(pid).Saved.Threads {
			if c.Regs.Orig_rax != unix.SYS_CONNECT {
				continue
			}
			path := images.core(view.of(c.Thread).OwnID)
			if view.err != nil {
				return view.err
			}
			if err := finishConnect(pid, c.Regs.Rip, path); err != nil {
				return err
			}
		}
		return nil
	})
}

// finishConnect takes the address to which the call would return.
func finishConnect(pid int, after uint64, image string) error {
	const callSize = 2
	var entry core.CoreEntry
	magic, err := readImage(image, &entry)
	regs := entry.GetThreadInfo().GetGpregs()
	if isRepeated := regs.GetAx() == unix.SYS_CONNECT && regs.GetIp() == after-callSize; err != nil || !isRepeated {
		return err
	}
	return borrow(pid, int(int32(regs.GetDi())), func(fd int) error {
		isTCP, err := speaksTCP(fd)
		if _, unconnected := unix.Getpeername(fd); err != nil || !isTCP || unconnected != nil {
			return err
		}
		*regs.Ax, *regs.Ip = 0, after
		return writeImage(image, magic, &entry)
	})
}
