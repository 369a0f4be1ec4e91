# Rearranging the reference

**The problem.** The manual was 26 pages in one directory. It mixed first steps with rare exceptions, and its sentences had been squeezed until a newcomer had to rebuild what they left out.
The page on the design gave the protocols' rules, but only six lines on the path of a move. `journal/bugs` had 672 entries, and no way into them but their names.

**What was done.** The look-up pages moved to `docs/reference`, and a guide took their procedures. `design.md` follows one move, and its rules went to `protocols.md` and `terms.md`.
The reference did not get shorter: it has 44,800 words, where the same pages and the rules from `design.md` had 44,000, since tables and whole sentences took back what the guide had taken.

**How it was checked.** A model compared the pages with the code's named constants, the command's help, the table of roles, and the list of alerts. It also searched the code for each name that a page quotes. It did not run the behavior that the pages describe.

| The page said | What holds |
|---|---|
| A standby needs Linux 6.7. | It needs 6.9, for `kernelstate`. |
| Live moves work on Linux 6.1, need 5.14, and need 5.9, on three pages. | They need 5.14, and this release has not run before 6.12. |
| The hosts' clocks must agree within 250 ms for a standby. | The target may be 250 ms ahead, but only 100 ms behind. |
| A stand-in starts CRIU. | It usually starts a standby. |
| Nothing with a terminal moves live. | CRIU carries a container's terminal. |
| A move sends `SIGCONT`. | Only CRIU's does. |
| `tests/upgrade` rolls clusters from 0.3, 0.4 and 0.5. | It rolls from 0.6, and opens the others stopped. |

Two tables of stalls were from before the standby, and moved to [files](files.md) and [kubernetes](kubernetes.md). The host's own check also said that only root's tasks move without `CAP_SYS_RESOURCE`, which the standby had outdated.

**One mistake.** The package's first new layout was flat, since nfpm flattens a directory whose destination ends in a slash. `packaging/check` now compares the package's pages with the tree's.

## The index of bugs

| Option | Verdict |
|---|---|
| Classify each entry by its words, as the index is generated | Not built. Titles name symptoms, and 70 entries have no paragraph on the cause. |
| A line in each entry | Rejected on paper. It touches every file, next to a title that changes when a bug is fixed. |
| One sorted list of labels | **Chosen.** A new entry adds one line, or none, and is then listed as not labelled. |

The index has no totals, so that two commits that each add an entry merge into an index that is still current. When the labels were made, the largest causes were a rule that missed a case (85), a store that had lost history (80), a guess that stood for a fact (74), and state that a move left behind (60).
A model gave each label from the title and the first 200 characters on the cause. No second opinion was taken.
