package rpc

import (
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
)

var (
	everyone   = cluster.Roles()
	readers    = []cluster.Role{cluster.Admin, cluster.Scheduler, cluster.Reader}
	schedulers = []cluster.Role{cluster.Admin, cluster.Scheduler}
	// owners includes hosts, which the store holds to their own; see HostCaller.
	owners  = []cluster.Role{cluster.Admin, cluster.Scheduler, cluster.Host}
	admins  = []cluster.Role{cluster.Admin}
	servers = []cluster.Role{cluster.Replica, cluster.Router}
)

// healthPath starts the paths of gRPC's standard health service.
const healthPath = "/grpc.health.v1.Health/"

var access = map[string][]cluster.Role{
	healthPath + "Check":                         everyone,
	healthPath + "Watch":                         everyone,
	perchv1.StoreServiceGetLeaderProcedure:       append(cluster.Roles(), cluster.Joiner),
	perchv1.StoreServiceStatusProcedure:          everyone,
	perchv1.StoreServiceListHostsProcedure:       {cluster.Admin, cluster.Scheduler, cluster.Reader, cluster.Host},
	perchv1.StoreServiceGetTaskProcedure:         {cluster.Admin, cluster.Scheduler, cluster.Reader, cluster.Host},
	perchv1.StoreServiceListOwnedTasksProcedure:  {cluster.Host},
	perchv1.StoreServiceListTasksProcedure:       readers,
	perchv1.StoreServiceTaskHistoryProcedure:     readers,
	perchv1.TraceServiceTraceProcedure:           readers,
	perchv1.StoreServiceWatchProcedure:           readers,
	perchv1.StoreServiceCordonProcedure:          schedulers,
	perchv1.StoreServiceUncordonProcedure:        schedulers,
	perchv1.StoreServiceSwitchOffProcedure:       owners,
	perchv1.StoreServiceRetireHostsProcedure:     schedulers,
	perchv1.StoreServiceCreateTasksProcedure:     owners,
	perchv1.StoreServiceDeleteTasksProcedure:     owners,
	perchv1.StoreServiceBatchProcedure:           owners,
	perchv1.StoreServiceRestartTaskProcedure:     owners,
	perchv1.StoreServiceNameTaskProcedure:        schedulers,
	perchv1.StoreServiceSetSpreadGroupProcedure:  schedulers,
	perchv1.StoreServiceSetHostBudgetProcedure:   schedulers,
	perchv1.StoreServiceMoveProcedure:            schedulers,
	perchv1.StoreServiceDrainProcedure:           schedulers,
	perchv1.StoreServiceRestartTasksProcedure:    schedulers,
	perchv1.StoreServiceCancelMoveProcedure:      schedulers,
	perchv1.StoreServiceStartDrainProcedure:      schedulers,
	perchv1.StoreServiceCheckDrainProcedure:      schedulers,
	perchv1.StoreServiceUpdateDrainProcedure:     schedulers,
	perchv1.StoreServiceCancelDrainProcedure:     schedulers,
	perchv1.StoreServiceBeginTermProcedure:       schedulers,
	perchv1.StoreServiceSetPlacementProcedure:    schedulers,
	perchv1.StoreServiceWatchDrainProcedure:      readers,
	perchv1.StoreServiceGetDrainProcedure:        readers,
	perchv1.StoreServiceListDrainsProcedure:      readers,
	perchv1.StoreServiceGetSchedulerProcedure:    readers,
	perchv1.StoreServiceRegisterHostProcedure:    {cluster.Admin, cluster.Host},
	perchv1.StoreServiceRegisterRouterProcedure:  {cluster.Admin, cluster.Router},
	perchv1.StoreServiceRemoveRouterProcedure:    admins,
	perchv1.StoreServiceFinishUpgradeProcedure:   admins,
	perchv1.StoreServiceChangeReplicasProcedure:  admins,
	perchv1.StoreServiceBackupProcedure:          admins,
	perchv1.StoreServiceFollowBackupProcedure:    {cluster.Admin, cluster.Router},
	perchv1.StoreServiceReopenProcedure:          schedulers,
	perchv1.StoreServiceReconcileProcedure:       admins,
	perchv1.StoreServiceCreateJoinTokenProcedure: admins,
	perchv1.StoreServiceJoinProcedure:            {cluster.Joiner, cluster.Host},
	perchv1.StoreServiceRevokeHostProcedure:      admins,
	perchv1.StoreServiceGetKeyRotationProcedure:  readers,
	perchv1.StoreServiceFetchKeysProcedure:       {cluster.Admin, cluster.Host, cluster.Router, cluster.Replica},
	perchv1.StoreServiceShowCertificateProcedure: {cluster.Host},
	perchv1.StoreServiceSetPeeringProcedure:      admins,
	perchv1.StoreServiceGetTrafficProcedure:      readers,
	perchv1.StoreServiceListPeeringsProcedure:    readers,
	perchv1.StoreServiceVouchProcedure:           admins,
}

// rolesFor returns the roles that may call a path. What is not part of the
// public API, such as the feed, is for replicas and routers alone.
func rolesFor(path string) []cluster.Role {
	if roles, ok := access[path]; ok {
		return roles
	}
	return servers
}

// betweenReplicas starts the paths that have no protobuf service.
const betweenReplicas = "/perch.replica"

// Only narrows the roles that may call a handler.
func Only(handler http.Handler, roles ...cluster.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if allow(w, r, roles) {
			handler.ServeHTTP(w, r)
		}
	})
}

// allow reports whether the peer has one of the roles, and answers it if not.
func allow(w http.ResponseWriter, r *http.Request, roles []cluster.Role) bool {
	role := cluster.PeerRole(r.TLS)
	if slices.Contains(roles, role) {
		return true
	}
	code := connect.CodePermissionDenied
	if requestType(r.URL.Path) == nil && !strings.HasPrefix(r.URL.Path, betweenReplicas) { // as gRPC clients expect when they probe for an optional service
		code = connect.CodeUnimplemented
	}
	err := fmt.Errorf("the role %q may call no procedure named %.200q", role, r.URL.Path)
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, err))
	return false
}

type callerKey struct{}

type caller struct {
	role     cluster.Role
	from     netip.Addr
	tls      *tls.ConnectionState
	keyProof string
}

// keyProofHeader carries [cluster.Cluster.KeyProof].
const keyProofHeader = "Perch-Key-Proof"

// scoped notes who makes a request. Callers share their role's certificate, so the address is what tells them apart.
func scoped(r *http.Request) *http.Request {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // failing that, it is at no host's address
	return r.WithContext(context.WithValue(r.Context(), callerKey{}, caller{cluster.PeerRole(r.TLS), from.Addr().Unmap(), r.TLS, r.Header.Get(keyProofHeader)}))
}

// HostCaller reports whether a call was made in the role of a host, and from which IP address.
func HostCaller(ctx context.Context) (from netip.Addr, isHost bool) {
	c, _ := ctx.Value(callerKey{}).(caller)
	return c.from, c.role == cluster.Host
}

// MemberCaller returns the machine that made a call with a certificate of its own, and that certificate's key.
func MemberCaller(ctx context.Context) (cluster.Member, crypto.PublicKey) {
	c, _ := ctx.Value(callerKey{}).(caller)
	if m := cluster.PeerMember(c.tls); m.Name != "" {
		return m, c.tls.VerifiedChains[0][0].PublicKey
	}
	return cluster.Member{}, nil
}

// Caller names the role and IP address from which a call was made, for people.
func Caller(ctx context.Context) string {
	c, ok := ctx.Value(callerKey{}).(caller)
	if !ok {
		return ""
	}
	return string(c.role) + "@" + c.from.String()
}

// CallerMaySucceed is [cluster.Issuer.MaySucceed] for the caller.
func CallerMaySucceed(ctx context.Context, issuer cluster.Issuer) bool {
	c, _ := ctx.Value(callerKey{}).(caller)
	return issuer.MaySucceed(c.tls, c.keyProof)
}
