# Can a newcomer add a kind of state?

**The aim.** Someone who has not seen the code should be able to make moves carry a new kind of state by writing one file and one line, starting from the package's overview.

**The trial.** A model that had written none of `move/standby` or `move/criu` tried it. It had read the manual's pages on the design and the engines, the overviews of `standby`, `kernelstate` and `criu`, and the pipeline and list of traits in `criu`.
It chose two settings that a standby refuses, and wrote a kind for each. Neither was kept.

| State | What refused it | What was written | Result of `TestEachKindIsCarriedOrRefused` |
|---|---|---|---|
| Each thread's `PR_MCE_KILL` policy | The witness | One file of 50 lines, and one row in `newKinds` | It passed at the first run: two moves, after which the program read its policy back. |
| `PR_SET_MDWE` | `processKind`, by name | One file of under 20 lines, and one row | It failed, with the old refusal: "it has changed the flags 0x10000000 of its memory". |

Both also needed a row in that test, and the first a line in its C program. The trial did not move a container, or a program whose later threads have the policy.

So the structure meets the aim for state that only the witness refuses, and the witness then checks the new kind for free. State that an older kind refuses by name takes a second edit, to delete that refusal. That edit was not tried.

**The overview alone was not enough.** It had one sentence on the matter, which named `alarms.go` as the example. Before writing, the model had to read parts of a dozen files.

| Question | Where the answer was |
|---|---|
| Which state is refused today, and how is a kind tested? | `move_test.go` and `testdata/kinds.c`, which the overview did not name |
| How does a kind visit each thread, at either end? | Fields of `Source` and `Standby`, among some 70 others |
| How does the standby make a system call? | `stub.go`, whose `add` and `run` have no comments |
| Where in the list does the row go? | The comments of other rows |
| Does the dry run call `receive`? | `Engine.Check` |
| Why is the state still refused? | `process.go` |
| Must CRIU's engine change too? | `criu/traits.go`, which that package's overview did not mention |

`alarms.go` was also a poor first example, since most of it handles a timer that fires while it is read. `login.go` shows the pattern in half the space.
The overview also said that a standby needs Linux 6.7 and had run only on 7.3. It needs 6.9, as `kernelstate` does.

**What changed.** The overview of `standby` now has the four steps, the rules for a row's place, and a table of the members that a kind uses. That of `criu` has a map of its files, and says how to add a trait or a check.
Nobody has repeated the trial with the new overviews.

**What is still true.** There is no one list for both engines. A kind that both must carry is a `kind` in `standby` and a `trait` in `criu`, and the manual's tables in `moves.md` are written by hand.

## The size of packages

The aim was no package over 8,000 lines without its tests, but for the store's state machine and generated code. Three miss it.

| Package | Lines | Could a part leave by moving files? |
|---|---|---|
| `move/criu` | 24,200 | No. By the type checker's references, only 14 small files depend on nothing else in the package, and they have 940 lines together. Every other file leads into the same large cycle. |
| `move/standby` | 13,500 | Not examined, since it was being changed. Every kind uses unexported members of `Source` and `Standby`. |
| `move/part/files` | 10,500 | No. The recorder of programs' files (1,230 lines) uses nine other files, and thirteen use it. Without it the package would still have 9,300. |

A split of `criu` has to begin with its reader of `/proc`: `status.go` and `descriptors.go`, which some 110 files use. Those two also call back into 26 others, mostly through methods that are declared beside each kind of state.
