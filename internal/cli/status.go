package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

// Beyond these, status asks for attention. They leave room for a drain in progress.
const (
	worryingLag  = 10_000 // revisions
	worryingMove = 30 * time.Second
)

// namedHosts is the most hosts that one problem names.
const namedHosts = 10

const unreachable client.ReplicaRole = "unreachable"

type replicaRow struct {
	Locator  addr.Locator       `json:"locator"`
	Role     client.ReplicaRole `json:"role"`
	Term     uint64             `json:"term"`
	Revision addr.Revision      `json:"revision"`
	Digest   string             `json:"digest,omitempty"`
	Note     string             `json:"note,omitempty"`
}

func (r replicaRow) cells() []any {
	if r.Role == unreachable {
		return []any{r.Locator, r.Role, "", "", ""}
	}
	return []any{r.Locator, r.Role, r.Term, r.Revision, r.Digest}
}

type routerRow struct {
	Locator   addr.Locator  `json:"locator"`
	Reachable bool          `json:"reachable"`
	Revision  addr.Revision `json:"revision"`
	Lag       uint64        `json:"lag"`
	Serving   bool          `json:"serving"`
}

func (r routerRow) cells() []any {
	if !r.Reachable {
		return []any{r.Locator, unreachable, "", ""}
	}
	if !r.Serving {
		return []any{r.Locator, "not serving", r.Revision, r.Lag}
	}
	return []any{r.Locator, "serving", r.Revision, r.Lag}
}

type moveRow struct {
	MoveID  addr.Revision `json:"move_id"`
	Address addr.ID       `json:"address"`
	From    string        `json:"from"`
	To      string        `json:"to"`
	AgeMs   int64         `json:"age_ms"`
}

func (r moveRow) age() time.Duration { return time.Duration(r.AgeMs) * time.Millisecond }
func (r moveRow) cells() []any       { return []any{r.MoveID, r.Address, r.From, r.To, r.age()} }

// A health is the whole cluster's state, pieced together from each replica's.
type health struct {
	OK               bool         `json:"ok"`
	ServersOK        bool         `json:"servers_ok"`
	Problems         []string     `json:"problems"`
	Notes            []string     `json:"notes,omitempty"`
	OpenDrains       int          `json:"open_drains"`
	Leader           addr.Locator `json:"leader,omitzero"`
	Replicas         []replicaRow `json:"replicas"`
	Routers          []routerRow  `json:"routers"`
	Gateways         []gatewayRow `json:"gateways,omitempty"`
	Moves            []moveRow    `json:"moves"`
	OpenMoves        int          `json:"open_moves"`
	Tasks            int          `json:"tasks"`
	LostTasks        int          `json:"lost_tasks"`
	UnknownTasks     int          `json:"unknown_tasks"`
	Hosts            int          `json:"hosts"`
	CordonedHosts    int          `json:"cordoned_hosts"`
	OffHosts         int          `json:"off_hosts"`
	UnreachableHosts int          `json:"unreachable_hosts"`

	ClusterVersion client.Version   `json:"cluster_version,omitempty"`
	Laggards       []client.Laggard `json:"laggards,omitempty"`

	Census *client.Census `json:"census,omitempty"`
}

func (a *app) statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the replicas, routers and open moves",
		Long:  "Show the replicas, routers and open moves, and exit 1 if something needs attention.\nIt asks each replica, so it works without a majority.",
		Args:  cobra.NoArgs,
	}
	servers := cmd.Flags().Bool("servers", false, "let only the replicas and routers decide the exit code, as between the steps of a rolling restart")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		h := assess(memberStatuses(ctx, s))
		if h.Leader != 0 && h.Census == nil {
			h.addGateways(ctx, s)
		}
		if err := a.printHealth(h); err != nil || h.OK || *servers && h.ServersOK {
			return err
		}
		return exitStatus(exitFailed)
	})
}

// bestStatus picks the leader of the latest term, and else whoever has applied most.
func bestStatus(statuses []client.Status) client.Status {
	return slices.MaxFunc(statuses, func(a, b client.Status) int {
		return cmp.Or(cmp.Compare(termLed(a.Replica), termLed(b.Replica)), cmp.Compare(a.Replica.Revision, b.Replica.Revision))
	})
}

func assess(statuses []client.Status) health {
	best := bestStatus(statuses)
	h := health{
		Problems: []string{}, Routers: []routerRow{}, Moves: []moveRow{},
		OpenMoves: best.OpenMoves, Tasks: best.Tasks, LostTasks: best.LostTasks, UnknownTasks: best.UnknownTasks,
		Hosts: best.Hosts, CordonedHosts: best.CordonedHosts, OffHosts: best.OffHosts, UnreachableHosts: best.UnreachableHosts,
	}
	if best.Replica.Role == client.Leader {
		h.Leader = best.Replica.Locator
	} else {
		h.problem("no replica in reach leads, so moves are refused; existing mappings keep forwarding")
	}
	if h.Census = best.Census; h.Census != nil && !h.Census.Serving {
		h.problem("%s", describeCensus(h.Census))
	}
	for _, s := range statuses {
		h.addReplica(s.Replica, best.Replica)
	}
	var diverged []addr.Locator // a replica that has restarted since has forgotten, so any one's word counts
	for _, s := range statuses {
		diverged = append(diverged, s.Diverged...)
	}
	slices.Sort(diverged)
	for _, at := range slices.Compact(diverged) {
		h.problem("the state of replica %v differs from the majority's; empty its data directory and start it again", at)
	}
	witness := best // of the routers, which a replica whose own datagrams are blocked would blame
	if i := slices.IndexFunc(statuses, func(s client.Status) bool { return !s.Replica.DatagramsBlocked && len(s.Routers) > 0 }); i >= 0 && best.Replica.DatagramsBlocked {
		witness = statuses[i]
	}
	if (h.Leader != 0 || len(witness.Routers) > 0) && !witness.Replica.DatagramsBlocked {
		h.addRouters(witness.Routers)
	}
	h.ServersOK = len(h.Problems) == 0
	if h.Census != nil && h.Census.Serving { // it waits only for hosts
		h.problem("%s", describeCensus(h.Census))
	}
	h.addVersions(best.Versions, statuses)
	if h.UnreachableHosts > 0 {
		names := best.Unreachable[:min(len(best.Unreachable), namedHosts)]
		more := ""
		if len(names) < h.UnreachableHosts {
			more = " and more"
		}
		h.problem("%s unreachable, and given no work: %s%s; see each one's /readyz, or if it is switched off, say so with `perch host off`",
			count(h.UnreachableHosts, "host"), strings.Join(names, ", "), more)
	}
	for _, m := range best.Moves {
		h.Moves = append(h.Moves, moveRow{m.MoveID, m.ID, m.From, m.To, m.Age.Milliseconds()})
	}
	if len(h.Moves) > 0 && h.Moves[0].age() > worryingMove {
		m := h.Moves[0]
		silent := slices.DeleteFunc([]string{m.From, m.To}, func(name string) bool { return !slices.Contains(best.Unreachable, name) })
		advice := "if either host is switched off, say so with `perch host off`"
		if len(silent) > 0 {
			advice = "there is no answer from " + strings.Join(silent, " or ") + "; if that is switched off, say so with `perch host off`"
		}
		h.problem("the move of %v from %s to %s has been open for %v; %s", m.Address, m.From, m.To, m.age().Round(time.Second), advice)
	}
	h.addDrains(best.DrainStatus)
	h.addRoom(best.DrainStatus)
	if h.LostTasks > 0 {
		h.problem("%s lost; see `perch task list --state lost`, then restart or delete them", count(h.LostTasks, "task"))
	}
	if h.UnknownTasks > 0 {
		h.problem("%s unknown since the store lost history; see `perch task list --state unknown` and `perch store reconcile`", count(h.UnknownTasks, "task"))
	}
	h.OK = len(h.Problems) == 0
	return h
}

func termLed(r client.ReplicaStatus) uint64 {
	if r.Role != client.Leader {
		return 0
	}
	return r.Term
}

func (h *health) problem(format string, args ...any) {
	h.Problems = append(h.Problems, fmt.Sprintf(format, args...))
}

func (h *health) addReplica(r, best client.ReplicaStatus) {
	h.Replicas = append(h.Replicas, replicaRow{r.Locator, r.Role, r.Term, r.Revision, r.Digest, r.WaitingFor})
	if cluster.Expiring(r.CertificateEnd) {
		h.problem("the certificate of replica %v ends at %s; %s", r.Locator, r.CertificateEnd.UTC().Format(time.RFC3339), expiryAdvice)
	}
	switch {
	case r.DatagramsBlocked:
		h.problem("no node answers the datagrams of replica %v; check its firewall and its keys.yaml", r.Locator)
	case r.WaitingFor != "":
		h.problem("replica %v is %s: %s", r.Locator, r.Role, r.WaitingFor)
	case r.Role != client.Leader && r.Role != client.Follower:
		h.problem("replica %v has the role %s", r.Locator, r.Role)
	case h.Leader != 0 && r.Leader != h.Leader:
		h.problem("replica %v does not follow the leader", r.Locator)
	case r.Revision == best.Revision && r.AppliedIndex == best.AppliedIndex && r.Digest != best.Digest:
		h.problem("replicas %v and %v differ at revision %d", r.Locator, best.Locator, r.Revision)
	case r.Revision+worryingLag < best.Revision:
		h.problem("replica %v is %d revisions behind", r.Locator, best.Revision-r.Revision)
	}
}

func (h *health) addRouters(routers []client.RouterStatus) {
	if len(routers) == 0 {
		h.problem("there is no router, so hosts cannot find tasks")
	}
	for _, r := range routers {
		h.Routers = append(h.Routers, routerRow(r))
		switch {
		case !r.Reachable:
			h.problem("router %v is unreachable from the store; start it, check its firewall and its keys.yaml, or stop it and run `perch router remove --stopped %[1]v`", r.Locator)
		case r.Lag > worryingLag:
			h.problem("router %v is %d revisions behind", r.Locator, r.Lag)
		case !r.Serving:
			h.problem("router %v is catching up or stranded, and corrects no caches", r.Locator)
		}
	}
}

func (a *app) printHealth(h health) error {
	if a.json {
		return a.printJSON(h)
	}
	errs := []error{printSlice(a, []string{"REPLICA", "ROLE", "TERM", "REVISION", "DIGEST"}, h.Replicas...), a.say("")}
	if len(h.Routers) > 0 {
		errs = append(errs, printSlice(a, []string{"ROUTER", "STATE", "REVISION", "LAG"}, h.Routers...), a.say(""))
	}
	if len(h.Gateways) > 0 {
		errs = append(errs, printSlice(a, []string{"GATEWAY", "ADDRESS", "STATE"}, h.Gateways...), a.say(""))
	}
	if len(h.Moves) > 0 {
		const shown = 10
		errs = append(errs, printSlice(a, []string{"MOVE", "ADDRESS", "FROM", "TO", "AGE"}, h.Moves[:min(shown, len(h.Moves))]...), a.say(""))
	}
	if h.Leader != 0 || h.Hosts > 0 { // else nobody may have been able to count
		errs = append(errs, a.say("%s (%d cordoned, %d off), %s (%d lost), %s.",
			count(h.Hosts, "host"), h.CordonedHosts, h.OffHosts, count(h.Tasks, "task"), h.LostTasks, count(h.OpenMoves, "open move")))
		errs = append(errs, a.say("Cluster version %v.", h.ClusterVersion))
	}
	for _, note := range h.Notes {
		errs = append(errs, a.say("Note: %s", note))
	}
	if h.OK {
		errs = append(errs, a.say("Healthy."))
	}
	for _, problem := range h.Problems {
		errs = append(errs, a.say("Attention: %s", problem))
	}
	return cmp.Or(errs...)
}
