package supervisor

import (
	"path/filepath"

	"perch.example/perch/internal/task/criu"
)

// pipeline returns a workload's mover, with all that travels beside its images.
func (s *supervisor) pipeline(scratch string, w criu.Workload) *criu.Pipeline {
	return criu.NewPipeline(filepath.Join(scratch, "images"), w)
}
