package cni

import (
	"strings"
	"testing"

	"perch.example/perch/addr"
)

func TestNetavarksCallsAreAnswered(t *testing.T) {
	for _, c := range []struct{ args, input, want string }{
		{"info", "", `"api_version":"1.0.0"`},
		{"create", `{"name": "perch", "id": "ab", "options": {"host": "a"}}`, `"id":"ab"`},
		{"create", `{"name": "perch"}`, addr.Prefix().String()},
		{"create", `{"name": "perch", "options": {"hots": "a"}}`, `{"error":"unknown option`},
		{"create", `{"name": "perch", "subnets": [{"subnet": "10.0.0.0/8"}]}`, `{"error":"tasks' addresses`},
		{"create", "null", `{"error":"the network has no name`},
		{"setup /none", "{}", `{"error":"the request must name`},
		{"setup /none", `{"container_id": "c", "network": {"name": "n"}, "network_options": {"interface_name": "eth0"}, "port_mappings": [{}]}`, `{"error":"a task's ports`},
		{"teardown /none", "[", `{"error":"read the request`},
		{"", "", `{"error":"usage`},
	} {
		var out strings.Builder
		code := Netavark(strings.Fields(c.args), strings.NewReader(c.input), &out)
		if !strings.Contains(out.String(), c.want) || (code != 0) != strings.Contains(c.want, "error") {
			t.Errorf("%s %s: exit %d with %s", c.args, c.input, code, &out)
		}
	}
}
