package store

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"perch.example/perch/api/perchv1"
)

// healthService is gRPC's standard one. The server as a whole serves once the replica has caught up, and the store's
// service only on the leader, so a client that balances by health finds that by itself.
type healthService struct{ *Store }

func (s healthService) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	v := s.view.Load()
	serving, known := map[string]bool{"": v.Serving, perchv1.StoreServiceName: v.Leading}[request.Service]
	switch {
	case !known:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no service %.100q", request.Service))
	case serving:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
}

func (s healthService) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
	watching, stop := context.WithCancel(context.Background())
	go func() {
		for {
			v := s.view.Load()
			onChange()
			select {
			case <-v.changed:
			case <-watching.Done():
				return
			}
		}
	}()
	return stop, nil
}
