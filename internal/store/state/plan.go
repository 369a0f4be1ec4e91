package state

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
)

// A Plan is what a caller tells a drain about single tasks.
type Plan struct {
	Steps  []Step
	Groups []GroupLimit
}

// A Step is the plan for one task.
type Step struct {
	Task  addr.ID
	To    string // empty lets the store choose
	Order uint32 // of the tasks that can start, the lowest does
	Group string // optional
}

// A GroupLimit is the most tasks of a group that may have a move open. Zero holds them all back.
type GroupLimit struct {
	Name string
	Most uint32
}

func codeStep(c *codec, s *Step) {
	number(c, &s.Task)
	text(c, &s.To)
	number(c, &s.Order)
	text(c, &s.Group)
}

func codeGroupLimit(c *codec, g *GroupLimit) {
	text(c, &g.Name)
	number(c, &g.Most)
}

func (p *Plan) code(c *codec) {
	list(c, &p.Steps, codeStep)
	list(c, &p.Groups, codeGroupLimit)
}

func (p *Plan) check() error {
	if n := max(len(p.Steps), len(p.Groups)); n > MaxBulk {
		return fmt.Errorf("a plan names at most %d tasks or groups at once, not %d", MaxBulk, n)
	}
	tasks, groups := make(map[addr.ID]bool, len(p.Steps)), make(map[string]bool)
	for _, s := range p.Steps {
		if err := cmp.Or(checkOptional("a host name", s.To), checkOptional("a group", s.Group)); err != nil {
			return err
		}
		if tasks[s.Task] && s.Task != 0 { // zero stands for a name
			return fmt.Errorf("the plan names task %v twice", s.Task)
		}
		tasks[s.Task] = true
	}
	for _, g := range p.Groups {
		if err := checkText("a group", g.Name, MaxName); err != nil {
			return err
		}
		if groups[g.Name] {
			return fmt.Errorf("the plan limits group %q twice", g.Name)
		}
		groups[g.Name] = true
	}
	return nil
}

// limitsOver returns some limits with the plan's own laid over them.
func (p *Plan) limitsOver(old []GroupLimit) []GroupLimit {
	if len(p.Groups) == 0 {
		return old
	}
	all := slices.Concat(p.Groups, old)
	slices.SortStableFunc(all, func(a, b GroupLimit) int { return cmp.Compare(a.Name, b.Name) })
	return slices.CompactFunc(all, func(a, b GroupLimit) bool { return a.Name == b.Name })
}

func limitOf(limits []GroupLimit, group string) (most uint32, ok bool) {
	i, ok := slices.BinarySearchFunc(limits, group, func(g GroupLimit, name string) int { return cmp.Compare(g.Name, name) })
	if !ok {
		return 0, false
	}
	return limits[i].Most, true
}

// fits refuses a plan that can only be a mistake. It allows a task that is not on the drain's hosts, since
// tasks come and go while a caller plans.
func (p *Plan) fits(m *Machine, d *Drain) (refusal Outcome, ok bool) {
	limits := p.limitsOver(d.Limits)
	if len(d.tasks)+len(p.Steps) > MaxPlanned || len(limits) > MaxBulk {
		return Refusal(WrongState, "a drain's plan holds at most %d tasks and %d groups", MaxPlanned, MaxBulk), false
	}
	for _, s := range p.Steps {
		if refusal, pinned := m.refuseMove(s.Task); pinned {
			return refusal, false
		}
		_, limited := limitOf(limits, s.Group)
		switch to := m.byName[s.To]; {
		case s.Task == 0 || s.Task > m.feed.Table().Last():
			return Refusal(NotFound, "there is no task %v", s.Task), false
		case s.Group != "" && !limited:
			return Refusal(NotFound, "the plan has no limit for group %q", s.Group), false
		case s.To == "" && m.scheduler.ExplicitPlacement:
			return noPlacement, false
		case s.To == "":
		case to == nil || to.Retired:
			return noHost(s.To), false
		case d.has(to):
			return Refusal(NoTarget, "the plan moves task %v to host %q, which the drain empties", s.Task, s.To), false
		case m.amended && d.rulesOut(to):
			return Refusal(NoTarget, "the plan moves task %v to host %q, which is in an excluded rack or not among the drain's targets", s.Task, s.To), false
		}
	}
	return Outcome{}, true
}

func (d *Drain) rulesOut(h *Host) bool {
	_, listed := slices.BinarySearch(d.Targets, h.ID)
	return len(d.Targets) > 0 && !listed || slices.Contains(d.ExcludeRacks, h.Rack)
}

// strays reports whether the plan names a target that a drain rules out. That used to be allowed.
func (p *Plan) strays(m *Machine, d *Drain) bool {
	return slices.ContainsFunc(p.Steps, func(s Step) bool { return m.byName[s.To] != nil && d.rulesOut(m.byName[s.To]) })
}

func (op *StartDrain) amends(m *Machine) bool {
	targets, _ := op.targets(m)
	return op.hasUntold(m) || op.strays(m, &Drain{Targets: targets, ExcludeRacks: op.ExcludeRacks})
}

func (op *UpdateDrain) amends(m *Machine) bool {
	d, _ := m.changeable(op.ID)
	return d != nil && op.strays(m, d)
}

// A DrainTask is what a drain keeps about one task.
type DrainTask struct {
	Step
	Planned bool
	Setbacks
}

func codeDrainTask(c *codec, t *DrainTask) {
	codeStep(c, &t.Step)
	flag(c, &t.Planned)
	t.code(c)
}

func codeDrainTasks(c *codec, tasks *map[addr.ID]DrainTask) {
	all := slices.SortedFunc(maps.Values(*tasks), func(a, b DrainTask) int { return cmp.Compare(a.Task, b.Task) })
	if list(c, &all, codeDrainTask); c.in == nil {
		return
	}
	*tasks = make(map[addr.ID]DrainTask, len(all))
	for _, t := range all {
		(*tasks)[t.Task] = t
	}
}

// Task returns what the drain keeps about a task, which is nothing but its id for most.
func (d *Drain) Task(id addr.ID) DrainTask {
	t := d.tasks[id]
	t.Task = id
	return t
}

// Tasks yields those that are planned or have had a setback, in no order. Some may have been deleted.
func (d *Drain) Tasks() iter.Seq[DrainTask] { return maps.Values(d.tasks) }

// Holds reports whether a group's limit lets none of its tasks move.
func (d *Drain) Holds(group string) bool {
	most, _ := limitOf(d.Limits, group)
	return most == 0
}

// HeldGroup returns a task's group if its limit is 0 in some drain of the task's host, and otherwise "".
func (h *Host) HeldGroup(task addr.ID) string {
	for _, d := range h.drains {
		if group := d.tasks[task].Group; group != "" && d.Holds(group) {
			return group
		}
	}
	return ""
}

// heldBack refuses to move a task whose group has no room in some drain of its host, other than the one given.
func (m *Machine) heldBack(t addr.Mapping, except *Drain) (refusal Outcome, held bool) {
	from := m.byLocator[t.Locator]
	if from == nil {
		return Outcome{}, false
	}
	for _, d := range from.drains {
		switch group := d.tasks[t.ID].Group; {
		case d == except || group == "" || m.Room(d, group) > 0:
		case d.Holds(group):
			return Refusal(WrongState, "drain %s holds the group %q of task %v back", d.ID(), group, t.ID), true
		default:
			return Refusal(Overloaded, "the group %q of task %v has as many moves open as drain %s allows", group, t.ID, d.ID()), true
		}
	}
	return Outcome{}, false
}

// Covers reports whether it is for the drain to move a task, and not for someone else.
func (m *Machine) Covers(d *Drain, t DrainTask) bool {
	return d.Mode != MoveNone && (t.Planned || d.Mode == MoveAll) && (t.To != "" || !m.scheduler.ExplicitPlacement)
}

// setTask is the only way to change what a drain keeps about a task.
func (m *Machine) setTask(d *Drain, t DrainTask) {
	if old, ok := d.tasks[t.Task]; ok {
		m.addToSum(d, -hash(m, d.Serial, &old, codeDrainTask))
		m.countInGroup(d, t.Task, -1)
		delete(d.tasks, t.Task)
	}
	if t.Planned || t.Detail != "" {
		kept := t // so that only this path allocates
		d.tasks[t.Task] = kept
		m.addToSum(d, hash(m, d.Serial, &kept, codeDrainTask))
		m.countInGroup(d, t.Task, 1)
	}
}

// countInGroup counts a task towards its group's limit, or with -1 takes that back, if it has a move open
// off one of the drain's hosts.
func (m *Machine) countInGroup(d *Drain, task addr.ID, n int) {
	group := d.tasks[task].Group
	if group == "" {
		return
	}
	if mv := m.MoveOf(task); n < 0 || mv == nil || !slices.Contains(m.Host(mv.From).drains, d) {
		delete(d.moving[group], task)
		return
	}
	if d.moving[group] == nil {
		d.moving[group] = make(map[addr.ID]bool)
	}
	d.moving[group][task] = true
}

// A Replan says that a drain's plan or settings have changed.
type Replan struct {
	Drain *Drain
	Tasks []addr.ID // nil if it may concern any task
}

func (m *Machine) replanned(d *Drain, tasks []addr.ID) {
	if m.effects != nil {
		m.effects.Replans = append(m.effects.Replans, Replan{d, tasks})
	}
	m.drainChanged(d)
}

// UpdateDrain changes an open drain. Moves that have begun go on as they were.
type UpdateDrain struct {
	ID string
	// Plan replaces the steps of its tasks and the limits of its groups. Its tasks are tried afresh.
	Plan
	Unplan   []addr.ID
	Over     *time.Duration
	Parallel *uint32
	Pause    bool
	// Resume also has every task tried afresh, whether or not the drain was paused.
	Resume                bool
	AllowCold, ForbidCold bool           // the second takes the first back
	Deadline              *time.Duration // from now; zero removes it
	Bandwidth             *uint64
	MaxStall              *time.Duration // zero is the default; a change has every task tried afresh
}

func (*UpdateDrain) opcode() opcode { return opUpdateDrain }

func (op *UpdateDrain) code(c *codec) {
	text(c, &op.ID)
	op.Plan.code(c)
	list(c, &op.Unplan, number)
	optional(c, &op.Over)
	optional(c, &op.Parallel)
	flag(c, &op.Pause)
	flag(c, &op.Resume)
	added(c, edition3, func() {
		flag(c, &op.AllowCold)
		flag(c, &op.ForbidCold)
		optional(c, &op.Deadline)
		optional(c, &op.Bandwidth)
	})
	added(c, edition5, func() { optional(c, &op.MaxStall) })
}

func optional[T integer](c *codec, v **T) {
	set := *v != nil
	if flag(c, &set); !set {
		return
	}
	if c.in != nil {
		*v = new(T)
	}
	number(c, *v)
}

func (op *UpdateDrain) check() error {
	switch {
	case op.Pause && op.Resume:
		return errors.New("a drain cannot be both paused and resumed")
	case len(op.Unplan) > MaxBulk:
		return checkBulk(len(op.Unplan))
	}
	return cmp.Or(checkDrainID(op.ID), op.Plan.check(), checkOver(*cmp.Or(op.Over, new(time.Duration))),
		checkDeadline(*cmp.Or(op.Deadline, new(time.Duration))), checkBandwidth(*cmp.Or(op.Bandwidth, new(uint64))),
		checkMaxStall(*cmp.Or(op.MaxStall, new(time.Duration))))
}

// overruled refuses a change that would have no effect, because an earlier drain moves the tasks.
func (op *UpdateDrain) overruled(m *Machine, d *Drain) (refusal Outcome, ok bool) {
	waitsAt := func(h *Host) bool {
		return h != nil && d.Mode != MoveNone && h.MovedBy() != d && slices.Contains(h.drains, d) && !h.empty()
	}
	refuse := func(h *Host) (Outcome, bool) {
		return Refusal(Conflict, "drain %s is emptying host %q, and this one waits for it; change or cancel that one", h.MovedBy().ID(), h.Name), true
	}
	for _, s := range op.Steps {
		if t, _ := m.feed.Table().Get(s.Task); waitsAt(m.byLocator[t.Locator]) {
			return refuse(m.byLocator[t.Locator])
		}
	}
	misses := func(first *Drain) bool {
		if op.Deadline != nil && *op.Deadline > 0 {
			return !first.hasDeadline() || first.Deadline-m.Since(first.Begun) > *op.Deadline
		}
		return op.AllowCold && !first.AllowsCold()
	}
	for _, id := range d.Hosts { // as for a new drain, since that host would miss the deadline unnoticed
		h := m.Host(id)
		if m.edition >= edition6 && waitsAt(h) && misses(h.MovedBy()) {
			return refuse(h)
		}
	}
	var waiting *Host
	for _, id := range d.Hosts {
		if h := m.Host(id); waitsAt(h) {
			waiting = h
		} else if h.MovedBy() == d && !h.empty() { // so its pace matters
			return Outcome{}, false
		}
	}
	if waiting != nil && (op.AllowCold || op.Deadline != nil || op.Bandwidth != nil || op.MaxStall != nil) {
		return refuse(waiting)
	}
	if waiting != nil {
		if first := waiting.MovedBy(); op.Pause || op.Over != nil && *op.Over != first.Over || op.Parallel != nil && *op.Parallel != first.Parallel {
			return refuse(waiting)
		}
	}
	return Outcome{}, false
}

func (op *UpdateDrain) apply(m *Machine, _ request) Outcome {
	d, refusal := m.changeable(op.ID)
	if d == nil {
		return refusal
	}
	if refusal, ok := op.fits(m, d); !ok {
		return refusal
	}
	if refusal, overruled := op.overruled(m, d); overruled {
		return refusal
	}
	stallLimit, deadline := m.ownStallLimit(d), d.Deadline
	d.MaxStall = *cmp.Or(op.MaxStall, &d.MaxStall)
	d.Limits, d.Paused = op.limitsOver(d.Limits), op.Pause || d.Paused && !op.Resume
	d.Over, d.Parallel = *cmp.Or(op.Over, &d.Over), *cmp.Or(op.Parallel, &d.Parallel)
	d.Bandwidth = *cmp.Or(op.Bandwidth, &d.Bandwidth)
	d.AllowCold = (d.AllowCold || op.AllowCold) && !op.ForbidCold
	if op.Deadline != nil {
		if d.Deadline = *op.Deadline; d.Deadline > 0 {
			d.Deadline += m.Since(d.Begun)
		}
	}
	m.rehashHeader(d)
	changed := append([]addr.ID{}, op.Unplan...)
	for _, id := range op.Unplan {
		m.setTask(d, DrainTask{Step: Step{Task: id}})
	}
	for _, s := range op.Steps {
		m.setTask(d, DrainTask{Step: s, Planned: true})
		changed = append(changed, s.Task)
	}
	if op.Resume || m.edition >= edition5 && m.ownStallLimit(d) != stallLimit {
		for _, t := range slices.Collect(d.Tasks()) {
			m.setTask(d, DrainTask{Step: t.Step, Planned: t.Planned})
		}
		changed = nil
	} else if m.edition >= edition6 && deadline > 0 && (d.Deadline == 0 || d.Deadline > deadline+leastReprieve) {
		changed = append(changed, m.forgetColdTries(d)...)
	}
	m.replanned(d, changed)
	return Outcome{Status: Committed}
}
