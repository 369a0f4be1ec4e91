package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"golang.org/x/sys/unix"
)

// A worker is a CRIU process that waits for one request. go-criu's client can neither keep the machine's settings from
// it, nor pass on every notice.
type worker struct {
	process *exec.Cmd
	socket  *os.File
}

// These notices come while a dump holds every thread: before it has looked at them, and once the images are whole.
const heldNotice, dumpedNotice = "query-ext-files", "post-dump"

// firstInherited is the worker's number for the first file that it is given.
const firstInherited = 3

func startWorker(inherited []*os.File) (*worker, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	w, theirs := &worker{socket: os.NewFile(uintptr(pair[0]), "CRIU")}, os.NewFile(uintptr(pair[1]), "CRIU")
	defer func() { _ = theirs.Close() }()
	w.process = criuCommand(context.Background(), "swrk", strconv.Itoa(firstInherited+len(inherited)))
	w.process.ExtraFiles = append(inherited, theirs)
	if err := w.process.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start CRIU: %w", err), w.socket.Close())
	}
	return w, nil
}

// call makes the request. CRIU waits while notice runs.
func (w *worker) call(kind rpc.CriuReqType, options *rpc.CriuOpts, notice func(name string)) error {
	options.NotifyScripts = new(notice != nil)
	request, buffer := &rpc.CriuReq{Type: &kind, Opts: options}, make([]byte, 16<<10)
	for {
		encoded, err := request.MarshalVT()
		if err != nil {
			return err
		}
		if _, err := w.socket.Write(encoded); err != nil {
			return err
		}
		var answer rpc.CriuResp
		n, err := w.socket.Read(buffer)
		switch err = cmp.Or(err, answer.UnmarshalVT(buffer[:n])); {
		case err != nil:
			return fmt.Errorf("hear from CRIU: %w", err)
		case !answer.GetSuccess():
			return fmt.Errorf("CRIU has failed: %s", answer.GetCrErrmsg())
		case answer.GetType() != rpc.CriuReqType_NOTIFY:
			return nil
		}
		notice(answer.GetNotify().GetScript())
		request = &rpc.CriuReq{Type: answer.Type, NotifySuccess: new(true)}
	}
}

// end waits until the process has gone.
func (w *worker) end() {
	_ = w.socket.Close()
	_ = w.process.Wait() // its exit code says nothing more, and the supervisor may have collected it
}
