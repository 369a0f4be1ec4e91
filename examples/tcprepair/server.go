package main

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"perch.example/perch/mover/tcprepair"
)

const port = 7

var (
	longAgo = time.Unix(1, 0)
	never   time.Time
)

// A server is either running, with a goroutine for its listener and each session, or paused, with none.
type server struct {
	listener           *net.TCPListener
	paused             bool
	accepting, running sync.WaitGroup

	mu       sync.Mutex
	sessions map[*session]bool
}

type session struct {
	conn    *net.TCPConn
	pending []byte // read, and not yet written back
}

// savedSession is a session in a checkpoint.
type savedSession struct {
	Socket  tcprepair.Socket
	Pending []byte
}

// serve waits to be restored and resumed, unless it is to run at once.
func serve(now bool) error {
	s := &server{sessions: map[*session]bool{}, paused: true}
	commands, err := net.Listen("unix", control)
	if err != nil {
		return err
	}
	// Go would ask for Multipath TCP, whose sockets cannot be repaired.
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp6", fmt.Sprint(":", port))
	if err != nil {
		return err
	}
	s.listener = listener.(*net.TCPListener)
	if now {
		s.resume()
	}
	fmt.Printf("%s /proc/%d/ns/net\n", done, os.Getpid())
	for {
		conn, err := commands.Accept()
		if err != nil {
			return err
		}
		exit := s.obey(conn)
		if _ = conn.Close(); exit {
			return nil
		}
	}
}

func (s *server) obey(conn net.Conn) (exit bool) {
	var saved []savedSession
	input := bufio.NewReader(conn)
	verb, err := input.ReadString('\n')
	switch verb {
	case "checkpoint\n":
		saved, err = s.checkpoint()
	case "restore\n":
		err = s.restore(input)
	case "resume\n":
		s.resume()
	}
	if err != nil {
		fmt.Fprintf(conn, "%q\n", err)
		return false
	}
	if fmt.Fprintln(conn, done); verb == "checkpoint\n" {
		_ = gob.NewEncoder(conn).Encode(saved) // a checkpoint that is cut short fails to restore
	}
	return verb == "exit\n"
}

func (s *server) accept() {
	for {
		conn, err := s.listener.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors
			continue
		}
		c := &session{conn: conn}
		s.mu.Lock()
		s.sessions[c] = true
		s.mu.Unlock()
		s.running.Go(func() { s.echo(c) })
	}
}

func (s *server) echo(c *session) {
	buf := make([]byte, 64<<10)
	var n int
	var err error
	for err == nil {
		if len(c.pending) > 0 {
			n, err = c.conn.Write(c.pending)
			c.pending = c.pending[n:]
		} else {
			n, err = c.conn.Read(buf)
			c.pending = buf[:n]
		}
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		s.mu.Lock()
		delete(s.sessions, c)
		s.mu.Unlock()
		_ = c.conn.Close()
	}
}

// checkpoint leaves the server paused, even if it fails. The agent then calls resume or discard.
func (s *server) checkpoint() (saved []savedSession, err error) {
	s.paused = true
	_ = s.listener.SetDeadline(longAgo) // the agents carry what waits there
	s.accepting.Wait()
	s.mu.Lock()
	for c := range s.sessions {
		_ = c.conn.SetDeadline(longAgo)
	}
	s.mu.Unlock()
	s.running.Wait()
	for c := range s.sessions {
		socket, err := dump(c.conn)
		if err != nil {
			return nil, fmt.Errorf("connection from %v: %w", c.conn.RemoteAddr(), err)
		}
		saved = append(saved, savedSession{socket, c.pending})
	}
	return saved, nil
}

func (s *server) restore(checkpoint io.Reader) error {
	var saved []savedSession
	if err := gob.NewDecoder(checkpoint).Decode(&saved); err != nil {
		return fmt.Errorf("read the checkpoint: %w", err)
	}
	for _, old := range saved {
		conn, err := rebuild(old.Socket)
		if err != nil {
			return fmt.Errorf("connection from %v: %w", old.Socket.Remote, err)
		}
		s.sessions[&session{conn, old.Pending}] = true
	}
	return nil
}

// resume may be repeated: an agent that restarts calls it for every task.
func (s *server) resume() {
	if !s.paused {
		return
	}
	s.paused = false
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.sessions {
		_ = c.conn.SetDeadline(never)
		s.running.Go(func() { s.echo(c) })
	}
	_ = s.listener.SetDeadline(never)
	s.accepting.Go(s.accept)
}

func dump(conn *net.TCPConn) (socket tcprepair.Socket, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return socket, err
	}
	var failed error
	err = raw.Control(func(fd uintptr) { socket, failed = tcprepair.Dump(int(fd)) })
	return socket, errors.Join(err, failed)
}

func rebuild(socket tcprepair.Socket) (*net.TCPConn, error) {
	fd, err := socket.Restore()
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "tcp")
	defer func() { _ = file.Close() }()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}
