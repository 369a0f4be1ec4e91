package scenario

import (
	"math"
	"os"
	"strings"
	"testing"
	"time"
)

const containerRack = "../../scenarios/container-rack.yaml"

func TestContainersGetTheirGroupsWritesUnevenly(t *testing.T) {
	s, err := Load(containerRack)
	if err != nil {
		t.Fatal(err)
	}
	s.Scale(0.5)
	p, rates, onFirst := NewPlan(s), map[*ContainerGroup]float64{}, 0
	all := p.AllContainers()
	for _, c := range all {
		rates[c.Group] += c.Rate / float64(c.Group.Count)
		onFirst += 1 - c.Host
	}
	if len(all) != 51 || s.Fleet.Tasks != 51 || onFirst != 26 || all[0].Data != 4<<30 {
		t.Errorf("%d containers, %d on the first host, and the first is %+v", len(all), onFirst, all[0])
	}
	for g, rate := range rates {
		if math.Abs(rate-g.Rate) > 0.01 {
			t.Errorf("%s has the rate %v", g.Name, rate)
		}
	}
	var total time.Duration
	writes, most := map[int]int{}, 0
	for n := range 10_000 {
		gap, key := p.Write(all[0], 3, 1000, n)
		writes[key]++
		total, most = total+gap, max(most, writes[key])
	}
	if total.Round(20*time.Second) != 200*time.Second || most/200 != 6 { // 50 a second, and 13% for the first of 1,000
		t.Errorf("they took %v, and the busiest key got %d", total, most)
	}
}

func TestMistakesAboutContainersAreNamed(t *testing.T) {
	text, err := os.ReadFile(containerRack)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range [][3]string{
		{"tasks: 100", "tasks: 99", "100 containers"}, {"10Gbit", "10GB", "want a rate"}, {"8GiB", "8", "want a size"}, {"8GiB", `"0,8GiB"`, "want a size"},
		{"name: jvm", "name: ../jvm", "small letters"}, {"name: jvm", "name: node", "already"}, {"then: kill", "then: reuse", "one event"},
		{"traffic: {zipf: 1.0}", "network: {loss: 0.1}", "of network only delay"}, {"program: jvm", "program: sh", "want"},
		{"traffic: {zipf: 1.0}", "moves: {state: 1}", "no moves"}, {"events:", "events:\n  - {at: 1s, drain: {rack: 0}}", "one event"},
		{"events:", "events:\n  - {at: 1s, kill: {nodes: host:1}}", "outside rack 0"},
		{"events:", "events:\n  - {at: 1s, kill: {nodes: router:0, restart_after: 1s}}", "no restart"},
		{"events:", "events:\n  - {at: 1s, kill: {nodes: store:leader}}\n  - {at: 9s, kill: {nodes: store:leader}}", "without a majority"},
	} {
		if _, err := Parse([]byte(strings.Replace(string(text), c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gave %v", c[1], err)
		}
	}
}
