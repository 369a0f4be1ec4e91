package kernelstate

var unixTable = table{
	name: "unix_sock",
	rules: []rule{
		derived("identity", "", "It is what the other end's peer leads to.", ownIdentity),
		identity("peer", "It shows which socket is the other end."),
		derived("name", "addr", "It is what getsockname returns.", unixName(false)),
		derived("peer_name", "", "It is what getpeername returns, and all that is known of a peer in another process.", unixName(true)),
		derived("path", "path", "It is the socket's file, which may have been renamed or removed since the bind.", socketPath),
		usually("sk.sk_scm_rights", 1, "Before Linux 6.16 a Unix socket could not refuse descriptors."),
		compared("sk.sk_scm_unused", "A later kernel may give them a use."),
		ignored("sk.sk_txrehash", "Only TCP uses it, and here other members may overlay it."),
		live("inq_len", "It counts the queued bytes."),
		refused("scm_stat.nr_fds", "descriptors are on their way through it"),
		ignored("peer_wq peer_wake", "They list who waits for room. A stopped thread waits again when it resumes."),
	},
}

// unixName derives the name of the socket, or of its peer.
func unixName(ofPeer bool) derivation {
	return func(s scope) link {
		const familySize = 2
		address := s.of("unix_address")
		pointer, length, name := s.member("addr"), address.member("len"), address.member("name")
		peer := s.member("peer")
		return link{text: func(w *walker, o object) []byte {
			socket := o.address
			if ofPeer {
				socket = peer.in(o.raw)
			}
			at := w.value(socket, pointer)
			if at == 0 {
				return nil
			}
			return w.read(name.address(at)+familySize, int(max(w.value(at, length), familySize)-familySize))
		}}
	}
}

func socketPath(s scope) link {
	at, paths := s.member("path"), newPathReader(s)
	return link{text: func(w *walker, o object) []byte { return paths.resolve(w, at.bytes(o.raw)).marked() }}
}
