package addr

// Mix hashes two numbers. It is part of the protocol, because every node must rank routers alike.
func Mix(a, b uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 ^ b
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

// Affinity ranks the routers for a host, highest first. This is rendezvous hashing: when a router
// leaves, only its own hosts change router, and they spread over all the others.
func Affinity(host, router Locator) uint64 { return Mix(uint64(host), uint64(router)) }
