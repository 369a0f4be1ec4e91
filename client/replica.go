package client

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

// A replica is the connection to one replica.
//
// One of an earlier release would skip the binary fields that it does not know, so a write could lose its guards. A
// call therefore demands this release, and if that is refused, goes again as JSON, in which an unknown field is an error.
type replica struct {
	perchv1.StoreServiceClient
	locator addr.Locator
	conn    *rpc.Client
	json    *replica
}

func newReplica(l listening) *replica {
	binary := perchv1.NewStoreServiceClient(demanding{l}, l.URL(), rpc.ClientOptions(), connect.WithCodec(codec{}))
	json := perchv1.NewStoreServiceClient(l, l.URL(), rpc.ClientOptions(), connect.WithProtoJSON())
	return &replica{&coalescer{StoreServiceClient: binary}, l.at, l.Client, &replica{json, l.at, l.Client, nil}}
}

// earlier reports whether this is the form for a replica of an earlier release.
func (r *replica) earlier() bool { return r.json == nil }

// send makes an attempt in the form that the replica's release takes.
func (r *replica) send(ctx context.Context, send attempt) error {
	err := send(ctx, r)
	if !rpc.IsMismatch(err) {
		return err
	}
	err = send(ctx, r.json)
	if refusal := rejected(err); refusal != nil && refusal.Reason == Invalid {
		refusal.Detail += "; the store runs an earlier release than this program, so it may need upgrading first"
		return refusal
	}
	return err
}

type demanding struct{ connect.HTTPClient }

func (d demanding) Do(req *http.Request) (*http.Response, error) {
	if req.URL.Path != perchv1.StoreServiceGetLeaderProcedure { // which is polled, and harmless to misread
		rpc.DemandRelease(req.Header)
	}
	return d.HTTPClient.Do(req)
}
