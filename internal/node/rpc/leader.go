package rpc

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// NotLeader is the error of a replica that does not lead and has proposed
// nothing for the call. A leader of 0 means that it knows of none.
func NotLeader(leader addr.Locator, term uint64) error {
	hint, cause := &perchv1.NotLeader{Term: term}, errors.New("this replica knows of no leader")
	if leader != 0 {
		hint.Leader, cause = leader.String(), fmt.Errorf("this replica does not lead; call %v", leader)
	}
	return withHint(connect.NewError(connect.CodeUnavailable, cause), hint)
}

func withHint(err *connect.Error, hint *perchv1.NotLeader) error {
	if detail, detailErr := connect.NewErrorDetail(hint); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

// AsNotLeader returns the detail of an error made by NotLeader, or nil.
func AsNotLeader(err error) *perchv1.NotLeader {
	connectErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range connectErr.Details() {
		value, _ := detail.Value()
		if hint, ok := value.(*perchv1.NotLeader); ok {
			return hint
		}
	}
	return nil
}
