package scenario

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Each kind of draw has its own key, so that adding a draw of one kind changes no other.
const (
	keyRank = iota + 1
	keySender
	keyReceiver
	keyGap
	keySize
	keyState
	keyFreeze
)

// Plan answers every seeded question about a scenario. Making one costs about as much as sorting the racks that the
// scenario's groups name, and it is safe for concurrent use. Tasks are numbered from 0, as in Fleet.
type Plan struct {
	*Scenario
	ranks       shuffle
	racks       map[int][]int // the tasks of each rack that a group sends to, most popular first
	groupEnds   []int         // the slot after each group's last
	peerHorizon func() float64
}

// NewPlan returns the plan for s, which must not change afterwards.
func NewPlan(s *Scenario) *Plan {
	p := &Plan{Scenario: s, racks: map[int][]int{}}
	p.ranks = newShuffle(s.Fleet.Tasks, p.hash(keyRank, 0, 0))
	p.peerHorizon = sync.OnceValue(func() float64 { return p.popularity().horizon(s.Traffic.PeersPerHost) })
	for _, g := range s.Traffic.Streams {
		p.groupEnds = append(p.groupEnds, p.Slots()+g.Count)
		if g.To.Kind == TasksInRack && p.racks[g.To.N] == nil {
			ranks := p.Tasks(g.To)
			for i, task := range ranks {
				ranks[i] = p.Rank(task)
			}
			slices.Sort(ranks)
			p.racks[g.To.N] = p.byRank(ranks)
		}
	}
	return p
}

func (p *Plan) hash(key, a, b uint64) uint64 { return Hash(uint64(p.Seed), key, a, b) }
func (p *Plan) popularity() zipf             { return zipf{p.Fleet.Tasks, p.Traffic.Zipf} }

// byRank replaces each rank with its task.
func (p *Plan) byRank(ranks []int) []int {
	for i, rank := range ranks {
		ranks[i] = p.ranks.forward(rank)
	}
	return ranks
}

// Rand returns a generator that depends only on the seed, purpose and n.
func (p *Plan) Rand(purpose string, n int) *rand.Rand {
	h := fnv.New64a()
	_, _ = h.Write([]byte(purpose))
	return rand.New(rand.NewPCG(p.hash(h.Sum64(), uint64(n), 0), p.hash(h.Sum64(), uint64(n), 1)))
}

// Rank returns the popularity of a task; 0 is the most popular.
func (p *Plan) Rank(task int) int { return p.ranks.backward(task) }

// Count returns how many tasks sel names.
func (p *Plan) Count(sel TaskSelector) int { return sel.size(p.Fleet) }

// Task returns the i'th of the tasks that sel names.
func (p *Plan) Task(sel TaskSelector, i int) int {
	switch sel.Kind {
	case TasksInRack:
		first, _ := p.Fleet.RackTasks(sel.N)
		return first + i
	case HottestTasks:
		return p.ranks.forward(i)
	default:
		return i
	}
}

// Tasks returns all the tasks that sel names.
func (p *Plan) Tasks(sel TaskSelector) []int {
	tasks := make([]int, p.Count(sel))
	for i := range tasks {
		tasks[i] = p.Task(sel, i)
	}
	return tasks
}

// Peers returns the distinct tasks that a host resolves before the clock starts.
func (p *Plan) Peers(host int) []int {
	return p.byRank(p.popularity().distinct(p.Traffic.PeersPerHost, p.peerHorizon(), p.Rand("peers", host)))
}

// Nodes returns the nodes that sel names, given the replica that leads now. Spare hosts are never selected.
func (p *Plan) Nodes(sel NodeSelector, leader int, rng *rand.Rand) []Node {
	f := p.Fleet
	var picked []int
	switch sel.Kind {
	case Zone:
		return f.zoneNodes(sel.N)
	case OneHost, OneRouter:
		picked = []int{sel.N}
	case Rack:
		for host, end := f.RackHosts(sel.N); host < end; host++ {
			picked = append(picked, host)
		}
	case RandomHosts, AllHosts:
		picked = rng.Perm(f.Hosts)[:cmp.Or(sel.N, f.Hosts)]
	case RandomRouters, AllRouters:
		picked = rng.Perm(f.Routers)[:cmp.Or(sel.N, f.Routers)]
	case StoreLeader:
		picked = []int{leader}
	case StoreFollowers:
		picked = p.followers(leader, rng)[:sel.N]
	case StoreMajority:
		picked = append(p.followers(leader, rng)[:f.StoreReplicas/2], leader)
	case StoreAll:
		picked = rng.Perm(f.StoreReplicas)
	}
	slices.Sort(picked)
	nodes := make([]Node, len(picked))
	for i, index := range picked {
		nodes[i] = Node{sel.Role(), index}
	}
	return nodes
}

func (p *Plan) followers(leader int, rng *rand.Rand) []int {
	return slices.DeleteFunc(rng.Perm(p.Fleet.StoreReplicas), func(i int) bool { return i == leader })
}

// StateSize returns the bytes of state of the task with this identifier.
func (p *Plan) StateSize(id uint64) int { return p.Moves.State.Pick(p.hash(keyState, id, 0)) }

// Freeze returns how long the runtime keeps the task with this identifier frozen at its n'th checkpoint.
func (p *Plan) Freeze(id uint64, n int) time.Duration {
	return p.Moves.Freeze.Pick(p.hash(keyFreeze, id, uint64(n)))
}
