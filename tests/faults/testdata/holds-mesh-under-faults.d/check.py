"""Judges record/NAME and faults.log. Each server's counter gives every number once, in the order of real time and of each connection.
An answer comes within 2 s of its request, of the last freeze at either end, and of the end of a host's fault."""
import collections, glob, os
answers, sent, counter, frozen, wrong, calls = collections.defaultdict(list), collections.Counter(), {}, collections.defaultdict(list), [], []
for path in glob.glob("record/*"):
    me, last = os.path.basename(path), {}
    for f in map(str.split, open(path)):
        if f[0] == "WRONG": wrong.append(" ".join(f))
        elif f[0] == "S": sent[f[1]] += 1
        elif f[0] == "FROZEN": frozen[me].append((int(f[1]), int(f[2])))
        elif f[0] == "COUNTER": counter[me] = int(f[1])
        elif f[0] == "A":
            n, began, ended = map(int, f[3:]); answers[f[1]].append((n, began, ended)); calls.append((me, f[1], f[2], began, ended))
            if n <= last.get(f[2], 0): wrong.append(f"{f[2]} is out of order at {n}")
            last[f[2]] = n
    if me not in counter: wrong.append(f"{me} gave no record")
for name, got in answers.items():
    got.sort(); latest = 0
    if [g[0] for g in got] != list(range(1, len(got) + 1)) or not len(got) == sent[name] == counter.get(name):
        wrong.append(f"{name} was sent {sent[name]}, counted {counter.get(name)}, and {len(got)} answers came")
    for n, began, ended in got:
        if ended < latest - 1: wrong.append(f"{name} gave {n} before a lower number was asked for"); break
        latest = max(latest, began)
faults = [f for f in map(str.split, open("faults.log"))]
outages = [(int(f[0]), int(f[1])) for f in faults if f[3] in "abck"]
late = []
for me, peer, conn, began, ended in calls:
    if ended - began > 300:
        since = max([began] + [b for a, b in outages + frozen[me] + frozen[peer] if a < ended])
        late.append((ended - since, conn, peer, began, ended))
late.sort(reverse=True)
over = [l for l in late if l[0] > 2000]
for line in wrong[:8] + over[:8]: print(line)
print(f"{'FAILS' if wrong or over else 'HOLDS'}: {len(calls)} answers, {len(faults)} faults, {len(wrong)} wrong, {len(over)} late, the latest {late[:1]}")
exit(1 if wrong or over else 0)
