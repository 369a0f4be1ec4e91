package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
)

// A class is the roles that draw on one share of a server. No class can use up another's.
type class int

const (
	writerClass class = iota // admins, schedulers, replicas and routers
	hostClass
	readerClass
	classes
)

func classOf(role cluster.Role) class {
	switch role {
	case cluster.Host, cluster.Joiner:
		return hostClass
	case cluster.Reader:
		return readerClass
	default:
		return writerClass
	}
}

// An allowance is what one class may make a server hold.
type allowance struct {
	connections  int64
	calls        int64
	watches      int64 // among the calls
	request      int64 // bytes of one
	requestBytes int64 // of all open calls together, past smallRequest each
	memory       int64 // that open calls are reckoned to need, but for those under smallCall
}

var defaultAllowances = [classes]allowance{
	writerClass: {connections: 65_536, calls: 65_536, watches: 2048, request: MaxRequestBytes, requestBytes: 128 << 20, memory: 512 << 20},
	hostClass:   {connections: 57_344, calls: 65_536, watches: 2048, request: 1 << 20, requestBytes: 16 << 20, memory: 128 << 20},
	readerClass: {connections: 4096, calls: 8192, watches: 2048, request: 1 << 20, requestBytes: 32 << 20, memory: 256 << 20},
}

// What a call is reckoned to need.
const (
	requestCopies = 4   // as read, in connect's buffer, decoded, and as a command
	entryMemory   = 256 // for one entry of a list, decoded and converted
	pageMemory    = 8 << 20
	// smallCall is free, so that large calls cannot shut out moves. It is about what any open call costs.
	smallCall = 32 << 10
	// memoryWait lets a burst of large calls take turns.
	memoryWait = 2 * time.Second
)

func callMemory(path string, size, entries int) int64 {
	memory := int64(requestCopies*size + entryMemory*entries)
	if path == perchv1.StoreServiceListTasksProcedure || path == perchv1.StoreServiceListHostsProcedure {
		memory += pageMemory
	}
	return memory
}

// A share counts what one class holds.
type share struct {
	allowance
	connected, open, watching, held atomic.Int64
	room                            *semaphore.Weighted
}

func newShare(a allowance) *share { return &share{allowance: a, room: semaphore.NewWeighted(a.memory)} }

// reserve waits for the memory of a call, and reports whether it got it.
func (s *share) reserve(ctx context.Context, memory int64) (release func(), ok bool) {
	if memory <= smallCall {
		return func() {}, true
	}
	ctx, cancel := context.WithTimeout(ctx, memoryWait)
	defer cancel()
	if s.room.Acquire(ctx, memory) != nil {
		return nil, false
	}
	return func() { s.room.Release(memory) }, true
}
