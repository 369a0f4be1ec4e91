package machine

import (
	"context"
	"errors"
)

// A Guest plays a worker's part in a kind of run that has operations of its own, as one of containers has.
type Guest interface {
	// Serve does one of a fixed set of operations, and returns its encoded result. Calls may overlap.
	Serve(Request) ([]byte, error)
	// Close returns once nothing of the run is left. It may be called again.
	Close() error
}

// A Request names one of a Guest's operations, and has its encoded argument.
type Request struct {
	Operation string
	Argument  []byte
}

// AskGuest passes a request on.
func (m *Machine) AskGuest(r Request, result *[]byte) (err error) {
	if m.guest == nil {
		return errors.New("this machine runs no containers")
	}
	*result, err = m.guest.Serve(r)
	return err
}

// CloseGuest ends the guest's run. So does the end of the connection, but that reports no failure.
func (m *Machine) CloseGuest(_ None, _ *None) error {
	if m.guest == nil {
		return nil
	}
	return m.guest.Close()
}

// AskGuest calls [Guest.Serve] on the worker.
func (c *Client) AskGuest(ctx context.Context, r Request) ([]byte, error) {
	var result []byte
	if err := c.Call(ctx, "AskGuest", r, &result); err != nil {
		return nil, err
	}
	return result, nil
}

// CloseGuest calls [Guest.Close] on the worker.
func (c *Client) CloseGuest(ctx context.Context) error { return c.Call(ctx, "CloseGuest", None{}, nil) }

// Watch returns when the machine is lost, or one of its nodes fails by itself.
func (c *Client) Watch(ctx context.Context) error { return c.Call(ctx, "Watch", None{}, nil) }
