//go:build amd64

package standby

import "golang.org/x/sys/unix"

// limitKind carries the limits on resources. It sets them only in the freeze, since a hard one cannot be raised again.
type limitKind struct{}

func (limitKind) send(s *Source) error {
	if !s.frozen {
		return nil
	}
	return s.put(s.process.Limits)
}

func (limitKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	var limits [16][2]uint64
	if err := t.get(&limits); err != nil {
		return err
	}
	for resource := range limits {
		t.stub.add(unix.SYS_SETRLIMIT, uint64(resource), t.stub.place(bytesOf(&limits[resource])))
	}
	return t.stub.run(t.pid)
}
