package rpc

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// ReplicasHeader lists the store's members, with commas between, in each answer of a replica that serves.
	ReplicasHeader = "Perch-Replicas"
	// WireHeader is what the server must speak, or else refuse the call unread. A node names its datagram format, since
	// its datagrams would be dropped in silence. Any caller may name a release instead; see DemandRelease.
	WireHeader = "Perch-Wire"
	// releaseHeader is the release of a node that calls.
	releaseHeader = "Perch-Release"

	// mismatch starts the refusals that nodes of every release take as final, and log.
	mismatch = "wire format mismatch"
)

var wireVersion, ownRelease = strconv.Itoa(wire.Version), version.Latest.String()

func sendsDatagrams(role cluster.Role) bool {
	return role == cluster.Host || role == cluster.Router || role == cluster.Replica
}

func introduce(h http.Header) {
	if h.Get(WireHeader) == "" {
		h.Set(WireHeader, wireVersion)
	}
	h.Set(releaseHeader, ownRelease)
}

// DemandRelease has a server of an earlier release than this build refuse a call unread, with a mismatch.
func DemandRelease(h http.Header) { h.Set(WireHeader, ownRelease) }

// joins reports whether a call is one by which a node takes its part in the cluster. Its other calls outlive its
// release, so that a `perch run` which began under the last can still delete its task.
func joins(path string) bool {
	_, public := access[path]
	return !public || path == perchv1.StoreServiceRegisterHostProcedure || path == perchv1.StoreServiceRegisterRouterProcedure
}

// incompatibility returns why a server cannot take a call, or nil.
func incompatibility(r *http.Request, clusterVersion func() version.Number) error {
	demand := r.Header.Get(WireHeader)
	if demand == "" {
		return nil
	}
	if release, named := version.Parse(demand); demand != wireVersion && (!named || release > version.Latest) {
		return fmt.Errorf("%s: the caller speaks version %.8q, and this node is of release %v; run releases that share a version", mismatch, demand, version.Latest)
	}
	if clusterVersion == nil || !joins(r.URL.Path) || !sendsDatagrams(cluster.PeerRole(r.TLS)) {
		return nil
	}
	release, _ := version.Parse(r.Header.Get(releaseHeader))
	if release, needed := version.Reported(release), clusterVersion(); release < needed {
		return fmt.Errorf("%s: the cluster version is %v, so a node of release %v cannot join; upgrade it", mismatch, needed, release)
	}
	return nil
}

// compatible reports whether the server can take a call, and answers it if not.
func (s *Server) compatible(w http.ResponseWriter, r *http.Request) bool {
	err := incompatibility(r, s.clusterVersion)
	if err != nil {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeFailedPrecondition, err))
	}
	return err == nil
}

// IsMismatch reports whether a server refused a call because of its own release, or this node's.
func IsMismatch(err error) bool {
	e, ok := errors.AsType[*connect.Error](err)
	return ok && e.Code() == connect.CodeFailedPrecondition && strings.HasPrefix(e.Message(), mismatch)
}
