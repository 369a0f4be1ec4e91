package podman

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// Podman exports no pod. So one is made anew from what Podman says of it, and refused unless Podman then says the same.

type pod struct {
	ID, Name string
	// Said is all that `podman pod inspect` prints.
	Said  json.RawMessage
	Infra container
	// Sysctl is the infra container's, which neither inspection shows.
	Sysctl map[string]string
	// BoundFiles are those sources of its bind mounts that are not directories.
	BoundFiles []string `json:",omitempty"`
}

type podSettings struct {
	ID, Name, InfraContainerID string
	Hostname, CgroupParent     string
	ExitPolicy, RestartPolicy  string
	Labels                     map[string]string
	SharedNamespaces           []string
	NumContainers              int
	Mounts                     []mount
	CPUPeriod                  int64    `json:"cpu_period"`
	CPUQuota                   int64    `json:"cpu_quota"`
	CPUShares                  int64    `json:"cpu_shares"`
	CPUs                       string   `json:"cpuset_cpus"`
	Memory                     int64    `json:"memory_limit"`
	Swap                       int64    `json:"memory_swap"`
	Security                   []string `json:"security_opt"`
	InfraConfig                struct {
		DNSServer, DNSSearch, DNSOption, HostAdd, Networks []string
		NoManageHosts, NoManageResolvConf                  bool
	}
}

// hasBuiltInImage reports whether a container is the pause container that every Podman builds for itself.
func (c container) hasBuiltInImage() bool {
	return c.IsInfra && (c.ImageName == "" || strings.HasPrefix(c.ImageName, "localhost/podman-pause:"))
}

func (e Engine) inspectPod(ctx context.Context, name string) (s podSettings, said json.RawMessage, err error) {
	all, err := inspect[json.RawMessage](ctx, e, "pod", name)
	if err != nil {
		return s, nil, err
	}
	return s, all[0], json.Unmarshal(all[0], &s)
}

func (e Engine) exportPod(ctx context.Context, infra container) (*pod, error) {
	s, said, err := e.inspectPod(ctx, infra.Pod)
	if err != nil {
		return nil, err
	}
	config, err := runc.ReadConfig(infra.StaticDir)
	if err != nil {
		return nil, err
	}
	p := &pod{ID: s.ID, Name: s.Name, Said: said, Infra: infra, Sysctl: config.Linux.Sysctl}
	for _, m := range infra.Mounts {
		if source, err := os.Stat(m.Source); err == nil && !source.IsDir() { // the copying of files reports a failure
			p.BoundFiles = append(p.BoundFiles, m.Source)
		}
	}
	return p, nil
}

// holdPlaces makes the missing sources of the pod's bind mounts. Podman makes no pod without them, and they arrive later.
func (p *pod) holdPlaces() (made placeholders, err error) {
	for _, m := range p.Infra.Mounts {
		if m.Type == "bind" && err == nil {
			err = made.add(m.Source, slices.Contains(p.BoundFiles, m.Source))
		}
	}
	return made, err
}

// placeholders are paths, with each directory before what it holds.
type placeholders []string

func (p *placeholders) add(path string, isFile bool) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := p.add(filepath.Dir(path), false)
	if err == nil && isFile {
		err = unix.Mknod(path, unix.S_IFREG, 0)
	} else if err == nil {
		err = os.Mkdir(path, 0o755)
	}
	if err == nil {
		*p = append(*p, path)
	}
	return err
}

// remove spares any that another has filled.
func (p placeholders) remove() {
	for _, path := range slices.Backward(p) {
		if now, err := os.Lstat(path); err == nil && (now.IsDir() || now.Size() == 0) {
			_ = os.Remove(path) // the copying of files judges what stays
		}
	}
}

func (p *pod) flags(n *transit.Note) ([]string, error) {
	var s podSettings
	if err := json.Unmarshal(p.Said, &s); err != nil {
		return nil, err
	}
	flags := labelFlags(s.Labels, n.Token)
	add := func(name string, values ...string) {
		for _, value := range values {
			if value != "" && value != "0" && value != "false" {
				flags = append(flags, "--"+name+"="+value)
			}
		}
	}
	add("name", s.Name)
	add("hostname", s.Hostname)
	add("cgroup-parent", s.CgroupParent)
	add("exit-policy", s.ExitPolicy)
	add("restart", s.RestartPolicy)
	add("share", strings.Join(slices.DeleteFunc(s.SharedNamespaces, func(name string) bool { return name == "cgroup" }), ","))
	add("cpu-shares", fmt.Sprint(s.CPUShares))
	add("cpuset-cpus", s.CPUs)
	add("memory", fmt.Sprint(s.Memory))
	add("memory-swap", fmt.Sprint(s.Swap))
	add("security-opt", s.Security...)
	add("shm-size", fmt.Sprint(p.Infra.HostConfig.ShmSize))
	add("network", s.InfraConfig.Networks...)
	add("dns", s.InfraConfig.DNSServer...)
	add("dns-search", s.InfraConfig.DNSSearch...)
	add("dns-option", s.InfraConfig.DNSOption...)
	add("add-host", s.InfraConfig.HostAdd...)
	add("no-hosts", fmt.Sprint(s.InfraConfig.NoManageHosts))
	for name, value := range p.Sysctl {
		add("sysctl", `"`+name+"="+strings.ReplaceAll(value, `"`, `""`)+`"`) // the flag takes a line of CSV
	}
	if s.InfraConfig.NoManageResolvConf {
		add("dns", "none")
	}
	if s.CPUQuota > 0 && s.CPUPeriod > 0 {
		add("cpus", fmt.Sprint(float64(s.CPUQuota)/float64(s.CPUPeriod)))
	}
	if !n.Allocated {
		add("ip6", n.Task.String())
	}
	if !p.Infra.hasBuiltInImage() {
		add("infra-image", p.Infra.ImageName)
		add("infra-command", strings.Join(append([]string{p.Infra.Path}, p.Infra.Args...), " "))
	}
	for _, m := range s.Mounts {
		volume := m.Source + ":" + m.Destination
		if m.Type == "volume" {
			volume = m.Name + ":" + m.Destination
		}
		if !m.RW {
			volume += ":ro"
		}
		add("volume", volume)
	}
	return flags, nil
}

// createPod starts the pod's pause container, and so has the task's network namespace attached.
func (e Engine) createPod(ctx context.Context, n *transit.Note, p *pod, save func() error) error {
	flags, err := p.flags(n)
	if err != nil {
		return err
	}
	held, err := p.holdPlaces()
	defer held.remove()
	if err != nil {
		return err
	}
	id, err := e(ctx, append([]string{"pod", "create"}, flags...)...)
	if err != nil {
		return err
	}
	made, said, err := e.inspectPod(ctx, strings.TrimSpace(string(id)))
	if err != nil {
		return err
	}
	n.Pod, n.Attached = made.ID, made.InfraContainerID
	n.Containers[0] = transit.Container{Ref: transit.Ref{Engine: transit.Podman, ID: made.InfraContainerID}, Pause: true}
	if err := errors.Join(samePod(p.Said, said), save()); err != nil {
		return err
	}
	return e.do(ctx, "start", made.InfraContainerID)
}

// samePod fails if two pods differ in more than their identity and history.
func samePod(source, target json.RawMessage) error {
	var a, b map[string]any
	if err := errors.Join(json.Unmarshal(source, &a), json.Unmarshal(target, &b)); err != nil {
		return err
	}
	own := strings.Fields("Id Created CreateCommand State CgroupPath InfraContainerID NumContainers Containers LockNumber")
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(a)), slices.Sorted(maps.Keys(b))) {
		if !slices.Contains(own, key) && !reflect.DeepEqual(canonical(a[key]), canonical(b[key])) {
			return fmt.Errorf("the pod's setting %s cannot be made on the target: it is %v, and would be %v", key, a[key], b[key])
		}
	}
	return nil
}

// canonical drops our label and the order of lists, which Podman takes from maps.
func canonical(value any) any {
	var entries []string
	switch value := value.(type) {
	case []any:
		for _, entry := range value {
			entries = append(entries, fmt.Sprint(canonical(entry)))
		}
	case map[string]any:
		for key, entry := range value {
			if entry := canonical(entry); key != transit.Label && entry != nil {
				entries = append(entries, fmt.Sprint(key, "=", entry))
			}
		}
	default:
		return value
	}
	if slices.Sort(entries); entries == nil {
		return nil
	}
	return entries
}

// removePod spares one that has been given another container. The target's may have been made just before a crash, so
// that only its label tells.
func (e Engine) removePod(ctx context.Context, n *transit.Note) error {
	filter := "id=" + n.Pod
	if n.Pod == "" {
		filter = "label=" + transit.Label + "=" + n.Token
	}
	found, err := e.list(ctx, "pod", "ps", "--quiet", "--no-trunc", "--filter", filter)
	if err != nil || len(found) == 0 {
		return err
	}
	s, _, err := e.inspectPod(ctx, found[0])
	if err != nil || s.NumContainers > 1 {
		return err
	}
	return e.do(ctx, "pod", "rm", "--force", "--ignore", "--time", "0", s.ID)
}
