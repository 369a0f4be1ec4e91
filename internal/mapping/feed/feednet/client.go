package feednet

import (
	"context"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// MaxSnapshotBytes is the largest snapshot accepted: about 150 million tasks.
const MaxSnapshotBytes = 1<<31 - 1

// A Client reads one server's feed.
type Client struct {
	rpc perchv1.FeedServiceClient
}

// NewClient returns a client of the server at baseURL.
func NewClient(httpClient connect.HTTPClient, baseURL string) *Client {
	return &Client{rpc: perchv1.NewFeedServiceClient(httpClient, baseURL, connect.WithReadMaxBytes(maxMessageBytes))}
}

// Follow passes each batch after the given revision, heartbeats included, to
// handle, which must not keep the changes. It always ends in an error: ctx's,
// handle's, feed.ErrBehind or the connection's. The caller watches for silence.
func (c *Client) Follow(ctx context.Context, after addr.Revision, handle func(feed.Batch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.rpc.Follow(ctx, connect.NewRequest(&perchv1.FollowRequest{After: uint64(after)}))
	if err != nil {
		return fmt.Errorf("feednet: follow: %w", err)
	}
	defer abandon(cancel, stream)
	var batch feed.Batch
	for stream.Receive() {
		message := stream.Msg()
		batch.Store, batch.Head, batch.CatchingUp = wire.StoreID(message.GetStore()), addr.Revision(message.GetHead()), message.GetCatchingUp()
		if batch.Changes, err = feed.DecodeChanges(batch.Changes[:0], message.GetChanges()); err != nil {
			return err
		}
		if err := handle(batch); err != nil {
			return err
		}
	}
	switch err = stream.Err(); {
	case err == nil:
		err = io.ErrUnexpectedEOF
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		err = feed.ErrBehind
	}
	return fmt.Errorf("feednet: follow: %w", err)
}

// Snapshot fetches the server's whole state. It calls progress as each part
// arrives and while it unpacks them, so that the caller can watch for silence.
func (c *Client) Snapshot(ctx context.Context, progress func()) (*feed.State, error) {
	snapshot, err := c.download(ctx, progress)
	if err != nil {
		return nil, fmt.Errorf("feednet: snapshot: %w", err)
	}
	var state *feed.State
	during(func() { state, err = feed.DecodeSnapshot(snapshot) }, progress)
	return state, err
}

func (c *Client) download(ctx context.Context, progress func()) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.rpc.Snapshot(ctx, connect.NewRequest(&perchv1.SnapshotRequest{}))
	if err != nil {
		return nil, err
	}
	defer abandon(cancel, stream)
	var snapshot []byte
	for stream.Receive() {
		progress()
		size, part := stream.Msg().GetSize(), stream.Msg().GetPart()
		if size > MaxSnapshotBytes || len(part) > MaxSnapshotBytes-len(snapshot) {
			return nil, fmt.Errorf("it is over the limit of %d bytes", MaxSnapshotBytes)
		}
		if snapshot == nil {
			snapshot = make([]byte, 0, size)
		}
		snapshot = append(snapshot, part...)
	}
	return snapshot, stream.Err()
}

// abandon cancels before it closes, so that closing never waits on a silent server.
func abandon(cancel context.CancelFunc, stream io.Closer) {
	cancel()
	_ = stream.Close() // Only ever reports the cancellation.
}

// during calls beat at once and then every Heartbeat until work is done, so that
// unpacking a table of any size does not look like a hang.
func during(work, beat func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		beat()
		select {
		case <-done:
			return
		case <-time.After(Heartbeat):
		}
	}
}
