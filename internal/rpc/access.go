package rpc

import (
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
)

var (
	everyone   = cluster.Roles()
	readers    = []cluster.Role{cluster.Admin, cluster.Scheduler, cluster.Reader}
	schedulers = []cluster.Role{cluster.Admin, cluster.Scheduler}
	admins     = []cluster.Role{cluster.Admin}
	servers    = []cluster.Role{cluster.Replica, cluster.Router}
)

var access = map[string][]cluster.Role{
	perchv1.StoreServiceGetLeaderProcedure:      everyone,
	perchv1.StoreServiceStatusProcedure:         everyone,
	perchv1.StoreServiceListHostsProcedure:      readers,
	perchv1.StoreServiceGetTaskProcedure:        readers,
	perchv1.StoreServiceListTasksProcedure:      readers,
	perchv1.StoreServiceTaskHistoryProcedure:    readers,
	perchv1.TraceServiceTraceProcedure:          readers,
	perchv1.StoreServiceWatchProcedure:          readers,
	perchv1.StoreServiceCordonProcedure:         schedulers,
	perchv1.StoreServiceUncordonProcedure:       schedulers,
	perchv1.StoreServiceSwitchOffProcedure:      schedulers,
	perchv1.StoreServiceRetireHostsProcedure:    schedulers,
	perchv1.StoreServiceCreateTasksProcedure:    schedulers,
	perchv1.StoreServiceDeleteTasksProcedure:    schedulers,
	perchv1.StoreServiceBatchProcedure:          schedulers,
	perchv1.StoreServiceRestartTaskProcedure:    schedulers,
	perchv1.StoreServiceMoveProcedure:           schedulers,
	perchv1.StoreServiceDrainProcedure:          schedulers,
	perchv1.StoreServiceRegisterHostProcedure:   {cluster.Admin, cluster.Host},
	perchv1.StoreServiceRegisterRouterProcedure: {cluster.Admin, cluster.Router},
	perchv1.StoreServiceRemoveRouterProcedure:   admins,
	perchv1.StoreServiceChangeReplicasProcedure: admins,
	perchv1.StoreServiceBackupProcedure:         admins,
	perchv1.StoreServiceReconcileProcedure:      admins,
	perchv1.StoreServiceVouchProcedure:          admins,
}

// rolesFor returns the roles that may call a path. What is not part of the
// public API, such as the feed, is for replicas and routers alone.
func rolesFor(path string) []cluster.Role {
	if roles, ok := access[path]; ok {
		return roles
	}
	return servers
}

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
	err := fmt.Errorf("the role %q may call no procedure named %s", role, r.URL.Path)
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodePermissionDenied, err))
	return false
}
