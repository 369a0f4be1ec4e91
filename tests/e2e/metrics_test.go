package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"perch.example/perch/internal/testkit/testnet"
)

const monitoring = "../../packaging/monitoring"

// A monitored node serves its metrics at a loopback address of its own.
type monitored struct {
	*process
	at string
}

func (n monitored) get(path string) (code int, body string) {
	res, err := http.Get("http://" + n.at + path)
	if err != nil {
		return 0, err.Error()
	}
	defer res.Body.Close()
	return res.StatusCode, string(must(io.ReadAll(res.Body)))
}

func (n monitored) answers(path string, want int) func() bool {
	return func() bool {
		code, _ := n.get(path)
		return code == want
	}
}

// scrape returns each series' value, summed over some nodes.
func scrape(nodes ...monitored) map[string]float64 {
	all := make(map[string]float64)
	for _, n := range nodes {
		code, body := n.get("/metrics")
		for line := range strings.Lines(body) {
			if i := strings.LastIndexByte(line, ' '); code == http.StatusOK && line[0] != '#' {
				all[line[:i]] += must(strconv.ParseFloat(strings.TrimSpace(line[i:]), 64))
			}
		}
	}
	return all
}

func TestMetricsAndHealthThroughAClustersLife(t *testing.T) {
	s := newShell(t)
	dir, at := t.TempDir(), testnet.Locators(12)
	s.run("keygen", dir, "--replicas", fmt.Sprintf("%v,%v,%v", at[0], at[1], at[2]))
	s.env = append(s.env, "PERCH_CLUSTER="+dir)
	start := func(i int, args ...string) monitored {
		n := monitored{at: at[6+i].String()}
		n.process = s.start(append(args, "--listen", at[i].String(), "--metrics-listen", n.at, "--json")...)
		s.eventually("it is alive", n.answers("/livez", http.StatusOK))
		return n
	}
	replica := func(i int) monitored {
		disk := []string{"--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()}
		s.run(append([]string{"store", "init", "--listen", at[i].String()}, disk...)...)
		return start(i, append([]string{"store"}, disk...)...)
	}

	hosts := []monitored{start(4, "host", "--name", "a", "--rack", "r1"), start(5, "host", "--name", "b", "--rack", "r2")}
	router, replicas := start(3, "router"), []monitored{replica(0)}
	for _, n := range []monitored{hosts[0], router, replicas[0]} {
		if code, why := n.get("/readyz"); code != http.StatusServiceUnavailable {
			t.Errorf("without a store, %v answers %d %s", n.Args, code, why)
		}
	}
	replicas = append(replicas, replica(1), replica(2))
	all := slices.Concat(replicas, hosts, []monitored{router})
	for _, n := range all {
		s.eventually("it is ready", n.answers("/readyz", http.StatusOK))
	}
	s.awaitHealth()
	series := len(scrape(hosts[0])) + len(scrape(replicas[0]))

	// A drain under a stream, scraped all the while.
	s.run("task", "create", "--count", "99", "--host", "a")
	stream := s.start("stream", s.run("task", "create", "-q", "--host", "a"))
	var drain *process
	s.eventually("every move is counted", func() bool {
		fmt.Fprintln(stream.stdin, "hello")
		s.contains(stream.line(), "hello")
		if drain == nil {
			drain = s.start("drain", "a", "--over", "500ms")
		}
		got := scrape(all...)
		return got[`perch_host_freeze_seconds_bucket{le="30"}`] >= 100 && got[`perch_store_tasks{state="moving"}`] == 0
	})
	got := scrape(all...)
	for name, least := range map[string]float64{
		`perch_store_moves_total{outcome="committed"}`: 50, "perch_store_move_seconds_count": 50, // an election may hide some
		"perch_store_commit_seconds_count":             3,
		`perch_host_task_packets_total{path="direct"}`: 1, "perch_router_forwarded_packets_total": 1, "perch_host_cache_entries": 1,
		"perch_router_mappings": 100, "perch_store_leader": 1,
	} {
		if got[name] < least {
			t.Errorf("%s is %v, want at least %v", name, got[name], least)
		}
	}
	if now := len(scrape(hosts[0])) + len(scrape(replicas[0])); now != series {
		t.Errorf("with tasks there are %d series, and without there were %d", now, series)
	}
	checkQueries(t, got)
	t.Run("promtool finds the metrics well named", func(t *testing.T) {
		for _, n := range []monitored{replicas[0], router, hosts[0]} {
			_, body := n.get("/metrics")
			promtool(t, body, "check", "metrics")
		}
	})

	for i, margin := range []float64{1, 0, -1} {
		if i > 0 {
			replicas[i].stop(syscall.SIGKILL)
		}
		s.eventually(fmt.Sprint("the margin is ", margin), func() bool {
			got, shown := scrape(replicas[0])["perch_store_majority_margin"]
			return shown && got == margin
		})
	}
	s.eventually("the last replica is not ready", replicas[0].answers("/readyz", http.StatusServiceUnavailable))
	s.eventually("it is still alive", replicas[0].answers("/livez", http.StatusOK))
	s.eventually("a host needs no majority", hosts[1].answers("/readyz", http.StatusOK))

	failed := s.exits(exitFailed, "host", "--listen", at[11].String(), "--rack", "r", "--metrics-listen", router.at, "--json")
	logs := failed.stderr
	for _, n := range all {
		n.stop(syscall.SIGTERM)
		logs += n.stderr.String()
	}
	s.contains(logs, `"msg":"failed"`, "address already in use")
	for line := range strings.Lines(logs) {
		var entry struct{ Time, Level, Msg, Role, Node string }
		if err := json.Unmarshal([]byte(line), &entry); err != nil || entry.Role == "" || entry.Node == "" {
			t.Errorf("a log has %s", line)
		}
	}
}

// queries returns those of the dashboard and of the alerts, and the alerts' names.
func queries() (all, alerts []string) {
	var files struct {
		Panels []struct{ Targets []struct{ Expr string } }
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile(monitoring+"/dashboard.json")), &files))
	must(0, yaml.Unmarshal(must(os.ReadFile(monitoring+"/alerts.yaml")), &files))
	for _, p := range files.Panels {
		for _, target := range p.Targets {
			all = append(all, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	for _, g := range files.Groups {
		for _, r := range g.Rules {
			all, alerts = append(all, r.Expr), append(alerts, r.Alert)
		}
	}
	return all, alerts
}

// checkQueries demands that each metric and label value in a query is in a real scrape, and that each of
// Perch's own metrics is in the docs.
func checkQueries(t *testing.T, scraped map[string]float64) {
	exists := func(name, label string) bool {
		for series := range scraped {
			if own, labels, _ := strings.Cut(series, "{"); own == name && strings.Contains(labels, label) {
				return true
			}
		}
		return false
	}
	selector, matcher := regexp.MustCompile(`(perch_\w+)(\{.*?\})?`), regexp.MustCompile(`(\w+)[!=~]+"(.*?)"`)
	all, _ := queries()
	for _, query := range all {
		selectors := selector.FindAllStringSubmatch(query, -1)
		if len(selectors) == 0 {
			t.Errorf("%s names no metric", query)
		}
		for _, s := range selectors {
			if !exists(s[1], "") {
				t.Errorf("no node has %s, of %s", s[1], query)
			}
			for _, m := range matcher.FindAllStringSubmatch(s[2], -1) {
				for value := range strings.SplitSeq(m[2], "|") {
					if label := fmt.Sprintf("%s=%q", m[1], value); !exists(s[1], label) {
						t.Errorf("%s never has %s", s[1], label)
					}
				}
			}
		}
	}
	docs, suffix := string(must(os.ReadFile("../../docs/reference/monitoring.md"))), regexp.MustCompile(`(_bucket|_sum|_count)?(\{.*)?$`)
	for series := range scraped {
		if name := suffix.ReplaceAllString(series, ""); strings.HasPrefix(name, "perch_") && !strings.Contains(docs, "`"+name+"`") {
			t.Errorf("docs/reference/monitoring.md lacks %s", name)
		}
		if reason, ok := strings.CutPrefix(series, `perch_drops_total{reason="`); ok && !strings.Contains(docs, "`"+strings.TrimSuffix(reason, `"}`)+"`") {
			t.Errorf("docs/reference/monitoring.md lacks %s", series)
		}
	}
}

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on the PATH; .ci/run installs it")
	}
	cmd := exec.Command("promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %q: %v\n%s", args, err, out)
	}
}

func TestAlertsAndDashboard(t *testing.T) {
	all, alerts := queries()
	for _, file := range []string{monitoring + "/alerts_test.yaml", "../../docs/reference/monitoring.md"} {
		for _, alert := range alerts {
			if !strings.Contains(string(must(os.ReadFile(file))), alert) {
				t.Errorf("%s lacks %s", file, alert)
			}
		}
	}
	// promtool parses a query only as part of a rule.
	rules, asRules := "groups:\n- name: all\n  rules:\n", filepath.Join(t.TempDir(), "rules.yaml")
	for i, query := range all {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	must(0, os.WriteFile(asRules, []byte(rules), 0o600))
	promtool(t, "", "check", "rules", monitoring+"/alerts.yaml", asRules)
	promtool(t, "", "test", "rules", monitoring+"/alerts_test.yaml")
}
