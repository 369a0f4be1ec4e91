package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
)

// A worker is a CRIU process that waits for one request. go-criu's client can neither keep the machine's settings from
// it, nor pass on every notice.
type worker struct {
	pid    int
	socket io.ReadWriteCloser
	wait   func() // for its end
	// news has the socket and the process, either of which becomes readable at the first notice or at a failure.
	news []unix.PollFd
	// endHelpers ends the children of a dump that has died. One would sleep for 1,000 s, with all its descriptors.
	endHelpers func()
}

// These notices come while a dump holds every thread: before it has looked at them, and once the images are whole.
const heldNotice, dumpedNotice = "query-ext-files", "post-dump"

// firstInherited is the worker's number for the first file that it is given.
const firstInherited = 3

func socketPair() (ours, theirs *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(pair[0]), "CRIU"), os.NewFile(uintptr(pair[1]), "CRIU"), nil
}

// startWorker starts one as this process's child, with some files from firstInherited on.
func startWorker(inherited []*os.File) (*worker, error) {
	var cmd *exec.Cmd
	collect := func() { _ = cmd.Wait() } // its exit code says nothing more
	return newWorker(len(inherited), collect, func(criu *exec.Cmd) (int, error) {
		cmd = criu
		cmd.ExtraFiles, cmd.SysProcAttr = append(inherited, cmd.ExtraFiles...), &syscall.SysProcAttr{Setpgid: true}
		if err := cmd.Start(); err != nil {
			return 0, err
		}
		return cmd.Process.Pid, nil
	})
}

// startRestorer has a program's parent start one, with the program's three pipes from firstInherited on.
func startRestorer(parent Parent, inputMode uint32) (*worker, error) {
	return newWorker(len(Parentage{}.Pipes), func() {}, func(cmd *exec.Cmd) (int, error) { return parent.StartRestorer(cmd, inputMode) })
}

// newWorker has start run CRIU, with so many more files ahead of its socket. collect follows the process's end.
func newWorker(inherited int, collect func(), start func(*exec.Cmd) (pid int, err error)) (*worker, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer func() { _ = theirs.Close() }()
	cmd := criuCommand(context.Background(), "swrk", strconv.Itoa(firstInherited+inherited))
	cmd.ExtraFiles = []*os.File{theirs}
	pid, err := start(cmd)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start CRIU: %w", err), ours.Close())
	}
	process, err := openPidfd(pid)
	if err != nil {
		_ = ours.Close() // which ends it
		collect()
		return nil, fmt.Errorf("start CRIU: %w", err)
	}
	return &worker{
		pid: pid, socket: lineTo{File: ours, process: process},
		news: []unix.PollFd{{Fd: int32(ours.Fd()), Events: unix.POLLIN}, {Fd: int32(process.file.Fd()), Events: unix.POLLIN}},
		wait: func() {
			_ = process.awaitEndOr(nil)
			collect()
			process.close()
		},
		endHelpers: func() {
			const toGroup = 4                                                            // PIDFD_SIGNAL_PROCESS_GROUP
			_ = unix.PidfdSendSignal(int(process.file.Fd()), unix.SIGKILL, nil, toGroup) // or it has none
		},
	}, nil
}

func send(to io.Writer, message interface{ MarshalVT() ([]byte, error) }) error {
	encoded, err := message.MarshalVT()
	if err == nil {
		_, err = to.Write(encoded)
	}
	return err
}

// messageBuffers have room for the request of a container with a thousand mounts.
var messageBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

func receive(from io.Reader, message interface{ UnmarshalVT([]byte) error }) error {
	buffer := messageBuffers.Get().(*[256 << 10]byte)
	defer messageBuffers.Put(buffer)
	n, err := from.Read(buffer[:])
	if err != nil {
		return err
	}
	return message.UnmarshalVT(buffer[:n])
}

// begin makes the request. CRIU goes as far as its first notice, by which a dump has not touched the task.
func (w *worker) begin(kind rpc.CriuReqType, options *rpc.CriuOpts) error {
	options.NotifyScripts, options.LogFile, options.LogLevel = new(true), new(logName), logLevel()
	if kind == rpc.CriuReqType_DUMP { // whose death costs the move
		// The lowest score needs CAP_SYS_RESOURCE. Without that, it must still not keep its mover's, which is the highest.
		if score := procPath(w.pid, "oom_score_adj"); os.WriteFile(score, []byte("-1000"), 0) != nil {
			_ = os.WriteFile(score, []byte("0"), 0)
		}
	} else {
		w.endHelpers = nil
	}
	stamp.At("criu: asked")
	return send(w.socket, &rpc.CriuReq{Type: &kind, Opts: options})
}

// beginDump is begin, but also waits for the first notice. Before that, a CRIU with no cache in /run probes the kernel,
// and mounts a tmpfs in /tmp to do so. A look at the task's files would take that for the task's, and a freeze would
// wait for the probes. If CRIU fails instead, finish says why.
func (w *worker) beginDump(ctx context.Context, options *rpc.CriuOpts) error {
	if err := w.begin(rpc.CriuReqType_DUMP, options); err != nil {
		return err
	}
	const pollMillis = 20 // it is not killed for ctx, since its mount would stay
	for ctx.Err() == nil {
		if ready, err := unix.Poll(w.news, pollMillis); ready > 0 || err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("poll", err)
		}
	}
	return context.Cause(ctx)
}

// finish lets CRIU go on. It waits while notice runs, which may add options to the reply, and gives up if that fails.
func (w *worker) finish(log string, notice func(n *rpc.CriuNotify, reply *rpc.CriuReq) error) (refusal error) {
	setNice(w.pid, freezeNice)
	for {
		var answer rpc.CriuResp
		switch err := receive(w.socket, &answer); {
		case err != nil:
			if w.endHelpers != nil && errors.Is(err, io.EOF) {
				w.endHelpers()
			}
			return cmp.Or(refusal, explain(fmt.Errorf("hear from CRIU: %w", err), log))
		case !answer.GetSuccess():
			return cmp.Or(refusal, explain(fmt.Errorf("CRIU has failed: %s", answer.GetCrErrmsg()), log))
		case answer.GetType() != rpc.CriuReqType_NOTIFY:
			stamp.KeepLog(log)
			return refusal
		}
		stamp.At("criu: " + answer.GetNotify().GetScript())
		reply := &rpc.CriuReq{Type: answer.Type}
		if refusal == nil {
			refusal = notice(answer.GetNotify(), reply)
		}
		reply.NotifySuccess = new(refusal == nil)
		if err := send(w.socket, reply); err != nil {
			return cmp.Or(refusal, err)
		}
	}
}

// end waits until the process has gone. It may be repeated, and w may be nil.
func (w *worker) end() {
	if w != nil && w.wait != nil {
		_ = w.socket.Close()
		w.wait()
		w.wait = nil
	}
}
