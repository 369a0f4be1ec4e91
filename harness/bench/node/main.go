package node

import (
	"io"
	"net"
	"net/rpc"
	"os"

	"perch.example/perch/harness/faultnet"
)

// Serve runs this program as a node process, on the descriptors that its parent gave it, until the parent ends.
func Serve() error {
	board, err := faultnet.OpenBoard(os.NewFile(boardFD, "board"))
	if err != nil {
		return err
	}
	file := os.NewFile(controlFD, "control")
	conn, err := net.FileConn(file) // on the poller, so that waiting for a call holds no thread
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.Register(newProcess(board)); err != nil {
		return err
	}
	server.ServeConn(exitAtEnd{conn})
	return io.ErrUnexpectedEOF
}

// exitAtEnd ends the process with its parent's socket, without waiting for calls in progress.
type exitAtEnd struct{ net.Conn }

func (c exitAtEnd) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		os.Exit(0)
	}
	return n, nil
}
