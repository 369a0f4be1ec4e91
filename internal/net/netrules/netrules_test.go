package netrules

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
)

const taskID addr.ID = 1

// inTask runs f in a new namespace, whose task's device has an index.
func inTask(t *testing.T, index int, f func()) {
	ns, err := netns.Create()
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	defer ns.Close()
	for _, program := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	err = netns.Inside(ns, func() error {
		shell(t, fmt.Sprintf("ip link add perch0 index %d type veth peer far index 99; ip link set perch0 up; ip link set lo up; ip address add %v/64 nodad dev perch0", index, taskID))
		f()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func shell(t *testing.T, script string) string {
	cmd := exec.Command("sh", "-e")
	cmd.Stdin = strings.NewReader(script)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Errorf("%.200s: %v: %s", script, err, out)
	}
	return string(out)
}

// copied returns how a command shows what a script has made, before and after the copy.
func copied(t *testing.T, script, show string, from, to int) (before, after string, err error) {
	var sent []byte
	inTask(t, from, func() {
		shell(t, script)
		var r Rules
		r, err = Read(from, "mover")
		sent, _ = json.Marshal(r)
		before = shell(t, "nft 'add table inet mover; delete table inet mover';"+show)
	})
	inTask(t, to, func() {
		if r := new(Rules); err == nil {
			err = errors.Join(json.Unmarshal(sent, r), r.Apply(to), r.Apply(to))
			after = shell(t, show)
		}
	})
	return before, after, err
}

func TestRoutesAreCopied(t *testing.T) {
	before, after, err := copied(t, `
		ip route add blackhole 2001:db8:1::/48
		ip route add prohibit 192.0.2.0/24
		ip route add 2001:db8:ff::/64 dev perch0 mtu 1280 advmss 1000
		ip route add 2001:db8:2::/48 via 2001:db8:ff::1 metric 7
		ip route add local 198.51.100.0/24 dev lo
		ip -6 route add default dev perch0 table 1000
		ip -6 rule add fwmark 3 table 1000 priority 20
		ip rule add to 203.0.113.0/24 unreachable priority 30`,
		"(ip route show table all; ip rule; ip -6 rule) | grep -v kernel", 5, 6)
	if err != nil || before != after || !strings.Contains(after, "via") {
		t.Errorf("%v\nbefore:\n%safter:\n%s", err, before, after)
	}
}

func TestWhatWasDeletedStaysSo(t *testing.T) {
	before, after, err := copied(t, `
		ip route del `+addr.Prefix().String()+`
		ip -6 rule add priority 100 table local
		ip -6 rule del priority 0
		ip rule del priority 32767
		ip route add blackhole 2001:db8::/32 proto kernel
		ip link set perch0 mtu 1280
		ip link set lo mtu 9000`,
		"ip -6 route; ip rule; ip -6 rule; ip link | grep -o 'mtu [0-9]*' | sort", 5, 6)
	if err != nil || before != after {
		t.Errorf("%v\nbefore:\n%safter:\n%s", err, before, after)
	}
}

func TestAFirewallIsCopied(t *testing.T) {
	var ranges []string
	for i := range 5000 {
		ranges = append(ranges, fmt.Sprintf("2001:db8:%x::/48", i+i/2))
	}
	before, after, err := copied(t, `nft -f - <<'END'
		table inet mover { chain c { type filter hook output priority 0; }; }
		table inet t {
			counter seen { packets 3 bytes 99 }
			quota allowance { over 5 mbytes used 1 mbytes }
			set banned { type ipv6_addr; flags interval; elements = { `+strings.Join(ranges, ",")+`, ff00::/8 } }
			set lately { type inet_service; flags timeout; elements = { 9 timeout 1h } }
			set pairs { type ipv6_addr . inet_service; flags interval; elements = { 2001:db8::/32 . 1-9 } }
			set rates { type ipv6_addr; flags dynamic; size 100; }
			chain web { counter name seen accept comment "a remark"; }
			chain in {
				type filter hook input priority 0; policy drop;
				iif lo accept
				iif perch0 ip6 saddr @banned counter packets 1 bytes 2 drop
				ct state vmap { established : accept, related : accept, invalid : drop }
				tcp flags syn add @rates { ip6 saddr limit rate over 10/second } reject with tcp reset
				tcp dport { 80, 443, 8000-8080 } jump web
				quota name allowance drop
				icmpv6 type echo-request limit rate 5/second meta mark set 3 accept
			}
		}
		table ip dormant { flags dormant; }
END`, "nft list ruleset | sed 's/ expires [0-9a-z]*//'", 5, 5)
	if err != nil || before != after || !strings.Contains(after, "a remark") {
		t.Errorf("%v\nbefore:\n%s\nafter:\n%s", err, before[max(0, len(before)-1500):], after[max(0, len(after)-1500):])
	}
}

func TestWhatCannotBeCopiedIsRefused(t *testing.T) {
	const chain = "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c "
	for want, script := range map[string]string{
		"address translation": "nft 'add table inet t; add chain inet t c { type nat hook output priority 0; }'",
		"an anonymous chain":  chain + "jump { accept; }'",
		"iifname":             chain + "iif perch0 drop'",
		"several next hops":   "ip -6 route add 2001:db8::/32 nexthop via fe80::1 dev perch0 nexthop via fe80::2 dev perch0",
	} {
		if _, _, err := copied(t, script, "true", 5, 6); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("after %q, want %q in: %v", script, want, err)
		}
	}
}

func TestAddressLabelsAndProxyNeighboursAreCopied(t *testing.T) {
	before, after, err := copied(t, `
		ip addrlabel add prefix 2001:db8::/32 label 77
		ip addrlabel add prefix 2001:db8:1::/48 dev perch0 label 78
		ip addrlabel del prefix 2002::/16 label 2
		ip addrlabel del prefix fc00::/7 label 5
		ip addrlabel add prefix fc00::/7 label 1
		ip neighbour add proxy 2001:db8::9 dev perch0
		ip neighbour add proxy 192.0.2.9 dev lo`,
		"(ip addrlabel; ip neighbour show proxy) | sort", 5, 6)
	if err != nil || before != after || !strings.Contains(after, "2001:db8::9") {
		t.Errorf("%v\nbefore:\n%safter:\n%s", err, before, after)
	}
}

func TestARouteIsTheSameOnceItsDeviceHasBeenSet(t *testing.T) {
	inTask(t, 2, func() {
		routes, err := readRouting(2)
		for _, m := range routes {
			if device := m.Attributes.get(unix.RTA_OIF); device != nil {
				m.Attributes = m.Attributes.with(unix.RTA_OIF, device)
			}
			if len(lacking([]message{m}, routes)) > 0 {
				t.Error("a move would delete and add", m)
			}
		}
		if len(routes) == 0 {
			t.Error("there are no routes:", err)
		}
	})
}

func TestNewsHearsOfEachChange(t *testing.T) {
	for _, change := range []string{
		"ip link set perch0 mtu 1300", "ip -6 route add fd00:1::/64 dev perch0", "ip rule add fwmark 1 table 7",
		"ip address add 192.0.2.1/32 dev lo", "nft add table inet mine",
	} {
		inTask(t, 7, func() {
			var news News
			defer news.Close()
			if err := news.Listen(); err != nil {
				t.Error(err)
			}
			shell(t, change)
			if !news.Any() {
				t.Errorf("it has not heard of %q", change)
			}
		})
	}
}
