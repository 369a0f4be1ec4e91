package supervisor

import (
	"context"
	"encoding/json"
	"fmt"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/mover"
)

// A program is a mover's workload that can also move cold, by the calls of cold.go.
type program struct {
	*criu.Program
	link   *link
	recipe *Recipe // nil if it came from release 0.4
}

// Assess implements criu.Assessor.
func (p *program) Assess(_ context.Context, _ []criu.Tree, report *mover.Report) error {
	if r := p.recipe; r != nil {
		report.Cold, report.ColdPolicy, report.StopTimeout = r.check() == nil, r.Policy, r.Timeout
		report.MaxStall = r.MaxStall
	}
	return nil
}

// Describe adds the recipe in every move, since a later one may be cold.
func (p *program) Describe(ctx context.Context, t mover.Task) (any, error) {
	if p.recipe != nil {
		names, err := readHostNames()
		if err != nil {
			return nil, fmt.Errorf("read the program's host name: %w", err)
		}
		p.recipe.Host = names
	}
	description := map[string]any{"recipe": p.recipe}
	if t.Cold {
		return description, nil
	}
	live, err := p.Program.Describe(ctx, t)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(live)
	if err != nil {
		return nil, err
	}
	return description, json.Unmarshal(text, &description)
}

// Adopt implements criu.Workload.
func (p *program) Adopt(ctx context.Context, t mover.Task, description json.RawMessage) ([]criu.Tree, error) {
	var d struct{ Recipe *Recipe }
	if err := json.Unmarshal(description, &d); err != nil && len(description) > 0 {
		return nil, fmt.Errorf("read how the program was started: %w", err)
	}
	if p.recipe = d.Recipe; p.recipe != nil {
		if err := p.link.tell("SetRecipe", p.recipe); err != nil {
			return nil, err
		}
	}
	if t.Cold {
		return p.Trees(ctx, t)
	}
	return p.Program.Adopt(ctx, t, description)
}

// Restore implements criu.Workload. CRIU runs among the program's processes, and what it does to files is not their doing.
func (p *program) Restore(ctx context.Context, t mover.Task, tree criu.Tree, images criu.Images) (int, error) {
	if err := p.link.tell("SetRestoring", true); err != nil {
		return 0, err
	}
	root, err := p.Program.Restore(ctx, t, tree, images)
	if err != nil { // Discard follows
		return root, err
	}
	return root, p.link.tell("SetRestoring", false)
}

// Load implements criu.Loader.
func (p *program) Load(context.Context, mover.Task) error { return p.link.tell("Load", none{}) }

// Stop implements criu.Stopper.
func (p *program) Stop(context.Context, mover.Task) error { return p.link.await("Stop") }
