package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

// dateLife is how long one reading of the store's clock dates new requests. It comes off the time for which they
// can be repeated. A reading that is older than it looks, as after a suspension, only makes the store say so.
const dateLife = 20 * time.Second

// A date is the text that the leader gave for the end of request ids.
type date struct {
	text string
	read time.Time
}

// NewRequestID returns a request id that carries the store's date. Keep it before the call that uses it, and that
// call is safe to repeat after a crash or pause of any length: it takes effect once, or ends as [Forgotten].
// Use it within ten minutes.
func (c *Client) NewRequestID(ctx context.Context) (id string, err error) {
	return c.DateRequestID(ctx, NewRequestID())
}

// DateRequestID is [Client.NewRequestID] for an id of the caller's own, which must never have been sent. The store shows
// it without the date.
func (c *Client) DateRequestID(ctx context.Context, own string) (id string, err error) {
	err = c.newRead().run(ctx, func(ctx context.Context, r *replica) error {
		text, err := c.readDate(ctx, r)
		id = own + text
		return err
	})
	return id, err
}

func (c *Client) readDate(ctx context.Context, leader *replica) (string, error) {
	asked := time.Now()
	answer, err := getLeader.call(ctx, leader, &perchv1.GetLeaderRequest{Date: true})
	if err != nil {
		return "", err
	}
	c.date.Store(&date{answer.RequestDate, asked})
	return answer.RequestDate, nil
}

// date completes the id of a write that is about to be sent for the first time.
func (k *call) date(ctx context.Context, v *view) (err error) {
	if !k.undated || k.harmless {
		return nil
	}
	var text string
	if d := k.client.date.Load(); d != nil && time.Since(d.read) < dateLife {
		text = d.text
	} else if text, err = k.client.readDate(ctx, v.leader); err != nil {
		return err
	}
	if k.repeated {
		text = rpc.Belated(text)
	}
	// After a restore the store refuses a caller's id under any date, so that is dated again only once.
	k.requestID, k.undated, k.ownDate = k.requestID+text, false, !k.repeated || !k.ownDate
	return nil
}

// redate reports whether a call that the store found too old may try again under a new date. It may if no attempt
// under the old one can have taken effect. A harmless write takes a new id instead, unless it has the caller's.
func (k *call) redate() bool {
	k.client.date.Store(nil)
	if k.harmless && !k.repeated {
		k.requestID = NewRequestID()
		return true
	}
	if k.inDoubt || !k.ownDate {
		return false
	}
	k.requestID, _, _ = rpc.CutDate(k.requestID)
	k.undated = true
	return true
}

// sign puts the call's id, as it now stands, and its term into a write's request, and fits that to the replica's release.
func (k *call) sign(request proto.Message, to *replica) {
	m := request.ProtoReflect()
	if field := m.Descriptor().Fields().ByName("request_id"); field != nil {
		m.Set(field, protoreflect.ValueOfString(k.requestID))
	}
	if field := m.Descriptor().Fields().ByName("term"); field != nil {
		m.Set(field, protoreflect.ValueOfUint64(k.term))
	}
	if to.earlier() {
		for _, name := range k.optional {
			m.Clear(m.Descriptor().Fields().ByName(name))
		}
	}
}
