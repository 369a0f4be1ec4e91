package wal

import (
	"bytes"
	"strings"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/vfs"
)

// Observe wraps a data directory, and reports entries as they become durable. It
// goes by the bytes that are written and synced, and not by the replica's word.
func Observe(dir vfs.FS, synced func([]*pb.Entry)) vfs.FS {
	return &observer{FS: dir, synced: synced, adopted: map[string][]*pb.Entry{}}
}

type observer struct {
	vfs.FS
	synced func([]*pb.Entry)

	mu      sync.Mutex
	adopted map[string][]*pb.Entry // by snapshot file
	newLog  *observedFile
	renamed []*pb.Entry // durable with the next sync of the directory
}

type observedFile struct {
	vfs.File
	dir     *observer
	name    string
	written []byte // not yet parsed
	parsed  bool   // of a snapshot, whose header is all that matters
}

func (o *observer) Create(name string) (vfs.File, error) {
	f, err := o.FS.Create(name)
	if err != nil || name != newLogFile && !strings.HasPrefix(name, snapshotPrefix) {
		return f, err
	}
	observed := &observedFile{File: f, dir: o, name: name}
	if name == newLogFile {
		o.newLog = observed
	}
	return observed, nil
}

func (o *observer) Rename(from, to string) error {
	err := o.FS.Rename(from, to)
	if err != nil || from != newLogFile {
		return err
	}
	log, err := parseLog(o.newLog.written)
	o.newLog.name, o.newLog.written = to, nil
	o.mu.Lock()
	defer o.mu.Unlock()
	o.renamed = append(o.adopted[log.Snapshot.String()], log.Entries...)
	delete(o.adopted, log.Snapshot.String())
	return err
}

func (o *observer) Remove(name string) error {
	o.mu.Lock()
	delete(o.adopted, name)
	o.mu.Unlock()
	return o.FS.Remove(name)
}

func (o *observer) Sync() error {
	// Held throughout, so that no other sync can return before the entries are reported.
	o.mu.Lock()
	defer o.mu.Unlock()
	err := o.FS.Sync()
	if err == nil && len(o.renamed) > 0 {
		o.synced(o.renamed)
		o.renamed = nil
	}
	return err
}

func (f *observedFile) WriteAt(p []byte, offset int64) (int, error) {
	if !f.parsed {
		f.written = append(f.written, p...)
	}
	if !f.parsed && strings.HasPrefix(f.name, snapshotPrefix) {
		if s, err := parseSnapshotHeader(bytes.Clone(f.written)); err == nil {
			f.written, f.parsed = nil, true
			f.dir.mu.Lock()
			f.dir.adopted[f.name] = s.Adopted
			f.dir.mu.Unlock()
		}
	}
	return f.File.WriteAt(p, offset)
}

func (f *observedFile) Sync() error {
	if err := f.File.Sync(); err != nil || f.name != logFile {
		return err
	}
	payload, _, _ := cutFrame(f.written)
	f.written = nil
	if w, err := parseBatch(payload); err == nil && len(w.entries) > 0 {
		f.dir.synced(w.entries)
	}
	return nil
}
