package hidden

// No call shows more than the first of a socket's unread messages without changing the socket, which a mover that is killed
// could not undo. This file finds them in the kernel's memory.

// A Piece is some of the kernel's memory.
type Piece struct {
	Address uint64
	Size    int
}

// A Message is one that waits at a socket.
type Message struct {
	// Size counts a stream's bytes that have been read too.
	Size int
	// Pieces have its data. They add up to less than Size if some is in pages, which have no address.
	Pieces []Piece
	// Network and Transport are the addresses of a packet's headers. IsJoined says that it stands for several packets.
	Network, Transport uint64
	IsJoined           bool
	// Sender is the open file of the Unix socket that has sent it, or zero if that has been closed.
	Sender                        uint64
	SenderHasName, HasCredentials bool
}

var (
	receiveQueue, readerQueue = memberOf("sock", "sk_receive_queue"), memberOf("udp_sock", "reader_queue")
	bufferNext, bufferHead    = memberOf("sk_buff", "next"), memberOf("sk_buff", "head")
	bufferData, bufferEnd     = memberOf("sk_buff", "data"), memberOf("sk_buff", "end")
	bufferSize, bufferOutside = memberOf("sk_buff", "len"), memberOf("sk_buff", "data_len")
	networkAt, transportAt    = memberOf("sk_buff", "network_header"), memberOf("sk_buff", "transport_header")
	bufferOwner, bufferNotes  = memberOf("sk_buff", "sk"), memberOf("sk_buff", "cb")
	moreBuffers, joinedSize   = memberOf("skb_shared_info", "frag_list"), memberOf("skb_shared_info", "gso_size")
	socketsFile, unixName     = memberOf("sock", "sk_socket.file"), memberOf("unix_sock", "addr")
)

// UnixMessages returns those of a Unix socket that nothing can send to.
func (f File) UnixMessages() (all []Message, _ error) {
	for _, at := range f.list(f.read(f.private(), socketState), receiveQueue, bufferNext) {
		m, sender := f.message(at), f.read(at, bufferOwner)
		m.Sender, m.SenderHasName = f.read(sender, socketsFile), f.read(sender, unixName) != 0
		m.HasCredentials = f.element(at+f.offset(bufferNotes), 0) != 0 // A struct unix_skb_parms starts with the sender's id.
		all = append(all, m)
	}
	return all, f.err
}

// UnixSizes is UnixMessages for a caller that needs only their sizes.
func (f File) UnixSizes() (all []int, _ error) {
	for _, at := range f.list(f.read(f.private(), socketState), receiveQueue, bufferNext) {
		all = append(all, int(f.read(at, bufferSize)))
	}
	return all, f.err
}

var waitFlags, charged = memberOf("socket", "wq.flags"), memberOf("sock", "sk_wmem_alloc")

// AwaitsRoom reports whether a Unix socket with O_ASYNC has turned a writer away, and so will signal its owner once enough has been read.
func (f File) AwaitsRoom() (bool, error) {
	const hadNoRoom = 1 << 0 // This is SOCKWQ_ASYNC_NOSPACE.
	flags := f.read(f.private(), waitFlags)
	hasSent := f.read(f.read(f.private(), socketState), charged) > 1 // The count starts at one.
	return flags&hadNoRoom != 0 && hasSent, f.err
}

// Datagrams returns those of a UDP socket that nothing can send to.
func (f File) Datagrams() (all []Message, _ error) {
	socket := f.read(f.private(), socketState)
	for _, queue := range []*member{readerQueue, receiveQueue} {
		for _, at := range f.list(socket, queue, bufferNext) {
			m, head := f.message(at), f.read(at, bufferHead)
			m.Network, m.Transport = head+f.read(at, networkAt), head+f.read(at, transportAt)
			m.IsJoined = f.read(head+f.read(at, bufferEnd), joinedSize) != 0
			all = append(all, m)
		}
	}
	return all, f.err
}

// message follows the fragments of a packet that has been put together again.
func (w *walk) message(at uint64) Message {
	m := Message{Size: int(w.read(at, bufferSize))}
	fragments := w.chain(w.read(w.read(at, bufferHead)+w.read(at, bufferEnd), moreBuffers), bufferNext, 0)
	for _, buffer := range append([]uint64{at}, fragments...) {
		m.Pieces = append(m.Pieces, Piece{w.read(buffer, bufferData), int(w.read(buffer, bufferSize) - w.read(buffer, bufferOutside))})
	}
	return m
}
