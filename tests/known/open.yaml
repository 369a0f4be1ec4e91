# The bugs that are still open, worst first within each kind. A bug leaves this list when its fix is merged.
# After a change, `go test ./tests/known -update` rewrites the README's known issues.
#
#   - name: plain-words
#     kind: lost data                  # or: wrong answer, crash or hang, hole, other promise
#     readme: The trigger, what happens, and any way round.
#     ci: [script]                     # scripts in testdata that CI plays
#     on_request: [script]             # those that are too slow or too heavy for it
#     tests:                           # exact Go tests, which call known.Fails with this name
#       - {package: internal/store, name: TestSomething}
bugs: []
