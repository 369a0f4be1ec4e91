package namespaces

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/tests/internal/binary"
)

func (s *site) perchExec(host int, task string, command ...string) *process {
	flags := []string{"exec", "--cluster", s.home.ClusterDir(), "--namespace-dir", s.machines[host].Dir(), "--patience", hung.String(), task, "--"}
	return s.start(exec.Command(binary.Path, append(flags, command...)...))
}

func TestExecRunsACommandInATasksNetwork(t *testing.T) {
	need(t, "getent", "ip")
	s := newSite(t, "", 0, 1)
	db := s.ofTenant(0, "red", "--name", "db")
	p := s.perchExec(0, "db@red", "sh", "-c", "ip -brief address; until getent hosts db; do :; done; exit 7")
	if s.exits(p, 7); strings.Count(p.stdout.String(), db.id.String()) != 2 {
		t.Errorf("the command lacks the task's address or names:\n%s", p.stdout.String())
	}
	p = s.perchExec(1, db.id.String(), "true")
	if s.exits(p, 1); !strings.Contains(p.stderr.String(), "no namespace on this machine") {
		t.Errorf("on another machine it says %q", p.stderr.String())
	}
	p = s.perchExec(0, db.id.String(), "sh", "-c", "echo here; exec sleep 1000")
	s.eventually("the command runs", func() bool { return p.stdout.String() != "" })
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: db.id}}}))
	s.eventually("the command has ended with the task", p.ended)
}

func (s *site) trafficOf(host int, t *task) client.TaskTraffic {
	var all []client.TaskTraffic
	s.eventually("the host answers", func() bool {
		all, _ = s.store.Traffic(s.ctx, s.Hosts[host].Name)
		return all != nil
	})
	return all[slices.IndexFunc(all, func(row client.TaskTraffic) bool { return row.ID == t.id })]
}

func TestTopShowsEachTasksTraffic(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 0)
	const idle, size = 20, 50_000 // so that the answer has pages
	must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo", Count: idle, Host: s.Hosts[0].Name}}}))
	server, light, heavy, stranger := s.ofTenant(0, "red"), s.ofTenant(1, "red"), s.ofTenant(1, "red", "--name", "heavy"), s.run(1)
	light.dials(server.at(7), nil)
	stranger.dials(server.at(7), syscall.ECONNREFUSED)
	conn := heavy.dial(server.at(7))
	must(conn.Write(make([]byte, size)))
	must(io.ReadFull(conn, make([]byte, size)))

	got := s.trafficOf(0, server)
	if min(got.BytesIn, got.BytesOut) < size || got.PacketsIn < size/1300 || got.Drops == 0 || len(got.Peers) != 2 {
		t.Errorf("the server's traffic is %+v", got)
	}
	rows := strings.Split(strings.TrimSpace(s.operate(0, "top", s.Hosts[0].Name, "--totals", "--json")), "\n")
	var first struct {
		Address, Tenant string
		Peers           []string
	}
	if s.check(json.Unmarshal([]byte(rows[0]), &first)); len(rows) != idle+1 || first.Address != server.id.String() || first.Tenant != "red" || !slices.Contains(first.Peers, "heavy@red") {
		t.Errorf("the first of %d rows is %s", len(rows), rows[0])
	}
}

// Its device is held back by a timer, which a move must end and not leave to read a frozen task's packets.
func TestATaskMovesWhileItsFloodIsHeldBack(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 0)
	victim, flooder, friend := s.ofTenant(0, "red"), s.ofTenant(1, "blue"), s.ofTenant(0, "blue")
	udp := must(inside(flooder, func() (*net.UDPConn, error) { return net.ListenUDP("udp6", nil) }))
	go func() {
		for err := error(nil); !errors.Is(err, net.ErrClosed); {
			_, err = udp.WriteToUDPAddrPort([]byte("?"), victim.at(9))
		}
	}()
	for _, host := range []int{1, 0} {
		s.eventually("the flood has used up its grace", func() bool { return s.trafficOf(host, flooder).PacketsOut > 5000 })
		s.move(flooder.id, 1-host)
	}
	udp.Close()
	friend.dials(flooder.at(7), nil)
}
