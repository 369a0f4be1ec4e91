package containers

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/tests/known"
)

// These tests hold a move at each step before its outcome, and give the runtime a random command there. A command may fail. If it
// succeeds, the copy that lives must show its effect. No verdict depends on how long anything takes, or on whether the move commits.

var verbSeed = flag.Uint64("verb-seed", 1, "chooses the commands that are given at the steps of a move")

// An effect is what a command promises by succeeding.
type effect int

const (
	ends effect = iota
	pauses
	signals
	makesFile // /tmp/ROUND
	makesFileInVolume
	limitsMemory // to ROUND MiB
)

// A verb is a command, in which ROUND stands for a number that no other round has.
type verb struct {
	command string
	effect  effect
}

// A commandLine says how to work the container "web" under one runtime.
type commandLine struct {
	newSite func(*testing.T, ...func(*machine)) *site
	start   func(*machine) addr.ID
	// state prints "running" or "paused" for such a container. All three are for the shell, and remove has the network's settings in $0.
	state, resume, remove string
	verbs                 []verb
}

// signalServer notes each SIGHUP, and serves shells.
var signalServer = []string{"sh", "-c", `trap ': >/tmp/signalled' HUP; trap 'exit 7' TERM; nc -ll -p 7 -e sh & while :; do wait; done`}

var podmanCommands = commandLine{
	newSite: newPodmanSite,
	start: func(m *machine) addr.ID {
		m.run(slices.Concat(strings.Fields("podman run --detach --name web --network perch --volume /data --memory 100m"), []string{m.image}, signalServer)...)
		return m.addressOf("web")
	},
	state:  "podman ps --all --format {{.State}}",
	resume: "podman unpause web",
	remove: "podman rm --force --volumes --ignore --time 0 web",
	verbs: []verb{
		{"podman kill web", ends},
		{"podman stop --time 1 web", ends},
		{"podman rm --force --volumes --time 0 web", ends},
		{"podman pause web", pauses},
		{"podman kill --signal HUP web", signals},
		{"podman exec web busybox touch /tmp/ROUND", makesFile},
		{"podman cp /etc/containers/policy.json web:/tmp/ROUND", makesFile},
		{"podman cp /etc/containers/policy.json web:/data/ROUND", makesFileInVolume},
		{"podman update --memory ROUNDm --memory-swap 1g web", limitsMemory},
	},
}

var containerdCommands = commandLine{
	newSite: newContainerdSite,
	start: func(m *machine) addr.ID {
		id := m.attach()
		m.ctrRun("web", signalServer)
		return id
	},
	state:  "ctr task list",
	resume: "ctr task resume web",
	remove: `ctr task delete --force web; ctr container delete web
		echo "$0" | CNI_COMMAND=DEL CNI_CONTAINERID=web CNI_NETNS=/run/netns/web CNI_IFNAME=eth0 CNI_PATH=/ perch; ip netns delete web`,
	verbs: []verb{
		{"ctr task kill web", ends},
		{"ctr task kill --signal KILL web", ends},
		{"ctr task delete --force web", ends},
		{"ctr task pause web", pauses},
		{"ctr task kill --signal HUP web", signals},
		{"ctr task exec --exec-id ROUND web busybox touch /tmp/ROUND", makesFile},
	},
}

// The live moves are standbys', and CRIU's when CI plays these tests with a recent runc.

func TestPodmanAnswersRightlyAtEveryStepOfALiveMove(t *testing.T) {
	playVerbs(t, podmanCommands, live)
}

func TestPodmanAnswersRightlyAtEveryStepOfAColdMove(t *testing.T) {
	playVerbs(t, podmanCommands, cold)
}

func TestContainerdAnswersRightlyAtEveryStepOfALiveMove(t *testing.T) {
	playVerbs(t, containerdCommands, live)
}

func TestContainerdAnswersRightlyAtEveryStepOfAColdMove(t *testing.T) {
	playVerbs(t, containerdCommands, cold)
}

func TestAMoverEndsIfItsCheckIsCancelledWhileItStarts(t *testing.T) {
	s := newContainerdSite(t, withKillableMovers)
	id := containerdCommands.start(s.a)
	s.dial(id, 7)
	started, release := s.a.holdAt("mover: started")
	moved := s.beginMove(id, s.b)
	started()
	s.cancelMove(id)
	s.aborted(moved())
	_, _ = s.a.try("sh", "-c", containerdCommands.remove, s.a.plugin()) // awaitEmpty reports what that leaves.
	release()
	s.a.awaitEmpty()
}

func TestATaskDeleteFailsOnceItsContainerHasMoved(t *testing.T) {
	s, id := runtimes["containerd"](t, withKillableMovers)
	s.dial(id, 7)
	s.cold = true
	discarding, _ := s.a.holdAt("mover: discard")
	moved := s.beginMove(id, s.b)
	discarding()
	s.a.kill(agentWords) // It would remove the old copy in the end, however long its mover is held.
	s.check(moved())
	var symptom error
	if _, err := s.a.try("ctr", "task", "delete", "--force", "web"); err == nil {
		symptom = errors.New("the delete has succeeded, and the container runs on the target")
	}
	s.b.prints("RUNNING", "ctr", "task", "list")
	known.Fails(t, "task-delete-succeeds-just-after-a-move", symptom)
}

// A player moves one container to and fro, and replaces it whenever a command may have ended it.
type player struct {
	*site
	commandLine
	id    addr.ID
	at    *machine
	files []string // that commands have made in this container
	round int

	commandsGiven int
}

// A round is one move, with one command.
type round struct {
	step         string
	isTargetStep bool
	verb         verb
	onTarget     bool // The command is given there.
	cancel       bool // The move is cancelled while the command waits.
}

// playVerbs gives each machine's steps a site of their own. One after the other, they take ten minutes on crowded cores.
func playVerbs(t *testing.T, commands commandLine, cold bool) {
	need(t)
	t.Parallel()
	t.Run("source", func(t *testing.T) { playSteps(t, commands, cold, false) })
	t.Run("target", func(t *testing.T) { playSteps(t, commands, cold, true) })
}

func playSteps(t *testing.T, commands commandLine, cold, ofTarget bool) {
	p := &player{site: commands.newSite(t, withKillableMovers), commandLine: commands, round: 100}
	p.cold = cold
	p.replace()
	p.move(p.id, p.b)
	p.awaitOutcome()
	// TestATaskDeleteFailsOnceItsContainerHasMoved has the reason to leave these out.
	followsOutcome := func(step string) bool {
		return slices.Contains([]string{"mover: discard", "mover: left", "mover: tidy"}, step)
	}
	holder := p.a
	if ofTarget {
		holder = p.b
	}
	steps := slices.DeleteFunc(holder.takeSteps(), followsOutcome)
	for _, step := range steps {
		p.play(p.draw(step, ofTarget))
	}
	if p.commandsGiven <= len(steps)/2 {
		p.Errorf("the moves have reached only %d of %d steps", p.commandsGiven, len(steps))
	}
}

// draw goes by a step's name, since one run may meet a step that another does not.
func (p *player) draw(step string, isTargetStep bool) round {
	random := rand.New(rand.NewPCG(*verbSeed, uint64(crc32.ChecksumIEEE(fmt.Append(nil, filepath.Dir(p.Name()), step, isTargetStep)))))
	r := round{step: step, isTargetStep: isTargetStep, verb: p.verbs[random.IntN(len(p.verbs))], cancel: random.IntN(3) == 0}
	// To end the container that is arriving only aborts its move. TestACopyOnTheTargetFailsOrIsKept has the other exception.
	r.onTarget = random.IntN(4) == 0 && r.verb.effect != ends && !strings.HasPrefix(r.verb.command, "podman cp")
	return r
}

func (p *player) replace() {
	for _, m := range []*machine{p.a, p.b} {
		_, _ = m.try("sh", "-c", p.remove, m.plugin()) // Each part fails if there is nothing to remove.
		m.awaitEmpty()
	}
	p.id, p.at, p.files = p.start(p.a), p.a, nil
	p.visit(":", "")
}

// visit runs a line in the container, on a connection that no move meets.
func (p *player) visit(commands, words string) string {
	sh := p.dial(p.id, 7)
	defer sh.conn.Close()
	return sh.do(commands, words)
}

func (p *player) play(r round) {
	p.round++
	source, target := p.at, p.other(p.at)
	holder, asked := source, source
	if r.isTargetStep {
		holder = target
	}
	if r.onTarget {
		asked = target
	}
	_, release := holder.holdAt(r.step)
	isHeld := func() bool { return must(filepath.Glob(holder.path("kill.held"))) != nil }
	moved := make(chan error, 1)
	go func() { moved <- p.moveFirmly(p.id, target) }()
	p.eventually("the mover is at "+r.step, func() bool {
		return isHeld() || len(moved) > 0 && os.Remove(holder.path("kill")) == nil
	})
	if !isHeld() { // This move has had no such step.
		p.awaitOutcome()
		return
	}
	command := strings.ReplaceAll(r.verb.command, "ROUND", fmt.Sprint(p.round))
	answer := asked.begin(strings.Fields(command)...)
	p.commandsGiven++
	p.eventually(command+" has ended, or waits for the move", func() bool { return len(answer) > 0 || asked.holdsUp(command) })
	if r.cancel {
		p.tryCancel()
	}
	release()
	outcome, failure := <-moved, <-answer
	p.Logf("%+v: the command gave %.300v, and the move %.300v", r, failure, outcome)
	p.awaitOutcome()
	p.judge(r.verb.effect, failure == nil)
}

// tryCancel gives up soon, since a move that has let its target go can only end after its held step.
func (p *player) tryCancel() {
	ctx, cancel := context.WithTimeout(p.Context(), time.Second)
	defer cancel()
	if move := p.task(p.id).Move; move != nil {
		_ = p.store.CancelMove(ctx, client.CancelMoveRequest{ID: p.id, MoveID: move.MoveID})
	}
}

// holdsUp reports whether a command waits for a move: in perch-runc, for the lease that holds a copy back, or for Podman's lock.
func (m *machine) holdsUp(command string) bool {
	waitsInWrapper := func(p procfs.Proc) bool {
		name, _ := p.Comm() // It may have ended, or become runc.
		args, _ := p.CmdLine()
		isOwnersVerb := func(arg string) bool {
			return slices.Contains([]string{"kill", "exec", "pause", "update", "delete"}, arg)
		}
		return name == "perch-runc" && slices.ContainsFunc(args, isOwnersVerb)
	}
	waits := func() bool {
		own := m.processes(command)
		return slices.ContainsFunc(m.processes("perch-runc "), waitsInWrapper) ||
			slices.ContainsFunc(own, isBlockedOnLease) || strings.HasPrefix(command, "podman") && slices.ContainsFunc(own, isBlockedOnSharedLock)
	}
	if !waits() {
		return false
	}
	time.Sleep(200 * time.Millisecond) // One that only passes through should rather end first, so that runs are alike.
	return waits()
}

// awaitOutcome returns once neither machine has anything more to do for the move.
func (p *player) awaitOutcome() {
	p.eventually("the move has ended", func() bool { return p.task(p.id).State != client.TaskMoving })
	for _, m := range []*machine{p.a, p.b} {
		p.eventually(m.name+" has cleared up", func() bool {
			notes, err := transit.Notes{Disk: m.path("var/lib/perch-runc"), Memory: m.inside(transit.Machine.Memory)}.All()
			return err == nil && !slices.ContainsFunc(notes, func(n *transit.Note) bool { return n.Stage != transit.Resident })
		})
	}
	if task := p.task(p.id); task.State == client.TaskRunning && task.Host != p.at.name {
		_, _ = p.at.try("ip", "netns", "delete", "web") // which only containerd's first source has
		p.at = p.other(p.at)
	}
}

// stateOn returns "running", "paused" or nothing.
func (p *player) stateOn(m *machine) string {
	var out string
	p.eventually("the runtime lists its containers", func() bool {
		var err error
		out, err = m.try("sh", "-c", p.state)
		return err == nil
	})
	for _, word := range strings.Fields(strings.ToLower(out)) {
		if word == "running" || word == "up" {
			return "running"
		}
		if word == "paused" {
			return word
		}
	}
	return ""
}

func (p *player) judge(promised effect, succeeded bool) {
	if promised == ends {
		if succeeded {
			p.eventually("it runs nowhere", func() bool { return p.stateOn(p.a)+p.stateOn(p.b) == "" })
		}
		p.replace()
		return
	}
	state := p.stateOn(p.at)
	if promised == pauses && succeeded {
		p.equal("its state after a pause", state, "paused")
	}
	if promised == pauses && state == "paused" {
		p.at.run("sh", "-c", p.resume)
	}
	p.eventually("it runs only where its task is", func() bool { return p.stateOn(p.at) == "running" && p.stateOn(p.other(p.at)) == "" })
	if succeeded {
		p.checkEffect(promised)
	}
	want := strings.Join(p.files, " ")
	p.equal("the files that commands have made", p.visit("rm -f /tmp/signalled", fmt.Sprintf("$(for f in %s; do ls $f; done 2>&1)", want)), want)
}

func (p *player) checkEffect(promised effect) {
	switch promised {
	case signals:
		p.eventually("it has had the signal", func() bool { return p.visit(":", "$(ls /tmp/signalled 2>/dev/null)") != "" })
	case makesFile:
		p.files = append(p.files, fmt.Sprint("/tmp/", p.round))
	case makesFileInVolume:
		p.files = append(p.files, fmt.Sprint("/data/", p.round))
	case limitsMemory:
		if p.cold { // Podman forgets an update at any restart.
			return
		}
		const limit = "$(cat /sys/fs/cgroup/memory/memory.limit_in_bytes /sys/fs/cgroup/memory.max 2>/dev/null)"
		p.equal("its limit", p.visit(":", limit), fmt.Sprint(p.round<<20))
	}
}
