package hidden

// A Keyring is a thread's session keyring.
type Keyring struct {
	User, Group, Permissions uint32
	// OnlyLinksUser says that it holds nothing but the keyring of LinkedUser, as a login leaves it.
	OnlyLinksUser bool
	LinkedUser    uint32
}

var (
	sessionKeyring            = memberOf("task_struct", "real_cred.session_keyring")
	keyUser, keyGroup         = memberOf("key", "uid"), memberOf("key", "gid")
	keyPermissions, keyFlags  = memberOf("key", "perm"), memberOf("key", "flags")
	keyName, keyringRoot      = memberOf("key", "description"), memberOf("key", "keys.root")
	keyringSlots, keyringKeys = memberOf("assoc_array_node", "slots"), memberOf("key", "keys.nr_leaves_on_tree")
)

// SessionKeyring is for a thread that has one.
func (t Thread) SessionKeyring() (Keyring, error) {
	if t.probe == nil { // The thread has gone.
		return Keyring{}, nil
	}
	w := walk{Probe: t.probe}
	at := w.read(t.address, sessionKeyring)
	k := Keyring{User: uint32(w.read(at, keyUser)), Group: uint32(w.read(at, keyGroup)), Permissions: uint32(w.read(at, keyPermissions))}
	// The low bits of a pointer in the kernel's associative array say what it leads to.
	const kindBits, node, keyring, slots = 3, 1, 2, 16
	root := w.read(at, keyringRoot)
	if w.read(at, keyringKeys) != 1 || root&kindBits != node {
		return k, w.err
	}
	for i := range slots {
		if leaf := w.element(root&^kindBits+w.offset(keyringSlots), i); leaf&kindBits == keyring {
			k.OnlyLinksUser, k.LinkedUser = w.isUsersKeyring(leaf&^kindBits), uint32(w.read(leaf&^kindBits, keyUser))
		}
	}
	return k, w.err
}

func (w *walk) isUsersKeyring(key uint64) bool {
	const ofUser, prefix = 1 << 9, "_uid." // The first is KEY_FLAG_UID_KEYRING, which a user's default session keyring has too.
	is, name := w.read(key, keyFlags)&ofUser != 0, w.read(key, keyName)
	for i := 0; is && i < len(prefix); i++ {
		is = w.byteAt(name+uint64(i)) == uint64(prefix[i])
	}
	return is
}
