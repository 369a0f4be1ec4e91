package store

import (
	"encoding/json"
	"mime"
	"net/http"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
)

// plainWays says what a caller with plain JSON can use in place of each method that streams.
var plainWays = map[string]string{
	perchv1.StoreServiceDrainProcedure:        "call StartDrain with the same request, and poll GetDrain",
	perchv1.StoreServiceWatchDrainProcedure:   "poll GetDrain",
	perchv1.StoreServiceWatchProcedure:        "poll ListTasks and ListHosts",
	perchv1.StoreServiceBatchProcedure:        "send each write by itself",
	perchv1.StoreServiceFollowBackupProcedure: "run `perch backup follow`",
	perchv1.StoreServiceBackupProcedure:       "run `perch backup save`",
}

// refusePlainStream explains a refusal that would otherwise have no body.
func refusePlainStream(w http.ResponseWriter, r *http.Request) (refused bool) {
	way, streams := plainWays[r.URL.Path]
	if !streams {
		return false
	}
	if media, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); media != "application/json" {
		return false
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusUnsupportedMediaType)
	_ = json.NewEncoder(w).Encode(map[string]string{ // the caller may have gone
		"code":    connect.CodeInvalidArgument.String(),
		"message": "this method streams, so it needs a gRPC or Connect client; with plain JSON, " + way,
	})
	return true
}
