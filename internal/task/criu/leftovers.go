package criu

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
)

// This file finds what runc's checkpoint of a container would leave behind in silence.

// checkOneTree fails if a paused container has a process that its first did not start, since only that one's are dumped.
func (c *Container) checkOneTree() error {
	var all []int
	if err := c.ask(&all, "ps", "--format", "json", "--", c.id); err != nil {
		return err
	}
	dumped, err := tree(c.first)
	if err != nil {
		return err
	}
	for _, pid := range all {
		if slices.Contains(dumped, pid) {
			continue
		}
		if s, err := readStatus(pid); err != nil {
			return err
		} else if !s.ended {
			return fmt.Errorf("process %q was started in the container from outside, and would be left behind", s.name)
		}
	}
	return nil
}

// input returns the name of the pipe that a restore would replace with an empty one, if there is one. The container may have
// moved it to any descriptor, so only runc's note among the images tells.
func (c *Container) input(images Images) (string, error) {
	text, err := os.ReadFile(images.path("descriptors.json"))
	if err != nil {
		return "", err
	}
	var names [3]string
	if err := json.Unmarshal(text, &names); err != nil || !strings.HasPrefix(names[0], "pipe:") {
		return "", err
	}
	return names[0], nil
}
