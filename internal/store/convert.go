package store

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/store/state"
)

var outcomes = map[state.Status]perchv1.Outcome{
	state.Committed: perchv1.Outcome_OUTCOME_COMMITTED,
	state.Aborted:   perchv1.Outcome_OUTCOME_ABORTED,
	state.Lost:      perchv1.Outcome_OUTCOME_LOST,
	state.Refused:   perchv1.Outcome_OUTCOME_REFUSED,
	state.Unknown:   perchv1.Outcome_OUTCOME_UNKNOWN,
}

var reasons = map[state.Reason]perchv1.Reason{
	state.NoMajority:      perchv1.Reason_REASON_NO_MAJORITY,
	state.Overloaded:      perchv1.Reason_REASON_OVERLOADED,
	state.NotFound:        perchv1.Reason_REASON_NOT_FOUND,
	state.VersionMismatch: perchv1.Reason_REASON_VERSION_MISMATCH,
	state.Moving:          perchv1.Reason_REASON_MOVING,
	state.NoTarget:        perchv1.Reason_REASON_NO_TARGET,
	state.WrongState:      perchv1.Reason_REASON_WRONG_STATE,
	state.Forgotten:       perchv1.Reason_REASON_FORGOTTEN,
	state.StaleTerm:       perchv1.Reason_REASON_STALE_TERM,
	state.Conflict:        perchv1.Reason_REASON_CONFLICT,
}

var taskStates = [...]perchv1.TaskState{
	state.TaskRunning: perchv1.TaskState_TASK_STATE_RUNNING,
	state.TaskMoving:  perchv1.TaskState_TASK_STATE_MOVING,
	state.TaskLost:    perchv1.TaskState_TASK_STATE_LOST,
	state.TaskUnknown: perchv1.TaskState_TASK_STATE_UNKNOWN,
	state.TaskStuck:   perchv1.TaskState_TASK_STATE_STUCK,
	state.TaskDeleted: perchv1.TaskState_TASK_STATE_DELETED,
}

func result(o state.Outcome) *perchv1.Result {
	return &perchv1.Result{Outcome: outcomes[o.Status], Reason: reasons[o.Reason], Cause: causes[o.Cause], Detail: o.Detail, Revision: uint64(o.Revision)}
}

func locatorText(l addr.Locator) string {
	if l == 0 {
		return ""
	}
	return l.String()
}

func locatorTexts(all []addr.Locator) []string {
	texts := make([]string, len(all))
	for i, l := range all {
		texts[i] = l.String()
	}
	return texts
}

func hostName(m *state.Machine, id state.HostID) string {
	if h := m.Host(id); h != nil {
		return h.Name
	}
	return ""
}

func hostState(h *state.Host) perchv1.HostState {
	switch {
	case h.Retired:
		return perchv1.HostState_HOST_STATE_RETIRED
	case h.Off:
		return perchv1.HostState_HOST_STATE_OFF
	case h.Cordoned:
		return perchv1.HostState_HOST_STATE_CORDONED
	}
	return perchv1.HostState_HOST_STATE_ACTIVE
}

func hostMessage(h *state.Host) *perchv1.Host {
	return &perchv1.Host{
		Name: h.Name, Rack: h.Rack, Locator: h.Locator.String(), Incarnation: h.Incarnation,
		State: hostState(h), Tasks: uint32(h.Tasks() + h.Incoming()), Kinds: h.Kinds, Unreachable: h.Unreachable, Id: uint32(h.ID),
		Incoming: uint32(h.Incoming()), Safe: h.Safe, Cordons: h.CordonReasons(), Member: h.Member, Zone: h.Zone,
	}
}

// A taskRow is a task as it was read. Formatting it is left until off the log's thread.
type taskRow struct {
	addr.Mapping
	checkpointHost string
	unconfirmed    bool
	state          state.TaskState
	host, kind     string
	name           string
	spreadGroup    string
	tenant         addr.Tenant
	move           *perchv1.OpenMove
}

func (s service) row(now time.Time, t addr.Mapping) taskRow {
	m := s.core.Machine
	taskState, h, mv := m.Describe(t)
	if taskState == state.TaskRunning && h != nil && s.core.Stuck(now, h, t.ID) {
		taskState = state.TaskStuck
	}
	r := taskRow{Mapping: t, state: taskState, kind: m.Kind(t.ID), name: m.Name(t.ID), tenant: m.Tenant(t.ID), unconfirmed: m.Unconfirmed(t)}
	r.spreadGroup, _ = addr.SplitName(m.SpreadGroup(t.ID))
	if h != nil {
		r.host = h.Name
	}
	if keeper := m.CheckpointHost(t.ID); keeper != nil {
		r.checkpointHost = keeper.Name
	}
	if mv != nil {
		r.move = s.openMove(now, mv)
	}
	return r
}

// outcomeRow returns the task as a move or a restart left it.
func (s service) outcomeRow(m *state.Machine, o state.Outcome) taskRow {
	r := taskRow{Mapping: o.Task, state: state.TaskRunning, kind: o.Kind, name: m.Name(o.Task.ID), tenant: o.Tenant}
	if _, status := m.Feed().Table().Get(o.Task.ID); status == table.Present { // outcomes before cluster version 0.6 have none
		r.tenant = cmp.Or(o.Tenant, m.Tenant(o.Task.ID))
	}
	switch o.Status {
	case state.Committed:
		r.host = hostName(m, o.To)
	case state.Aborted:
		r.host = hostName(m, o.From)
	default:
		r.state, r.checkpointHost = state.TaskLost, o.CheckpointHost()
	}
	return r
}

func (r taskRow) message() *perchv1.Task {
	return &perchv1.Task{
		Address: r.ID.String(), State: taskStates[r.state], Host: r.host, Locator: locatorText(r.Locator),
		Version: uint64(r.Version), Epoch: r.Epoch, Kind: r.kind, Move: r.move, Name: r.name, Tenant: string(r.tenant), CheckpointHost: r.checkpointHost,
		Unconfirmed: r.unconfirmed, SpreadGroup: r.spreadGroup,
	}
}

func newMappings(room int) *perchv1.Mappings {
	return &perchv1.Mappings{Ids: make([]uint64, 0, room), Locators: make([]uint64, 0, room), Versions: make([]uint64, 0, room), Epochs: make([]uint32, 0, room)}
}

func addMapping(c *perchv1.Mappings, t addr.Mapping) {
	c.Ids, c.Locators = append(c.Ids, uint64(t.ID)), append(c.Locators, uint64(t.Locator))
	c.Versions, c.Epochs = append(c.Versions, uint64(t.Version)), append(c.Epochs, t.Epoch)
}

func columns(rows []taskRow) (*perchv1.Mappings, *perchv1.Details) {
	mappings, d := newMappings(len(rows)), &perchv1.Details{Hosts: make([]uint32, len(rows)), Kinds: make([]uint32, len(rows))}
	places := make(map[string]uint32)
	place := func(name string) uint32 {
		i, known := places[name]
		if !known {
			i, d.Names = uint32(len(d.Names)), append(d.Names, name)
			places[name] = i
		}
		return i
	}
	for i, r := range rows {
		addMapping(mappings, r.Mapping)
		switch r.state {
		case state.TaskStuck:
			d.Stuck = append(d.Stuck, uint32(i))
		case state.TaskLost:
			d.Lost = append(d.Lost, uint32(i))
		case state.TaskUnknown:
			d.Unknown = append(d.Unknown, uint32(i))
		}
		if r.unconfirmed {
			d.Unconfirmed = append(d.Unconfirmed, uint32(i))
		}
		if r.checkpointHost != "" {
			if d.CheckpointHosts == nil {
				d.CheckpointHosts = map[uint32]string{}
			}
			d.CheckpointHosts[uint32(i)] = r.checkpointHost
		}
		if r.name != "" {
			if d.TaskNames == nil {
				d.TaskNames = make([]string, len(rows))
			}
			d.TaskNames[i] = r.name
		}
		if r.spreadGroup != "" {
			if d.SpreadGroups == nil {
				d.SpreadGroups = make([]string, len(rows))
			}
			d.SpreadGroups[i] = r.spreadGroup
		}
		if r.tenant != addr.DefaultTenant {
			if d.Tenants == nil {
				d.Tenants = make([]string, len(rows))
			}
			d.Tenants[i] = string(r.tenant)
		}
		if d.Hosts[i], d.Kinds[i] = place(r.host), place(r.kind); r.move != nil {
			d.Moves = append(d.Moves, r.move)
		}
	}
	return mappings, d
}

func (s service) openMove(now time.Time, mv *state.Move) *perchv1.OpenMove {
	m := s.core.Machine
	return &perchv1.OpenMove{
		Id: uint64(mv.ID), Address: mv.Task.ID.String(), From: hostName(m, mv.From), To: hostName(m, mv.To),
		AgeMs: uint64(s.core.Machine.Since(mv.Begun).Milliseconds()), RequestId: mv.RequestID(),
	}
}

func parseLocator(text string) (addr.Locator, error) {
	l, err := addr.ParseLocator(text)
	if err != nil {
		return 0, invalid(err)
	}
	return l, nil
}

// The sizes of a page. A larger request is cut down to the limit.
const (
	defaultPage    = 1000
	MaxPage        = 10_000
	MaxCompactPage = 100_000
)

// parsePage returns where a page starts and how many items it may have.
func parsePage(token string, size uint32, most int) (first uint64, limit int, err error) {
	if limit = min(int(size), most); limit == 0 {
		limit = defaultPage
	}
	if token != "" {
		if first, err = strconv.ParseUint(token, 36, 64); err != nil {
			return 0, 0, invalid(fmt.Errorf("%.40q is not a page token", token))
		}
	}
	return first, limit, nil
}

func pageToken(next uint64) string {
	if next == 0 {
		return ""
	}
	return strconv.FormatUint(next, 36)
}
