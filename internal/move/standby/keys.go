//go:build amd64

package standby

import "golang.org/x/sys/unix"

// protectionKeys are the standby's, of pkey_alloc. V8 takes one as it starts. Once an area needs any, the standby takes
// them all, since the source's may change between two readings. The freeze gives back those that the source lacks.
type protectionKeys struct{ taken bool }

// keyCount includes the first key, which every process has.
const keyCount = 16

// takeAll adds the calls for that, unless they have been made.
func (k *protectionKeys) takeAll(s *stub) {
	if k.taken {
		return
	}
	k.taken = true
	for key := 1; key < keyCount; key++ {
		s.expect(key, unix.SYS_PKEY_ALLOC, 0, 0)
	}
}

// keyKind leaves the standby with the source's keys. The threads' rights to them are among their registers.
type keyKind struct{}

func (keyKind) send(*Source) error { return nil }

func (keyKind) receive(t *Standby) error {
	wanted := t.process.ProtectionKeys
	if wanted > 1 {
		t.keys.takeAll(t.stub)
	}
	for key := uint64(1); key < keyCount && t.keys.taken && t.frozen; key++ {
		if wanted>>key&1 == 0 {
			t.stub.add(unix.SYS_PKEY_FREE, key)
		}
	}
	return t.stub.run(t.pid)
}
