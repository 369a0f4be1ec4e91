package main

import (
	"os"
	"path/filepath"
	"regexp"

	"perch.example/perch/tests/internal/queue"
)

var fuzzTarget = regexp.MustCompile(`(?m)^func Fuzz`)

// fuzzing plans the step fuzz, which runs each fuzz target briefly. `go test` instruments one package at a time.
func (p *plan) fuzzing() error {
	if !p.choice.mayHave("fuzz") {
		return nil
	}
	packages, err := listTestPackages(".")
	if err != nil {
		return err
	}
	cache, err := lines("go", "env", "GOCACHE")
	if err != nil {
		return err
	}
	for _, pkg := range packages {
		found, err := hasFuzzTarget(pkg)
		if err != nil {
			return err
		}
		if !found || !p.choice.mayHave("fuzz:"+pkg.dir) {
			continue
		}
		binary := p.tool(filepath.Join("fuzz", binaryName(pkg.dir)))
		build := p.background("build:fuzz:"+pkg.dir, "go", "test", "-c", "-fuzz", ".", "-ldflags", "-s -w", "-o", binary, pkg.importPath)
		build.Then = func() ([]*queue.Job, error) {
			return p.fuzzJobs(pkg, binary, filepath.Join(cache[0], "fuzz", pkg.importPath))
		}
		p.add(build)
	}
	return nil
}

func hasFuzzTarget(pkg testPackage) (bool, error) {
	for _, file := range pkg.files {
		text, err := os.ReadFile(file)
		if err != nil {
			return false, err
		}
		if fuzzTarget.Match(text) {
			return true, nil
		}
	}
	return false, nil
}

func (p *plan) fuzzJobs(pkg testPackage, binary, corpus string) ([]*queue.Job, error) {
	targets, err := lines(binary, "-test.list=^Fuzz")
	if err != nil {
		return nil, err
	}
	var jobs []*queue.Job
	for _, target := range targets {
		name := "fuzz:" + pkg.dir + ":" + target
		job := p.test(name, queue.Share(2), binary, "-test.run=^$", "-test.fuzz=^"+target+"$",
			"-test.fuzztime=20000x", "-test.fuzzminimizetime=100x", "-test.parallel=2", "-test.fuzzcachedir="+corpus)
		job.Dir = filepath.Join(p.checkout, pkg.dir)
		jobs = append(jobs, p.chosen(job)...)
	}
	return jobs, nil
}
