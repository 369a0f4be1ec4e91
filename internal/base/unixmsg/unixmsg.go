// Package unixmsg passes JSON messages, with open files, over SOCK_SEQPACKET Unix sockets.
package unixmsg

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const maxMessage, maxFiles = 16 << 10, 8

// ErrTooLong says that a message was not sent, since its reader would get only a part.
var ErrTooLong = errors.New("the message is too long")

// Send writes one message, with those of the files that are not nil.
func Send(conn *net.UnixConn, v any, files ...*os.File) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	} else if len(body) > maxMessage {
		return ErrTooLong
	}
	var fds []int
	for _, f := range files {
		if f != nil {
			fds = append(fds, int(f.Fd()))
		}
	}
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	_, _, err = conn.WriteMsgUnix(body, rights, nil)
	runtime.KeepAlive(files)
	return err
}

// Files are those that came with a message, in order.
type Files []*os.File

// At returns nil for a file that did not come.
func (files Files) At(i int) *os.File {
	if i < 0 || i >= len(files) {
		return nil
	}
	return files[i]
}

// Close closes them all.
func (files Files) Close() {
	for _, f := range files {
		_ = f.Close() // nothing is buffered
	}
}

// A Reader is a *net.UnixConn.
type Reader interface {
	ReadMsgUnix(body, control []byte) (n, controlLen, flags int, from *net.UnixAddr, err error)
}

// Receive reads what Send wrote. The caller must close the files.
func Receive(conn Reader, v any) (files Files, err error) {
	body, control := make([]byte, maxMessage), make([]byte, unix.CmsgSpace(4*maxFiles))
	n, controlLen, _, _, err := conn.ReadMsgUnix(body, control)
	// Linux looks for a message, and only then for the socket's end. A peer that sends and closes between the two looks seems
	// to have sent nothing. No message can come after that, so a second read is right.
	if errors.Is(err, io.EOF) {
		n, controlLen, _, _, err = conn.ReadMsgUnix(body, control)
	}
	if err != nil {
		return nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLen]) // the kernel wrote them
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m) // any other kind has none
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "passed"))
		}
	}
	if err := json.Unmarshal(body[:n], v); err != nil {
		files.Close()
		return nil, err
	}
	return files, nil
}

// ReceiveOne is Receive for a message with one file at most.
func ReceiveOne(conn *net.UnixConn, v any) (*os.File, error) {
	files, err := Receive(conn, v)
	files[min(1, len(files)):].Close()
	return files.At(0), err
}
