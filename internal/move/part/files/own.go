package files

// Own returns a test for the paths that a move will take along, unless the target shares them: those in the program's own
// directories, and the names that it has changed.
func (r *Recorder) Own() (func(path string) bool, error) {
	h, err := r.heard()
	dirs, _ := h.volumes.locate()
	dirs = append(dirs, h.madeDirs()...)
	return func(path string) bool { return withinAny(path, dirs) || h.use(path).has(changed) }, err
}
