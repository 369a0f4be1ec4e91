package containers

import "fmt"

// An Engine is what carries a task's processes to another host, by the product's name for it.
type Engine string

// Check refuses any but the product's engines, and none.
func (e Engine) Check() error {
	if e != "" && e != "standby" && e != "criu" {
		return fmt.Errorf("%q is not an engine; want standby or criu", e)
	}
	return nil
}

// prefix returns the words that make a command's agent try the engine first.
func (e Engine) prefix() []string {
	if e == "" {
		return nil
	}
	return []string{"env", "PERCH_ENGINE=" + string(e)}
}
