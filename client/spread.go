package client

import (
	"context"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A SpreadRequest puts tasks in a spread group, all or none. Wherever the store then chooses a host for one, it keeps it
// apart from the group's others. The request itself moves nothing.
type SpreadRequest struct {
	RequestID   string // see MoveRequest
	IDs         []addr.ID
	Names       []string
	SpreadGroup string // empty takes them out of theirs
}

// SetSpreadGroup sets the group of up to 1,024 tasks. Each tenant has its own groups.
func (c *Client) SetSpreadGroup(ctx context.Context, r SpreadRequest) error {
	request := &perchv1.SetSpreadGroupRequest{Addresses: append(each(r.IDs, addr.ID.String), r.Names...), SpreadGroup: r.SpreadGroup}
	_, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.SetSpreadGroup, request)
	return err
}
