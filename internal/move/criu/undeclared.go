package criu

import (
	"errors"
	"fmt"
	"strings"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/mover"
)

// A standby refuses a task whose structures in the kernel lead to anything that no table describes. CRIU is checked only by lists,
// so it would drop most of that without a word. A task therefore goes to CRIU only if all such state is listed here.

// leftToCRIU has the members of a socket that may lead to something, each with what takes care of it.
var leftToCRIU = map[string]string{
	"mc_list":      "a trait carries multicast groups",
	"ipv6_mc_list": "a trait carries multicast groups",
	"listener":     "CRIU carries a Unix connection that waits to be accepted",
	"vertex":       "checkNonePassed refuses descriptors on their way",
	"oob_skb":      "checkStream refuses urgent data",
	"fastopen_req": "it lasts for one handshake",
	"fastopen_rsk": "it lasts for one handshake",
	"pktoptions":   "it caches what the last packet had",
	"rxpmtu":       "it caches the path's MTU",
	"sk_user_data": "it belongs to the host's BPF programs",
}

// memberMeanings says what a program has done to set some of the other members.
var memberMeanings = map[string]string{
	"inet_opt":     "IP_OPTIONS",
	"opt":          "IPv6 extension headers",
	"ipv6_fl_list": "a flow label",
	"ipv6_ac_list": "an anycast address",
	"sk_policy":    "an IPsec policy",
	"encap_rcv":    "UDP_ENCAP",
	"ctx":          "TCP_FASTOPEN_KEY",
	"saved_syn":    "an unread TCP_SAVED_SYN",
	"notif":        "a seccomp listener",
}

// lastMember returns the end of a path within an entry, without any index.
func lastMember(d kernelstate.Difference) string {
	name, _, _ := strings.Cut(d.Member[strings.LastIndex(d.Member, ".")+1:], "[")
	return name
}

// wouldBeDropped is false for the members of threads, processes and io_urings, but for a seccomp filter's listener. Those that a
// program can set have their own checks, and CRIU itself sets some.
func wouldBeDropped(d kernelstate.Difference) bool {
	if d.Kind != kernelstate.Undeclared {
		return false
	}
	return strings.HasPrefix(d.Member, "object.sk.") && leftToCRIU[lastMember(d)] == "" || lastMember(d) == "notif"
}

// checkNothingUndeclared is for a container that a standby could have carried. It passes over a kernel that is newer than the
// tables, since any socket may have members there that they lack.
func checkNothingUndeclared(tree Tree) error {
	running, err := runningRelease()
	if err != nil || newestTried.isBefore(running) || wantsStandby() != nil {
		return err
	}
	engine, err := standbyEngine()
	if err != nil { // This host has no standbys.
		return nil
	}
	return tree.eachProcess(func(pid int, s status) error {
		found, err := engine.LastingObstacles(pid, wouldBeDropped)
		if errors.Is(err, kernelstate.ErrGone) {
			return nil
		}
		if len(found) == 0 {
			return err
		}
		what := memberMeanings[lastMember(found[0])]
		if what == "" {
			what = "state in the kernel"
		}
		return mover.Obstacle{Reason: fmt.Sprintf("process %q has %s, which neither engine carries (%s)", s.name, what, found[0].Path()), Remedy: "close it, or move it cold"}
	})
}
