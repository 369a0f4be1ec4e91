package criu

import (
	"archive/tar"
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/linux/headroom"
)

// Many streams share a preface or a state. It is a tar archive, in which each entry is the next piece of the stream that
// it names:
//
//	carrier/NAME     a carrier's stream
//	tree/NAME/FILE   one of a tree's images
//	FILE             the same, for the tree that has no name
//	clock            the instant at which the next piece was written
//	manifest.json    the end, which an archive that was cut short lacks
//
// Each entry has a [checksum] in the place of its owner's name.
const (
	carrierPrefix = "carrier/"
	clockName     = "clock"
	endName       = "manifest.json"
	pieceSize     = 256 << 10
)

func imagePrefix(tree Tree) string {
	if tree.Name == "" {
		return ""
	}
	return "tree/" + tree.Name + "/"
}

func checkName(name string) error {
	if strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("%.100q cannot name a container", name)
	}
	return nil
}

// A sender writes streams, any number at once.
type sender struct {
	mu      sync.Mutex
	out     *bufio.Writer // joins small images to their headers
	archive *tar.Writer
	told    instant // the last that was sent
	sum     checksum
}

func newSender(to io.Writer) *sender {
	out := bufio.NewWriterSize(to, 32<<10)
	return &sender{out: out, archive: tar.NewWriter(out)}
}

var pieceBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, pieceSize) }}

var errStreamEnded = errors.New("a stream was written after its end")

// endedBuffer has failed, so every later call returns errStreamEnded and changes nothing.
var endedBuffer = func() *bufio.Writer {
	buffer := bufio.NewWriterSize(endedWriter{}, 1)
	_ = buffer.WriteByte(0)
	_ = buffer.Flush()
	return buffer
}()

type endedWriter struct{}

func (endedWriter) Write([]byte) (int, error) { return 0, errStreamEnded }

// stream sends what write writes. The target hears of it even if that is nothing.
func (s *sender) stream(name string, write func(io.Writer) error) error {
	return s.flushable(name, func(to *stream) error { return write(to) })
}

// A stream is one that is being written.
type stream struct {
	*bufio.Writer
	to *pieces
}

// Write makes a piece of its own of anything large, which it thus need not copy.
func (s *stream) Write(b []byte) (int, error) {
	if len(b) < pieceSize/4 {
		return s.Writer.Write(b)
	}
	if err := s.Flush(); err != nil {
		return 0, err
	}
	return s.to.Write(b)
}

// announce has the stream's reader started along with the next bytes of any, so that it can get ready meanwhile.
func (s *stream) announce() error {
	_, err := s.to.Write(nil)
	return err
}

// flush passes on all that has been written, and returns how much that is.
func (s *stream) flush() (uint64, error) {
	if err := s.Flush(); err != nil {
		return 0, err
	}
	s.to.mu.Lock()
	defer s.to.mu.Unlock()
	return s.to.sent, s.to.out.Flush()
}

func (s *sender) flushable(name string, write func(*stream) error) error {
	to, buffer := &pieces{sender: s, name: name}, pieceBuffers.Get().(*bufio.Writer)
	buffer.Reset(to)
	lent := &stream{buffer, to}
	defer func() {
		lent.Writer = endedBuffer // The caller may have kept the stream, and the buffer is about to be another's.
		pieceBuffers.Put(buffer)
	}()
	if err := write(lent); err != nil {
		return err
	}
	if err := buffer.Flush(); err != nil || to.begun {
		return err
	}
	_, err := to.Write(nil)
	return err
}

// flushAfter returns a job that runs another, and then passes on whatever the streams have written, so that the target can act on it.
func (s *sender) flushAfter(job func() error) func() error {
	return func() error {
		if err := job(); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.out.Flush()
	}
}

// close says that every stream is whole.
func (s *sender) close() error {
	if _, err := s.entry(endName, nil); err != nil {
		return err
	}
	if err := s.archive.Close(); err != nil {
		return err
	}
	return s.out.Flush()
}

// pieces makes an entry of each write.
type pieces struct {
	*sender
	name  string
	begun bool
	sent  uint64
}

func (p *pieces) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begun, p.sent = true, p.sent+uint64(len(b))
	if at := now(); time.Duration(at-p.told) > time.Millisecond {
		p.told = at
		if _, err := p.entry(clockName, at.append(nil)); err != nil {
			return 0, err
		}
	}
	return p.entry(p.name, b)
}

func (s *sender) entry(name string, b []byte) (int, error) {
	s.sum.add([]byte(name))
	s.sum.add(b)
	if err := s.archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(b)), Uname: s.sum.String()}); err != nil {
		return 0, err
	}
	return s.archive.Write(b)
}

// A sorter reads what a sender wrote.
type sorter struct {
	carriers map[string]func(io.Reader) error // by their streams' names
	images   map[string]Images                // by their prefixes

	source sourceClock
	begun  map[string]*handover // to the carriers that have begun
	jobs   errgroup.Group
}

// receive returns once every carrier that it started has.
func (r *sorter) receive(from io.Reader) error {
	r.begun = map[string]*handover{}
	err := r.sort(tar.NewReader(headroom.MemoryGauge().Reader(bufio.NewReader(from))))
	for _, h := range r.begun {
		h.close(err)
	}
	failure := r.jobs.Wait()
	return cmp.Or(err, failure)
}

func (r *sorter) sort(from *tar.Reader) error {
	buffer, archive := make([]byte, pieceSize), &checkedArchive{archive: from}
	for {
		header, err := archive.next()
		switch {
		case errors.Is(err, io.EOF):
			return errors.New("the state was cut short")
		case err != nil:
			return fmt.Errorf("read the state: %w", err)
		case header.Typeflag != tar.TypeReg:
			return fmt.Errorf("the state holds %.100q, which is no stream", header.Name)
		case header.Name == endName:
			if _, err := archive.next(); !errors.Is(err, io.EOF) { // so that another can follow
				return cmp.Or(err, errors.New("the state goes on after its end"))
			}
			return nil
		case header.Name == clockName:
			var theirs instant
			if err = binary.Read(archive, binary.BigEndian, &theirs); err == nil {
				r.source.hear(theirs, now())
			}
		case r.carriers[header.Name] != nil:
			err = r.wayTo(header.Name).lend(archive, header.Size)
		default:
			err = r.save(header.Name, archive, buffer)
		}
		if err != nil {
			return err
		}
	}
}

// wayTo returns the way to a carrier, which it starts if need be.
func (r *sorter) wayTo(name string) *handover {
	if r.begun[name] == nil {
		h := newHandover()
		r.begun[name] = h
		r.jobs.Go(func() error { return h.serve(r.carriers[name]) })
	}
	return r.begun[name]
}

// save adds a piece to an image.
func (r *sorter) save(name string, piece io.Reader, buffer []byte) error {
	prefix, file := path.Split(name)
	images, known := r.images[prefix]
	if !known {
		return fmt.Errorf("the source sent %.100q, which this machine has no place for", name)
	}
	f, err := os.OpenFile(images.path(file), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, piece, buffer)
	if err := errors.Join(err, f.Close()); err != nil {
		return fmt.Errorf("save %s: %w", file, err)
	}
	return nil
}
