version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["$all", "!$test", "!**/harness/**", "!**/tests/**", "!**/cmd/**"]
          deny:
            - pkg: perch.example/perch/harness
              desc: the product never depends on what measures it
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # A test's cleanup has nobody to report to.
      - path: _test\.go
        linters: [errcheck]
        source: \.Close\(\)

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt]
