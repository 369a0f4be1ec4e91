package netns

// hastenTCP makes the connections of the calling thread's namespace try again at least once a second, so that they carry
// on as soon as an agent is back. It does nothing before Linux 6.15.
func hastenTCP() {
	if setSysctl("ipv4/tcp_rto_max_ms", "1000") != nil {
		return
	}
	// Linux counts tries, not time. These are the most that it takes, or about as long as its defaults last.
	for name, tries := range map[string]string{"retries2": "255", "orphan_retries": "255", "syn_retries": "127", "synack_retries": "63"} {
		_ = setSysctl("ipv4/tcp_"+name, tries)
	}
}
