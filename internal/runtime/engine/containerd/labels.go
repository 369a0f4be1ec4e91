package containerd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/errdefs"

	"perch.example/perch/internal/runtime/transit"
)

// ErrSilent says that containerd is down, or has not answered in time.
var ErrSilent = errors.New("containerd does not answer")

// OwnersLabels returns the labels of a note's containers, without the changes that a move makes to them.
func OwnersLabels(ctx context.Context, n *transit.Note) (string, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", strings.TrimPrefix(address(), "unix://")) // The client would wait for a daemon to start.
	if err != nil {
		return "", errors.Join(ErrSilent, err)
	}
	_ = conn.Close()
	all := map[string]map[string]string{}
	err = connect(n, func(c *client.Client) error {
		for _, noted := range n.Containers {
			labels, err := labelsOf(ctx, c, n, noted.ID)
			if err != nil {
				return err
			}
			holdPolicy(labels)
			for _, own := range []string{transit.Label, inputLabel, outputLabel, inputEndedLabel} {
				delete(labels, own)
			}
			all[noted.ID] = labels
		}
		return nil
	})
	if err != nil && (ctx.Err() != nil || errdefs.IsDeadlineExceeded(err) || errdefs.IsUnavailable(err)) {
		return "", errors.Join(ErrSilent, err)
	}
	return fmt.Sprintf("%q", all), err
}

// labelsOf falls back on a cold move's shelter, since a client may have deleted the record at the container's exit.
func labelsOf(ctx context.Context, c *client.Client, n *transit.Note, id string) (map[string]string, error) {
	info, err := c.ContainerService().Get(ctx, id)
	if !errdefs.IsNotFound(err) {
		return info.Labels, err
	}
	s, unread := loadShelter(n)
	if kept, has := s[id]; has {
		return kept.info().Labels, nil
	}
	return nil, errors.Join(err, unread)
}
