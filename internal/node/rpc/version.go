package rpc

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"perch.example/perch/cluster"
	"perch.example/perch/internal/wire"
)

const (
	// ReplicasHeader lists the store's members, with commas between, in each answer of a replica that serves.
	ReplicasHeader = "Perch-Replicas"
	// WireHeader is the datagram format of a node that calls. Its datagrams would
	// be dropped unread, so this is where it can be told why.
	WireHeader = "Perch-Wire"

	mismatch = "wire format mismatch"
)

var wireVersion = strconv.Itoa(wire.Version)

func sendsDatagrams(role cluster.Role) bool {
	return role == cluster.Host || role == cluster.Router || role == cluster.Replica
}

// sameWire reports whether the peer's datagrams can be read, and answers it if not.
func sameWire(w http.ResponseWriter, r *http.Request) bool {
	theirs := r.Header.Get(WireHeader)
	if theirs == "" || theirs == wireVersion {
		return true
	}
	err := fmt.Errorf("%s: the caller speaks version %.8q and this node version %q; run releases that share a version", mismatch, theirs, wireVersion)
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeFailedPrecondition, err))
	return false
}

// IsMismatch reports whether a server refused this node's wire format.
func IsMismatch(err error) bool {
	e, ok := errors.AsType[*connect.Error](err)
	return ok && e.Code() == connect.CodeFailedPrecondition && strings.HasPrefix(e.Message(), mismatch)
}
