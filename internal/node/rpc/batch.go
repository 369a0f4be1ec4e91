package rpc

import (
	"errors"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
)

// The limits on one call of Batch.
const (
	MaxBatchWrites = 1024
	MaxBatchBytes  = 256 << 10
)

// ToBatchError packs the error of one write in a batch.
func ToBatchError(err error) *perchv1.BatchError {
	packed := &perchv1.BatchError{Code: uint32(connect.CodeOf(err)), Message: err.Error(), NotLeader: AsNotLeader(err)}
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		packed.Message = coded.Message()
	}
	return packed
}

// FromBatchError returns the error that the write would have got by itself.
func FromBatchError(packed *perchv1.BatchError) error {
	err := connect.NewWireError(connect.Code(packed.Code), errors.New(packed.Message))
	if packed.NotLeader != nil {
		return withDetail(err, packed.NotLeader)
	}
	return err
}
