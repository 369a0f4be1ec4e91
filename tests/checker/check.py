#!/usr/bin/env python3
"""check.py FOLDER judges the record of one round. It exits 0 if every promise held, and 1 if not."""
import collections, gc, json, os, re, sys
from fleet import Fleet
from history import Judge, Stop, broken, counts

gc.disable()  # it would take half the time, and free nothing

def load(folder):
    """Returns the record by kind of entry, and the hosts' journals by run."""
    def journals(sub): return {run: [l.split() for l in open(f"{folder}/{sub}/{run}") if l.endswith("\n")] for run in os.listdir(f"{folder}/{sub}")}
    R = collections.defaultdict(list, ends=[journals("ends")])
    for line in open(folder + "/record.jsonl"):
        if line.endswith("\n"): r = json.loads(line); R[r["k"]].append(r)
    return R, journals("hosts")

def judge(R, J):
    counts.clear(); broken.clear()
    try: return (Judge if R["round"][0]["exact"] else Fleet)(R, J)
    except Stop: pass

if __name__ == "__main__":
    R, J = load(sys.argv[1])
    j = judge(R, J)
    print("faults:", dict(collections.Counter(f["nodes"][0][0] + ":" + f["what"] for f in R["fault"])), "loss" * len(R["loss"]), "wire" * len(R["wire"]))
    if j: print(len(R["call"]), "calls,", len(j.moves), "moves,", counts["B3"], "messages")
    print("checks:", " ".join(f"{k}={counts[k]}" for k in sorted(counts, key=lambda k: re.sub(r"\d+", lambda n: n[0].zfill(2), k)) if counts[k]))
    for (ids, what), cases in broken.items():
        print("BROKEN", ids, what, f"({len(cases)} times)")
        for case in cases[:2]: print("   ", str(case)[:900])
    print("FAILS" if broken else "HOLDS")
    sys.exit(bool(broken))
