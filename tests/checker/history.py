"""The judge of a round whose history is whole.

The watch from revision 0 is taken as the store's claim about its history. The checker replays it, and holds every answer, every
other watch, every drain and every host's own journal against it, by revision and by the clock."""
import bisect, collections, functools, ipaddress
from collections import defaultdict as dd

S, INF = 10**9, float("inf")
AWAY = ("restore", "vouch", "power", "majority")  # the faults that stop the store, for part of their span
UNDER_WAY = S // 4  # a commit's order may still be on its way for this long
GONE = ("host_registered", "host_off")  # the events that end an incarnation
counts, broken = collections.Counter(), dd(list)

def check(ids, ok, what, *detail):
    for i in ids.split(): counts[i] += 1
    if not ok: broken[ids, what].append(detail)
    return ok

_ids = {}
def ident(a):
    if a not in _ids: _ids[a] = int(ipaddress.IPv6Address(a)) & (1 << 64) - 1
    return _ids[a]
def num(m, k): return int((m or {}).get(k, 0))
def word(m, k, prefix): return (m or {}).get(k, prefix)[len(prefix):].lower()
def outcome(res): return word((res or {}).get("result"), "outcome", "OUTCOME_")
def reason(res): return word((res or {}).get("result"), "reason", "REASON_")
def final(res): return outcome(res) in ("committed", "aborted", "lost") or outcome(res) == "refused" and reason(res) not in ("", "no_majority", "overloaded")
def row(t): return (word(t, "state", "TASK_STATE_"), t.get("host", ""), t.get("locator", ""), num(t, "version"), num(t, "epoch"))

def longest(a, b, excused):
    """The longest stretch from a to b that no excuse covers."""
    t, most = a, 0
    for x, y in sorted(excused) + [(b, b)]:
        if y > t and x <= b: most, t = max(most, x - t), max(t, y)
    return most

class Settings:
    """A drain's plan and limits, as its committed updates leave them."""
    def __init__(s, drain):
        s.now, s.steps, s.limits = {}, {}, {}
        s.due = [c for c in drain["changes"] if c["m"] == "UpdateDrain" and outcome(c["res"]) == "committed"]
        s.apply(drain["req"])

    def apply(s, q):
        s.now |= {k: q[k] for k in ("paused", "parallel", "overMs") if k in q}
        s.limits |= q.get("groupLimits", {})
        for a in q.get("unplan", []): s.steps.pop(ident(a), None)
        s.steps |= {ident(p["address"]): p for p in q.get("plan", [])}

    def before(s, rev, t=INF):
        while s.due and s.due[0]["rev"] < rev and s.due[0]["t"] < t: s.apply(s.due.pop(0)["req"])
        return s

    def group(s, id): return s.steps.get(id, {}).get("group")

    def may_hold(s, id, rev):
        """Updates raise no revision, so any of those at this one may have come first."""
        s.before(rev)
        while s.limits.get(s.group(id)) != 0:
            if not s.due or s.due[0]["rev"] > rev: return False
            s.apply(s.due.pop(0)["req"])
        return True

class Judge:
    def __init__(s, R, J):
        s.R, s.J, s.t0 = R, J, R["start"][0]["t"]
        s.name, s.rack, s.kinds, s.began, s.ended = {}, {}, {}, {}, {}
        for r in R["start"]:
            s.began[r["run"]] = r["t"]
            if r["role"] == "host":
                s.name[r["at"]], s.rack[r["node"]] = r["node"], r["rack"]
                s.kinds[r["node"]] = {"echo"} | (set() if r["stock"] else {"w"} if r["onlyW"] else {"w", "v"})
        for r in R["exit"]: s.ended[r["run"]] = r["t"]
        s.faults = dd(list)
        for f in R["fault"]:
            for n in f["nodes"]: s.faults[n].append((f["t0"], f["t1"], f["what"]))
        s.end = R["end"][0]["t"]
        for step in s.steps(): step()

    def steps(s): return s.watches, s.replay, s.clock, s.cordons, s.writes, s.reads, s.drains, s.placements, s.journals, s.copies, s.streams, s.names, s.terms, s.nodes, s.service, s.mirror, s.fences
    def forgettable(s, t): return False

    def when(s, t): return round((t - s.t0) / S, 3)

    def watches(s):
        logs, s.seen, upto, only = dd(list), {}, dd(int), None
        for r in s.R["watch"]:
            if not check("S12 G3", "err" not in r, "a watch ended", r): continue
            for e in r["res"].get("events", []):
                e = (num(e, "revision"), word(e, "type", "EVENT_TYPE_"), ident(e["address"]) if "address" in e else 0, e.get("locator", ""), num(e, "epoch"))
                logs[r["w"]].append(e)
                s.seen[e[0]] = min(s.seen.get(e[0], INF), r["t"])
            check("S12", num(r["res"], "revision") >= upto[r["w"]], "a watch's revision fell", r)
            upto[r["w"]], only = num(r["res"], "revision"), r.get("only") or only
        s.log = [None] + max(logs.values(), key=len)
        for i, e in enumerate(s.log[1:], 1):
            if not check("S12", e[0] == i, "a watch has a gap or a repeat", i, e): raise Stop
        check("S12 B7 B11 S1", len(s.log) > s.R["end"][0]["revision"] > 0, "the watch ends before the last list")
        for w, log in logs.items():
            want = [e for e in s.log[1:upto[w] + 1] if w != "some" or e[2] in only]
            counts["S12"] += len(log)
            check("S12 G3" if w == "go" else "S12 B7", log == want, "two watches differ", w, next((p for p in zip(log, want) if p[0] != p[1]), (len(log), len(want))))

    def replay(s):
        """Builds each task's and host's states by revision."""
        s.task, s.host, s.moves, s.load = dd(lambda: ([0], [None])), dd(lambda: ([0], [None])), {}, dd(lambda: ([0], [(0, 0)]))
        T, H, mapped, s.unexplained, s.last = {}, {}, dd(set), [], 0
        incoming, s.named, s.silent = dd(set), dd(list), dd(lambda: ([0], [False]))
        def put(table, key, rev, v): table[key][0].append(rev); table[key][1].append(v)
        for rev, kind, id, at, epoch in s.log[1:]:
            h, t, touched = s.name.get(at, ""), T.get(id), set()
            ok = lambda ids, cond, what: check(ids, cond, what, s.log[rev], t)
            live = h in H and H[h][0] == at and not H[h][2]
            if kind in ("host_unreachable", "host_reachable"): put(s.silent, h, rev, kind == "host_unreachable")
            if kind in GONE: put(s.silent, h, rev, False)
            if kind.startswith("router") or kind.startswith("host") and kind not in GONE: continue
            if kind == "task_named" or kind.startswith("notice"): s.named[id].append(rev); continue
            if kind in GONE:
                H[h] = (at, rev, False) if kind == "host_registered" else (at, H[h][1], True)
                for m in s.moves.values():
                    if m["end"] is None and h in (m["from"], m["to"]): m["gone"].setdefault(h, rev)
                left = [i for i in mapped[h] if T[i][0] != "moving"]
                if kind == "host_registered": check("S16", not left, "a registration kept the last incarnation's tasks", rev, left)
                else: check("M9", all(any(e[1] == "task_lost" and e[2] == i for e in s.log[rev:rev + 700]) for i in left), "host off lost no task", rev)
                mapped[h], incoming[h] = set(), set()
                put(s.host, h, rev, H[h]); put(s.load, h, rev, (0, 0))
                continue
            mv = s.moves.get(t[5]) if t else None
            if kind == "task_created":
                ok("S9", id == s.last + 1 and epoch == 1 and live, "a bad creation"); s.last = id
                new = ("running", h, at, rev, 1, 0)
            elif kind == "move_begun":
                if not ok("M3", t and t[0] == "running" and live and h != t[1], "a move began that may not"): raise Stop
                s.moves[rev] = {"id": id, "from": t[1], "to": h, "at": at, "end": None, "gone": {}, "by": None}
                new = ("moving", *t[1:5], rev); incoming[h].add(id); touched.add(h)
            elif kind == "task_moved":
                if not ok("M1", mv and mv["at"] == at and epoch == t[4] and h not in mv["gone"], "a commit that fits no move"): raise Stop
                new = ("running", h, at, rev, epoch, 0)
            elif kind == "move_aborted":
                if not ok("M1", mv and mv["from"] not in mv["gone"], "an abort that fits no move"): raise Stop
                new = ("running", *t[1:5], 0)
            elif kind == "task_lost":
                ok("M9", t and t[0] in ("running", "moving") and epoch > t[4] and not at, "a bad loss")
                new = ("lost", "", "", rev, epoch, 0)
                after = next((e for e in s.log[rev:] if e[1] != "task_lost"), (0, "", 0, "", 0))
                replaced = after[1] in GONE and s.name[after[3]]
                if mv: mv["host_went"] = mv["gone"] or replaced in (mv["from"], mv["to"])
                elif not H[t[1]][2] and replaced != t[1]: s.unexplained.append((rev, id, t))
                else: counts["M2"] += 1
            elif kind == "task_restarted":
                ok("M9", t and t[0] == "lost" and epoch == t[4] and live, "a bad restart")
                new = ("running", h, at, rev, epoch, 0)
            elif kind == "task_deleted":
                ok("M3", t and t[0] in ("running", "lost"), "a bad deletion")
                new = ("deleted", "", "", rev, epoch, 0)
            if mv and kind != "move_begun":
                mv["end"], mv["how"] = rev, {"task_moved": "committed", "move_aborted": "aborted", "task_lost": "lost"}[kind]
                incoming[mv["to"]].discard(id); touched.add(mv["to"])
            if t and t[1] != new[1]: mapped[t[1]].discard(id); touched.add(t[1])
            if new[1] and new[0] == "running": mapped[new[1]].add(id); touched.add(new[1])
            for x in touched: put(s.load, x, rev, (len(mapped[x]), len(incoming[x])))
            T[id] = new; put(s.task, id, rev, new)
        s.final, s.top = s.R["end"][0]["revision"], len(s.log)
        for m, v in s.moves.items(): check("S18 M4 M5", v["end"] or m > s.final, "a move never closed", m, v)

    def at(s, table, key, rev):
        if key not in table: return None
        revs, states = table[key]
        return states[bisect.bisect_right(revs, rev) - 1]

    def clock(s):
        """floor(t) is a revision that had been heard of by then, and ceiling(t) one that was read later."""
        heard, s.fresh = [(t, r) for r, t in s.seen.items()], []
        for c in s.R["call"]:
            res = c["res"] or {}
            res.get("task", {}).pop("name", None)  # the present one, even in a repeated answer
            c["rev"] = num(res, "revision") if c["m"] in ("GetTask", "ListTasks", "ListHosts") else num(res.get("result"), "revision")
            if c["rev"]:
                heard.append((c["t"], c["rev"]))
                if "result" not in res: s.fresh.append((c["t0"], c["rev"]))
                if not check("B7 B11 S1 B6", c["rev"] < s.top or c["t"] > s.end - S, "an answer's revision is not in the history", c): raise Stop
        heard.sort(); s.fresh.sort()
        s.ft, s.fr = [0], [0]
        for t, r in heard:
            if r > s.fr[-1]: s.ft.append(t); s.fr.append(r)
        s.ct, s.cr = [t for t, _ in s.fresh] + [INF], [r for _, r in s.fresh] + [s.top - 1]
        for i in range(len(s.cr) - 2, -1, -1): s.cr[i] = min(s.cr[i], s.cr[i + 1])
        s.outages = [(f["t0"], f["t1"]) for f in s.R["fault"] if f["what"] == "no-majority"]

    def floor(s, t): return s.fr[bisect.bisect_left(s.ft, t) - 1]
    def ceiling(s, t): return s.cr[bisect.bisect_right(s.ct, t)]
    def time_of(s, rev): return s.ft[min(bisect.bisect_left(s.fr, rev), len(s.ft) - 1)]  # when it was first heard of
    def in_outage(s, c): return any(a <= c["t0"] and c["t"] <= b for a, b in s.outages)

    def cordons(s):
        """One client at a time cordons each rack, so each host has a sequence of (from, to, cordoned, retired, t0, t1)."""
        s.requests, s.marks, s.streams_of = dd(list), dd(list), dd(list)
        for c in s.R["call"]:
            if "requestId" in c["req"] and "conflict" not in c["req"].get("excludeRacks", []): s.requests[c["req"]["requestId"]].append(c)
        for r in s.R["drain"]: s.streams_of[r["req"]["requestId"], r["follower"]].append(r)
        steps = []
        for calls in s.requests.values():
            c = next((c for c in calls if final(c["res"])), None)
            if c and c["m"] in ("Cordon", "Uncordon", "RetireHosts") and outcome(c["res"]) == "committed":
                steps.append((min(x["t0"] for x in calls), c["t"], c["rev"], c["rev"], c["m"], c["req"], None))
        s.drain = {}
        for (id, follower), parts in s.streams_of.items():
            plan = next((e for p in parts for e in p["events"] or [] if "plan" in e["e"]), None)
            if follower == "first" and plan:
                named = [h["name"] for h in plan["e"]["plan"]["hosts"]]
                steps.append((parts[0]["t0"], plan["t"], s.floor(parts[0]["t0"]), s.ceiling(plan["t"]), "Cordon", parts[0]["req"], named))
                s.drain[id] = {"req": parts[0]["req"], "hosts": named, "lo": steps[-1][2], "hi": steps[-1][3], "t0": parts[0]["t0"], "t": plan["t"]}
        for id, d in s.drain.items():
            answers = (next((c for c in calls if final(c["res"])), None) for calls in s.requests.values() if calls[0]["req"].get("id") == id)
            d["changes"] = sorted((c for c in answers if c), key=lambda c: c["t0"])
        closed = {}  # what each rack's own cordon does to a host that joins it
        for t0, t1, lo, hi, what, q, named in sorted(steps, key=lambda x: x[0]):
            rack = q.get("rack") or s.rack[q["hosts"][0]]
            mine = [h for h in s.rack if s.rack[h] == rack]
            for h in mine if "rack" in q else q["hosts"]: s.marks[h].append((lo, hi, what, t0, t1))
            if "rack" in q: closed[rack] = what
            elif what != "Cordon" and closed.get(rack, "Uncordon") != "Uncordon":
                if what == "Uncordon": closed[rack] = "Either"
                for h in mine:
                    if not s.present(h, hi) or what == "RetireHosts" and h in q["hosts"]: s.marks[h].append((lo, hi, closed[rack], t0, t1))

    def present(s, h, rev):
        state = s.at(s.host, h, rev)
        return state and not any(m[2] == "RetireHosts" and state[1] <= m[0] <= rev for m in s.marks[h])

    def cordoned(s, h, rev):
        """The values that are possible between revisions rev and rev + 1."""
        may = {False}
        for lo, hi, what, *_ in s.marks[h]:
            values = {True, False} if what == "Either" else {what == "Cordon"}
            if hi < rev: may = values
            elif lo <= rev: may = may | values
        return may

    def may_take(s, h, rev, kind):
        state = s.at(s.host, h, rev)
        if not state or state[2] or kind not in s.kinds[h] or s.at(s.silent, h, rev): return {False}
        return {not c for c in s.cordoned(h, rev)}

    def writes(s):
        s.kind, s.cause, s.chosen, done = {}, {}, [], []
        for id, calls in s.requests.items():
            ends = [c for c in calls if final(c["res"])]
            raws = [c for c in ends if c["via"] != "go"]
            if not ends:
                open_ = [c for c in calls if outcome(c["res"]) != "refused" and not c.get("notLeader")]
                check("S18", not open_, "a write never got an outcome", calls[-1]); counts["S7"] += 1
                continue
            for c in raws[1:]: check("S8 M4" if c["m"] == "Move" else "S8", c["res"] == raws[0]["res"], "one request id, two answers", raws[0], c)
            for c in calls:
                counts["S11"] += c["via"] == "batch"; counts["S14"] += bool(c.get("notLeader"))
                if c["via"] == "go" and raws and final(c["res"]):
                    same = lambda r: (outcome(r), reason(r), [r.get(k) for k in ("moveId", "task", "from", "to", "firstId", "firstVersion", "count", "tasks")])
                    check("G1 G4 G6 S8", same(c["res"]) == same(raws[0]["res"]), "the Go client's answer is not the store's", c, raws[0])
                if c["via"] == "go" and c["own"]: check("G1", outcome(c["res"]) != "refused" or final(c["res"]), "refused for no majority, with the caller's id", c)
            c = dict((raws or ends)[0], t0=min(c["t0"] for c in calls), t=min(c["t"] for c in ends))
            check("B6 B8", not s.in_outage(c), "a write was decided with no majority", c)
            done.append(c)
            if c["m"] == "CreateTasks" and outcome(c["res"]) == "committed":
                kinds = [g["kind"] for g in c["req"]["groups"] for _ in range(g["count"])]
                for i, k in enumerate(kinds): s.kind[num(c["res"], "firstId") + i] = k
        for c in done:
            lo, hi = s.floor(c["t0"]), s.ceiling(c["t"])
            if c["rev"]: check("S6 B9 B10", lo <= c["rev"] <= hi, "a write took effect outside its call", lo, hi, c)
            if reason(c["res"]) == "stale_term": check("Terms", "term" in c["req"], "a write with no term was refused for its term", c)
            elif outcome(c["res"]) != "refused": getattr(s, "did_" + c["m"], lambda *a: 0)(c, c["req"], c["res"], lo, hi)
            else:
                revs = [c["rev"]] if c["rev"] else range(lo, hi + 1)
                check("S7 S10 M3 M9", any(reason(c["res"]) in s.reasons(c["m"], c["req"], r) for r in revs), "a refusal without its cause", c)
        for c in s.R["call"]:
            if "conflict" in c["req"].get("excludeRacks", []) and final(c["res"]): check("S8", reason(c["res"]) == "conflict", "an id was taken for two requests", c)
            if c.get("wire") and c["m"] not in ("GetTask", "TaskHistory") and (c["m"] != "GetDrain" or c["req"]["id"] in s.drain): check("S14", c["code"] in ("unavailable", "canceled", "deadline_exceeded"), "an unexpected error", c)
        for rev, kind, *_ in s.log[1:s.final + 1]:
            if kind in ("task_created", "task_deleted", "task_restarted"): check("S7 S8 G1", rev in s.cause, "a change that no committed write explains", s.log[rev])

    def claim(s, rev, kind, id, c, lo, hi):
        ok = check("B7 B11 S1 G1", lo < rev <= hi and s.log[rev][1:3] == (kind, id), "a committed write is not in the history", rev, lo, hi, c)
        ok = ok and check("S8", rev not in s.cause, "two writes claim one change", c, s.cause.get(rev))
        s.cause[rev] = c
        return ok

    def did_Move(s, c, q, res, lo, hi):
        m, id = num(res, "moveId"), ident(q["address"])
        if not s.claim(m, "move_begun", id, c, lo, hi): return
        mv = s.moves[m]; mv["by"] = "call"
        if not check("M1", mv["end"] and mv["end"] <= hi and mv["how"] == outcome(res) and (res["from"], res["to"]) == (mv["from"], mv["to"]), "a move's answer is not its end", c, mv): return
        check("M1 G6", row(res["task"]) == s.at(s.task, id, mv["end"])[:5] and res["task"]["kind"] == s.kind.get(id), "a move's answer has the wrong task", c)
        check("S10", num(q, "expectedVersion") in (0, s.at(s.task, id, m)[3]), "a move of another version", c)
        check("M3 M11", q.get("to", mv["to"]) == mv["to"] and s.rack[mv["to"]] not in q.get("excludeRacks", []), "a move went where it may not", c)
        if "to" not in q: s.chosen.append((m, id, mv["to"], [h for h in s.rack if h != mv["from"] and s.rack[h] not in q.get("excludeRacks", [])]))

    def did_CreateTasks(s, c, q, res, lo, hi):
        groups = [g for g in q["groups"] for _ in range(g["count"])]
        check("S9", num(res, "count") == len(groups), "a creation's count", c)
        for i, g in enumerate(groups):
            id, rev = num(res, "firstId") + i, num(res, "firstVersion") + i
            if not s.claim(rev, "task_created", id, c, lo, hi): return
            t = s.at(s.task, id, rev)
            check("S9", g.get("host", t[1]) == t[1] and g.get("rack", s.rack[t[1]]) == s.rack[t[1]], "a task was created elsewhere", c)
            if "tasks" in res: check("S9", row(res["tasks"][i]) == t[:5] and res["tasks"][i]["kind"] == g["kind"], "a creation's answer", c)

    def refs(s, q): return [(ident(t["address"]), num(t, "expectedVersion")) for t in q.get("tasks", [])] + [(int(i), 0) for i in q.get("ids", [])]

    def did_DeleteTasks(s, c, q, res, lo, hi):
        revs = []
        for id, version in s.refs(q):
            revs.append(s.task[id][0][-1])
            if s.claim(revs[-1], "task_deleted", id, c, lo, hi): check("S10", version in (0, s.at(s.task, id, revs[-1] - 1)[3]), "a deletion of another version", c)
        check("S9", num(res, "count") == len(revs) == max(revs) - min(revs) + 1, "a deletion was not all at once", c)

    def did_RestartTask(s, c, q, res, lo, hi):
        id, rev = ident(q["address"]), num(res["task"], "version")
        if s.claim(rev, "task_restarted", id, c, lo, hi):
            t = s.at(s.task, id, rev)
            check("M9 S10", row(res["task"]) == t[:5] and q.get("host", t[1]) == t[1] and num(q, "expectedVersion") in (0, s.at(s.task, id, rev - 1)[3]), "a restart's answer", c)
            if "host" not in q: s.chosen.append((rev, id, t[1], list(s.rack)))

    def did_RestartTasks(s, c, q, res, lo, hi):
        for i, t in enumerate(q["tasks"]):
            id, rev = ident(t["address"]), c["rev"] - len(q["tasks"]) + 1 + i
            if s.claim(rev, "task_restarted", id, c, lo, hi):
                check("M9 S10", (res["hosts"][i], num(t, "expectedVersion")) == (s.at(s.task, id, rev)[1], s.at(s.task, id, rev - 1)[3]), "a restart's answer", c)

    def did_CancelMove(s, c, q, res, lo, hi):
        ends = [mv["how"] for m, mv in s.moves.items() if mv["id"] == ident(q["address"]) and lo < (mv["end"] or INF) <= hi]
        check("Cancel", {"committed": "aborted"}.get(outcome(res), outcome(res)) in ends, "a move was called cancelled, and was not", c)

    def did_SwitchOff(s, c, q, res, lo, hi):
        h, n = s.at(s.host, q["host"], c["rev"]), num(res, "lostTasks")
        check("M9 S10", h[2] and num(q, "expectedIncarnation") in (0, h[1]), "host off, and yet", h, c)
        off = s.host[q["host"]][0][bisect.bisect_right(s.host[q["host"]][0], c["rev"]) - 1]
        late = [m for m, mv in s.moves.items() if mv["from"] == q["host"] and mv["gone"].get(q["host"]) == off and mv.get("how") == "lost" and mv["end"] > c["rev"] >= off > lo]
        check("M9", len(late) <= num(res, "movingTasks"), "host off counted too few", c, late)
        if n or off > lo: check("M9", all(e[1] == "task_lost" for e in s.log[off + 1:off + n + 1]) and (n == 0 or off + n == c["rev"]), "host off counted wrongly", c)

    def did_RetireHosts(s, c, q, res, lo, hi):
        for h in q["hosts"]:
            busy = [m for m, v in s.moves.items() if h in (v["from"], v["to"]) and m <= c["rev"] < (v["end"] or INF) and (h == v["from"] or h not in v["gone"])]
            check("E9", s.at(s.host, h, c["rev"])[2] and s.log[c["rev"]][1] != "task_lost" or s.at(s.host, h, lo)[2] and not busy, "a host with tasks was retired", c)

    def may_be_open(s, id, rev):
        """A drain's start and end need raise no revision, so those at this one may have come on either side."""
        ends = [num(x["e"]["done"]["result"], "revision") for p in s.R["drain"] if p["req"]["requestId"] == id for x in p["events"] or [] if final(x["e"].get("done"))]
        return s.drain[id]["lo"] <= rev <= min(ends, default=INF)

    def reasons(s, m, q, rev):
        """The reasons for which the request may be refused at this revision."""
        def still(id, version):
            t = s.at(s.task, id, rev)
            return "not_found" if not t or t[0] == "deleted" else "version_mismatch" if version not in (0, t[3]) else "moving" if t[0] == "moving" else None
        def place(host, kind, among):
            if host and not s.at(s.host, host, rev): return {"not_found"}
            return {"no_target"} if all(False in s.may_take(h, rev, kind) or h not in among for h in ([host] if host else among)) else set()
        if m in ("Move", "RestartTask"):
            id = ident(q["address"]); t, why = s.at(s.task, id, rev), still(id, num(q, "expectedVersion"))
            if why: return {why}
            if (t[0] == "lost") == (m == "Move"): return {"wrong_state"}
            held = {"wrong_state"} if m == "Move" and any(d["req"].get("rack") == s.rack[t[1]] and Settings(d).may_hold(id, rev) for key, d in s.drain.items() if d["changes"] and s.may_be_open(key, rev)) else set()
            return held | place(q.get("to") or q.get("host"), s.kind.get(id), [h for h in s.rack if h != t[1] and s.rack[h] not in q.get("excludeRacks", [])])
        if m in ("UpdateDrain", "CancelDrain"):  # drains() judges wrong_state
            return {"wrong_state"} | ({"not_found"} if q["id"] not in s.drain or any(p.get("group") == "unlimited" for p in q.get("plan", [])) else set())
        if m == "RestartTasks": return set().union(*(s.reasons("RestartTask", t, rev) for t in q["tasks"]))
        if m == "CancelMove": return {"wrong_state", "not_found"}
        if m == "NameTask": return set() if q.get("take") else {"conflict"}
        if m == "DeleteTasks": return {still(*r) for r in s.refs(q)}
        if m == "CreateTasks": return set().union(*(place(g.get("host"), g["kind"], [h for h in s.rack if g.get("rack", s.rack[h]) == s.rack[h]]) for g in q["groups"]))
        if m == "SwitchOff":
            h = s.at(s.host, q["host"], rev)
            if h and not num(q, "expectedIncarnation") and not s.present(q["host"], rev): return {"not_found"}  # it is retired
            return {"not_found"} if not h else {"version_mismatch"} if num(q, "expectedIncarnation") not in (0, h[1]) else set()
        absent = any(not s.present(h, rev) for h in q.get("hosts", []))
        return {"not_found"} if absent else {"wrong_state"} if m == "RetireHosts" else set()

    def reads(s):
        digests, lists = {}, {}
        for c in s.R["call"]:
            q, res, rev, m = c["req"], c["res"], c["rev"], c["m"]
            if rev >= len(s.log): continue
            if m == "GetTask" and c.get("code") == "not_found": check("S6 S13", not s.at(s.task, ident(q["address"]), s.floor(c["t0"])), "a task was not found", c)
            if not res or "result" in res: continue
            if m in ("GetTask", "ListTasks", "ListHosts"):
                check("S6 B9 B10", rev >= s.floor(c["t0"]), "a stale read", s.floor(c["t0"]), c)
                check("S6", not s.in_outage(c), "a read was answered with no majority", c)
            if m == "GetTask":
                t = s.at(s.task, ident(q["address"]), rev)
                check("S6 S13", t and s.same(res["task"], t), "a read differs from the history", c, t)
            elif m == "ListTasks":
                first, stop = int(q.get("pageToken", "0"), 36), int(res.get("nextPageToken", "0"), 36) or INF
                want = [(id, t) for id in range(max(first, 1), s.last + 1) if id < stop and (t := s.at(s.task, id, rev)) and t[0] != "deleted" and s.matches(q, t, rev)
                        and q.get("kind", s.kind.get(id)) == s.kind.get(id) and word(q, "state", "TASK_STATE_") in ("", t[0])]
                if "mappings" in res or "tasks" not in res:
                    g, d = res.get("mappings", {}), res.get("details")
                    ok = [tuple(map(int, x)) for x in zip(*(g.get(k, []) for k in ("ids", "versions", "epochs")))] == [(id, t[3], t[4]) for id, t in want]
                    if d and ok: ok = [d["names"][i] for i in d.get("hosts", [])] == [t[1] for _, t in want] and [num(v, "id") for v in d.get("moves", [])] == [t[5] for _, t in want if t[5]]
                else: ok = len(want) == len(res["tasks"]) and all(ident(a["address"]) == id and s.same(a, t) for a, (id, t) in zip(res["tasks"], want))
                check("S13 S12 S6", ok, "a list differs from the history", c, want)
            elif m == "ListHosts":
                got = {h["name"]: h for h in res.get("hosts", [])}
                for h in s.rack:
                    if q.get("rack", s.rack[h]) != s.rack[h] or q.get("name", h) != h or "state" in q: continue
                    if not check("E9 S6", (h in got) in (bool(s.present(h, rev)), bool(s.present(h, rev - 1))), "a host is listed, or is not", h, c) or h not in got: continue
                    g, (at, incarnation, off) = got[h], s.at(s.host, h, rev)
                    state = word(g, "state", "HOST_STATE_")
                    check("S6 S12 S16", (g["locator"], num(g, "incarnation"), state == "off", num(g, "tasks"), num(g, "incoming")) == (at, incarnation, off, sum(load := s.at(s.load, h, rev)), load[1]), "a host differs from the history", g, rev)
                    if g.get("safe"): check("M13 Safe", s.may_be_off(h, rev), "a host in service is listed as safe", g, rev)
                    if not off: check("E8 S16 M12", (state == "cordoned") in s.cordoned(h, rev), "a cordon differs from the history", g, rev, s.when(c["t"]))
            elif m == "TaskHistory" and num(res, "revision") < len(s.log):
                id, lo, hi = ident(q["address"]), num(res, "afterRevision"), num(res, "revision")
                want = [r for r in sorted(s.task.get(id, ([], []))[0] + s.named[id]) if lo < r <= hi][-1000:]
                check("H10 H7", [num(x["event"], "revision") for x in res.get("changes", [])] == want, "a task's history differs", c, want)
            elif m == "Status":
                r = res["replica"]
                if word(r, "role", "REPLICA_ROLE_") in ("leader", "follower") and num(r, "appliedIndex"):
                    check("S4", not res.get("diverged") and digests.setdefault(r["appliedIndex"], (r.get("revision"), r["digest"])) == (r.get("revision"), r["digest"]), "replicas differ", c)
        for g in s.R["goget"]:
            id, lo, hi = ident(g["task"]["address"]), s.floor(g["t0"]), s.ceiling(g["t"])
            check("S6 G2 G5", any(s.at(s.task, id, r) and s.same(g["task"], s.at(s.task, id, r), False) for r in [lo] + [r for r in s.task[id][0] if lo < r <= hi]), "the Go client read what never was", g)

    def matches(s, q, t, rev):
        """A moving task matches the host and rack at either end, unless its target is gone."""
        ends = [t[1]] + ([mv["to"]] if (mv := s.moves.get(t[5])) and mv["gone"].get(mv["to"], INF) > rev else [])
        return any(q.get("host", h) == h and q.get("rack", s.rack.get(h)) == s.rack.get(h) for h in ends)

    def same(s, got, t, move=True):
        return row(got) == t[:5] and (t[0] == "deleted" or got.get("kind") == s.kind.get(ident(got["address"]))) and (not move or num(got.get("move"), "id") == t[5])

    def drains(s):
        s.safe = []
        def events(id, follower):
            out, done = [], None
            for p in s.streams_of[id, follower]:
                es = p["events"] or []
                if es: check("M14", "plan" in es[0]["e"] or len(es) == 1 and "done" in es[0]["e"], "a drain's stream has no plan", p)
                for x in es:
                    if "done" in x["e"]: done = x if final(x["e"]["done"]) else done
                    elif "plan" not in x["e"] and "waiting" not in x["e"]:
                        check("M14 U1", num(x["e"], "sequence") == len(out) + 1, "a drain's events skip or repeat", id, x); out.append(x)
            return out, done
        told = dd(list)
        for id, d in s.drain.items():
            q, (es, done), (again, done2) = d["req"], events(id, "first"), events(id, "again")
            if not check("S18 M12 M14", done and done2, "a drain never ended", id, q): continue
            # A later reading withdraws what is no longer safe, and shows each task's present name.
            plain = lambda es: [(k.replace("Withdrawn", "Safe"), {**v, "name": ""}) for x in es for k, v in x["e"].items() if k != "sequence"]
            totals = lambda x: (num(x["e"]["done"], "moved"), num(x["e"]["done"], "lost"))
            check("M14 S8", plain(es) == plain(again) and totals(done) == totals(done2), "a drain reads differently the second time", id)
            short = [" ".join([k, v["address"], str(num(v, "moveId"))] if k.startswith("move") else [k, v["host"]]) for k, v in plain(es)]
            for p in s.streams_of[id, "first"] + s.streams_of[id, "again"]:
                for x in p["events"] or []:
                    called = [x["e"]["hostSafe"]["host"]] if "hostSafe" in x["e"] else d["hosts"] if outcome(x["e"].get("done")) == "committed" else []
                    for h in called: check("M13 Safe", any(s.may_be_off(h, r) for r in range(s.floor(p["t0"]), s.ceiling(x["t"]) + 1)), "a host in service was called safe", id, h, s.when(x["t"]))
            D = done["e"]["done"]; end = num(D["result"], "revision")
            for g in s.R["godrain"]:
                if g["id"] == id: check("G3", [e.replace("Withdrawn", "Safe") for e in g["events"] or []] == short and (g["moved"], g["lost"]) == totals(done), "the Go client's drain differs", id)
            started, ended, emptied, safe, rev, own, tally = set(), set(), {}, set(), d["lo"], set(), collections.Counter()
            plan = Settings(d); steps = plan.steps
            reads = [c for c in s.R["call"] if c["m"] == "GetDrain" and c["req"]["id"] == id and c["res"]]
            def reach(rev):
                while reads and num(reads[0]["res"], "revision") < rev:
                    c = reads.pop(0); at = num(c["res"], "revision")
                    s.read_back(c["res"]["drain"], plan.before(at + 1, c["t0"]), at, tally)
                plan.before(rev)
            for x in es:
                e = x["e"]
                if v := e.get("moveStarted"):
                    rev = num(v, "moveId"); mv = s.moves.get(rev)
                    if not check("M14 U1", mv and rev not in started and (mv["id"], mv["from"], mv["to"]) == (ident(v["address"]), v["from"], v["to"]), "a drain's start is not in the history", id, v): continue
                    started.add(rev); told[rev].append(id); reach(rev)
                    if (group := plan.group(mv["id"])) and (not mv["by"] or rev > d["hi"]):
                        moving = [m for m in started if plan.group(s.moves[m]["id"]) == group and (s.moves[m]["end"] or INF) > rev]
                        check("Plans", len(moving) <= plan.limits[group], "a group has too many moves open", id, v, moving)
                    if not mv["by"]:
                        own.add(rev)
                        check("M15 M11", v["to"] in q.get("targets", [v["to"]]) and s.rack[v["to"]] not in q.get("excludeRacks", []), "a drain's move went where it may not", id, v)
                        check("M15", len([m for m in own if (s.moves[m]["end"] or INF) > rev and not s.hung(m, rev)]) <= (plan.now.get("parallel") or 8192), "a drain has too many moves open", id, v)
                        check("Updates", not plan.now.get("paused"), "a paused drain began a move", id, v)
                        check("Plans", mv["id"] in steps or "mode" not in q, "a drain moved a task that was not planned", id, v)
                        check("M12 M13", s.rack[v["to"]] != q.get("rack") and v["to"] not in d["hosts"], "a drain refilled what it empties", id, v)
                        step = steps.get(mv["id"], {})
                        if "to" in step: check("Plans", step["to"] == v["to"], "a drain left its plan", id, v)
                        else: s.chosen.append((rev, mv["id"], mv["to"], [h for h in q.get("targets", s.rack) if h not in d["hosts"] and s.rack[h] not in q.get("excludeRacks", []) + [q.get("rack")]]))
                elif v := e.get("moveEnded"):
                    rev, m = num(v["result"], "revision"), num(v, "moveId")
                    if outcome(v) == "refused": continue
                    reach(rev); tally[outcome(v)] += 1
                    t = s.at(s.task, ident(v["address"]), rev)
                    check("M14 M16 U1", (v.get("locator", ""), num(v, "version"), num(v, "epoch")) == t[2:5] and (not m and t[0] == "lost" or m not in ended and (s.moves[m]["end"], s.moves[m]["how"]) == (rev, outcome(v))), "a drain's end of a move is not in the history", id, v)
                    ended.add(m)
                    stays = t[1] in d["hosts"] if outcome(v) != "lost" else any(f'host "{h}" keeps a checkpoint' in v["result"].get("detail", "") for h in d["hosts"])
                    if not stays: steps.pop(ident(v["address"]), None)
                elif v := e.get("hostJoined"): d["hosts"] = sorted({*d["hosts"], v["host"]}); emptied.pop(v["host"], None)
                elif v := e.get("taskUnmovable"): d.setdefault("unmovable", set()).add(ident(v["address"]))
                elif v := e.get("hostEmptied"): emptied[v["host"]] = (rev, x["t"])
                elif v := e.get("hostSafe"):
                    h = v["host"]; safe.add(h)
                    if not check("M13", h in emptied, "safe before emptied", id, h): continue
                    if not any(f["nodes"][0][0] in "sr" and f["t0"] < x["t"] + S and f["t1"] > emptied[h][1] - 2 * S for f in s.R["fault"]):
                        check("M13", x["t"] - emptied[h][1] < 2 * S, "safe came late", id, h, s.when(emptied[h][1]), s.when(x["t"]))
                    opened = min([m[3] for m in s.marks[h] if m[2] in ("Uncordon", "RetireHosts") and m[3] > d["t0"]] + [INF])  # when the operator next let go of it
                    if opened < x["t"]: continue
                    lo, hi = s.ceiling(x["t"]), s.floor(opened)
                    s.safe.append((h, x["t"], opened))
                    busy = [(i, t) for i in s.task for r in {lo, hi} if lo <= hi and (t := s.at(s.task, i, r)) and (t[1] == h or t[5] and s.moves[t[5]]["to"] == h and s.moves[t[5]]["gone"].get(h, INF) > r)]
                    check("M13", not busy, "a safe host has tasks", id, h, busy)
            reach(INF)
            cancelled = any(c["m"] == "CancelDrain" and outcome(c["res"]) == "committed" for c in d["changes"])
            check("Updates", not cancelled or outcome(D) == "aborted", "a cancelled drain was not aborted", id)
            for c in d["changes"]:
                if outcome(c["res"]) == "committed": check("Updates", c["rev"] <= end and all(p.get("group") != "unlimited" for p in c["req"].get("plan", [])), "a drain took a change that it may not", c)
                elif reason(c["res"]) == "wrong_state": check("Updates", end <= s.ceiling(c["t"]), "an open drain was called ended", c)
            check("M14", (tally["committed"], tally["lost"]) == (num(D, "moved"), num(D, "lost")), "a drain's totals", id)
            for m, mv in s.moves.items():
                if mv["from"] in d["hosts"] and d["hi"] < m <= (emptied[mv["from"]][0] if mv["from"] in emptied else end): check("M14 U1", m in started, "a drain left a move out", id, m)
            if outcome(D) == "committed": check("M12", safe == set(d["hosts"]) and started <= ended, "a drain ended early", id)
            else: check("M16", cancelled or any(m[2] in ("Uncordon", "RetireHosts") and d["t0"] < m[3] < done["t"] for h in d["hosts"] for m in s.marks[h]), "a drain was aborted, and nobody uncordoned", id)
        for m, mv in s.moves.items():
            if m <= s.final: check("S7 S8 B8 G1", mv["by"] or told[m], "a move that nobody asked for, or that was refused", m, mv)
        for x in s.R["stuck"]:
            d, rev = s.drain[x["id"]], s.floor(x["t"]); q = d["req"]
            if not x.get("last", True):  # the operator gave up on it: a fault only if it had long been idle, with nothing open
                heard = max([d["t"]] + [c["t"] for c in d["changes"]] + [e["t"] for p in s.streams_of[x["id"], "first"] for e in p["events"] or [] if "sequence" in e["e"] and e["t"] < x["t"]])
                lost = sum(min(f["t1"], x["t"]) - max(f["t0"], heard) for f in s.R["fault"] if f["what"] in ("no-majority", "cut-hosts") and f["t1"] > heard and f["t0"] < x["t"])
                if x["t"] - heard - lost < 13 * S or any(mv["from"] in d["hosts"] and m <= rev < (mv["end"] or INF) for m, mv in s.moves.items()): continue
            left = [(i, t) for i in s.task if (t := s.at(s.task, i, rev)) and t[1] in d["hosts"] and s.cordoned(t[1], rev) == {True}]
            planned = {i: [p["to"]] for i, p in Settings(d).before(INF).steps.items() if "to" in p}
            could = [(i, t) for i, t in left if i not in d.get("unmovable", ()) and any(
                s.may_take(h, rev, s.kind[i]) == {True} and s.rack[h] not in q.get("excludeRacks", []) for h in planned.get(i) or q.get("targets", s.rack))]
            check("S18 M12 M14", left and not could, "a drain hangs", x["id"], q, could[:3])

    def read_back(s, got, plan, rev, tally):
        if word(got, "state", "DRAIN_STATE_") not in ("running", "paused"): return
        live = lambda steps: {id: p for id, p in steps.items() if s.at(s.task, id, rev)[0] != "deleted"}
        check("Updates", ("PAUSED" in got["state"], num(got, "parallel"), num(got, "overMs"), got.get("groupLimits", {}), live({ident(p["address"]): p for p in got.get("plan", [])})) ==
              (plan.now.get("paused", False), num(plan.now, "parallel"), num(plan.now, "overMs"), plan.limits, live(plan.steps)), "a drain's settings are not those given", got["id"], rev, plan.now, plan.limits, set(plan.steps) ^ {ident(p["address"]) for p in got.get("plan", [])}, got)
        check("Updates", (num(got, "tasks"), num(got, "moved"), num(got, "lost")) == (sum(sum(s.at(s.load, h["name"], rev)) for h in got["hosts"]), tally["committed"], tally["lost"]), "a drain's counts", rev, tally, got)

    def hung(s, m, rev):
        """A move does not count towards a drain's `parallel` while one of its hosts is silent."""
        return any(a < s.time_of(rev) and b + S > s.time_of(m) for h in (s.moves[m]["from"], s.moves[m]["to"]) for a, b, _ in s.faults[h])

    def may_be_off(s, h, rev): return not s.present(h, rev) or True in s.cordoned(h, rev) and s.at(s.load, h, rev) == (0, 0)

    def placements(s):
        for rev, kind, id, at, _ in s.log[1:s.final + 1]:
            if kind in ("task_created", "task_restarted", "move_begun") and id in s.kind:
                check("E8 M3 M13 M11", True in s.may_take(s.name[at], rev - 1, s.kind[id]), "a task went to a host that takes none", s.log[rev])
        shunned = dd(list)
        for mv in s.moves.values():
            if mv.get("how") == "aborted": shunned[mv["to"]].append(s.time_of(mv["end"]))
        if any(f["what"] != "safe-off" for f in s.R["fault"]) or s.R["loss"] or s.R["wire"]: return  # a host that was silent is chosen last, and the record cannot tell which was
        for rev, id, to, among in s.chosen:
            t, load = s.time_of(rev), lambda h: sum(s.at(s.load, h, rev - 1))
            better = [h for h in among if s.may_take(h, rev - 1, s.kind[id]) == {True} and load(h) < load(to) and not any(-S < t - x < 3 * S for x in shunned[h] + [f[1] for f in s.faults[h]])]
            check("M11", not better, "a task did not go to the emptiest host", rev, to, better)

    def committed(s, id, version, epoch, at): return version >= s.top or (x := s.at(s.task, id, version)) and x[2:5] == (at, version, epoch)

    def journals(s):
        """Each copy's callbacks, and each task's one line of life."""
        lives, failed, s.lines, s.frozen, s.homes, highest, running = dd(list), set(), [], dd(list), dd(list), dd(dict), {}
        NEXT = {None: "NEW RESTORE", "NEW": "RESUME STOP", "RESTORE": "RESUME STOP", "RESUME": "SUSPEND STOP FAIL", "FAIL": "STOP", "SUSPEND": "CHECKPOINT STOP", "CHECKPOINT": "RESUME STOP", "STOP": ""}
        s.fenced, s.epochs = {}, dd(dict)  # when a host first heard of each epoch of a task
        s.installed = dd(dict)  # and of each version, with its host
        for run in sorted(s.J, key=s.began.get):
            h, state, since, top, ran = run.split(".")[0], {}, {}, {}, {}
            stopping, unwelcome = False, set()
            over = any(r != run and r.split(".")[0] == h and s.began[r] < s.began[run] < s.ended.get(r, INF) for r in s.J)
            for f in s.J[run]:
                t, what = int(f[0]), f[1]
                if what == "I":
                    id, v, at = int(f[2]), int(f[3]), f[5].strip("-")
                    check("B5 G16", v >= top.get(id, 0) and (over or v >= highest[h].get(id, 0)), "a host's version went back", run, f)
                    top[id], s.epochs[id][int(f[4])] = v, min(t, s.epochs[id].get(int(f[4]), INF))
                    s.installed[id][v] = min((t, s.name.get(at, "")), s.installed[id].get(v, (INF,)))
                    check("F3 B6", s.committed(id, v, int(f[4]), at), "a host installed what was never committed", run, f)
                elif what == "STATS": check("F4", int(f[4]) <= int(f[5]), "a cache is over its bound", run, f); rest = f
                elif what == "DOWN": s.fenced[run] = f[2] == "true"; check("G8", f[2] == "true" or f[3] == "true", "an agent stopped by itself", run, f)
                elif what != "UP":
                    key, copy = (int(f[2]), int(f[3])), f[4]
                    check("F1 F9 G15", what != "BAD", "a task saw something impossible", run, f)
                    if what in NEXT:
                        check("G13", what in NEXT[state.get(copy)].split(), "callbacks out of order", run, state.get(copy), f)
                        state[copy] = what
                        if what == "FAIL": failed.add(key)
                        if what in ("CHECKPOINT", "STOP", "FAIL") and copy in since: lives[key].append((*since.pop(copy)[1:], t, int(f[5]) if what == "CHECKPOINT" else None, run))
                        if what == "RESUME": since[copy] = (key, t, int(f[5]))
                        if what == "STOP": s.homes[key].append((t, f[5], run, ran.get(copy, False)))
                        if what == "STOP" and f[5] == "closed": stopping = True
                        if what == "RESTORE" and stopping: unwelcome.add(copy)
                        if what == "RESUME": ran[copy] = True; check("M6 B11", copy not in unwelcome, "a host that was stopping took a task", run, f)
                    else:
                        check("G13", state.get(copy) in ("RESUME", "SUSPEND"), "a callback while the task does not run", run, f)
                        s.lines.append((t, what, key, h, f[5:]))
            for id, v in top.items(): highest[h][id] = max(v, highest[h].get(id, 0))
            for key, t, step in since.values():
                lives[key].append((t, step, s.ended.get(run, INF), None, run))
                if run not in s.ended: running.setdefault(key[0], []).append((key[1], h))
            if run not in s.ended: check("F4 S18", rest[3] == "0" and rest[6] == "0", "a host at rest holds something for a move", run, rest)
        s.lives, s.failed, s.running = lives, failed, running
        for key, all in lives.items():
            all.sort()
            for a, b in zip(all, all[1:]):
                check("M2 M6 B9", a[2] <= b[0], "two copies ran at once", key, a, b)
                check("M2 F9 B1", a[3] is not None and b[1] == a[3] + 1, "a task went on from an old state", key, a, b)

    def ended_by_stop(s, key, mv):
        """Whether the move's source, on being told to stop, had ended the task's last copy. Its process may still be there."""
        if not s.lives.get(key): return False
        *_, until, _, last = s.lives[key][-1]
        return last.split(".")[0] == mv["from"] and any(why == "closed" and ran and run == last and until <= t < s.time_of(mv["end"]) and
            any(what == "term" and a < t < b for a, b, what in s.faults[mv["from"]]) for t, why, run, ran in s.homes[key])

    def copies(s):
        """Holds the journals against the history."""
        lives, failed, running = s.lives, s.failed, s.running
        for key, all in lives.items():
            for a in all:
                for h, t0, t1 in s.safe:
                    if a[4].split(".")[0] == h and a[0] < t1 and a[2] > t0 and s.ended.get(a[4], INF) > t0:
                        t = s.at(s.task, key[0], s.ceiling(t0))
                        check("M13", t and t[4] > key[1], "a safe host runs a task", key, a, h, s.when(t0))
        for m, mv in s.moves.items():
            key = (mv["id"], s.at(s.task, mv["id"], m)[4])
            if mv.get("how") != "lost" or key in failed or s.ended_by_stop(key, mv): continue
            came = s.time_of(s.at(s.task, mv["id"], m)[3]) - S
            restarted = any(r["saves"] and r["node"] in (mv["from"], mv["to"]) and came < r["t"] < s.time_of(mv["end"]) for r in s.R["start"])  # as the same incarnation
            check("M2 M7", mv["host_went"] or restarted, "a move was lost though both hosts are there", m, mv)
            if not lives.get(key): continue
            there, last = {mv["from"], mv["to"]} - set(mv["gone"]), lives[key][-1]
            there -= {s.name.get(next((e for e in s.log[mv["end"]:] if e[1] != "task_lost"), (0, "", 0, ""))[3])}
            released = last[3] is not None  # it was frozen and never thawed; its copy may be kept as a checkpoint
            if last[4].split(".")[0] in there and s.ended.get(last[4], INF) > s.time_of(mv["end"]):
                check("M2 M6 M7", released, "a move was lost while a live host still had the task", m, mv, last)
        for key, stops in s.homes.items():
            for t, why, run, ran in stops:
                after = s.at(s.task, key[0], s.ceiling(t))
                if why == "deleted": check("G13", after and after[4] > key[1], "Stop said deleted", key)
                if why == "fenced": counts["G8"] += 1
                if why == "abandoned": check("G13", not ran, "a copy that ran was called abandoned", key)
                gone = next((x for x in s.task[key[0]][1] if x and x[4] > key[1]), None)
                if why == "fenced" and ran and gone and gone[0] == "deleted":
                    check("G13", s.fenced.get(run) and s.ended[run] < t + S, "a deleted task was told that it was fenced", key, run, s.when(t))
        for rev, id, t in s.unexplained:
            came = max(r for r, x in zip(*s.task[id]) if r < rev and x and x[0] == "running" and x[3] == r)
            began = min([came] + [m for m, mv in s.moves.items() if mv["end"] == came])
            hosts = {t[1]} | {mv["to"] for mv in s.moves.values() if mv["id"] == id and mv.get("how") == "aborted" and mv["end"] > came}
            if (id, t[4]) in failed: counts["G14"] += 1
            elif any(r.get("saves") and r["node"] in hosts and s.time_of(began) - S < r["t"] < s.time_of(rev) for r in s.R["start"]): counts["N8"] += 1  # it lived in the agent
            elif any(r["what"] == "term" and t[1] in r["nodes"] and r["t0"] < s.time_of(rev) < r["t1"] + S for r in s.R["fault"]): counts["N8"] += 1  # its agent said so as it stopped
            else: check("M2 G14", False, "a task was lost, with its host there", rev, id, t, [(s.when(a[0]), s.when(min(a[2], s.end)), a[4]) for a in lives[id, t[4]][-2:]])
        for id in s.task:
            t = s.at(s.task, id, len(s.log))
            if s.kind.get(id) in ("w", "v"):
                check("M2 M10 S18 G8", running.get(id, []) == ([(t[4], t[1])] if t[1] else []), "at rest, the copies that run are not those listed", id, t, running.get(id))

    def died(s, key):  # when this epoch of a task ended, at the earliest
        revs, states = s.task.get(key[0], ([], []))
        r = next((r for r, t in zip(revs, states) if t and t[4] > key[1]), None)
        if r is None: return INF
        heard = min([s.time_of(r)] + [t for epoch, t in s.epochs[key[0]].items() if epoch > key[1]])
        if s.lives.get(key): return min(heard, s.lives[key][-1][2])
        # An echo task keeps no journal; it ended with its host's process. A reopened store may list it as lost before its epoch rises.
        last = next((t for v, t in zip(revs[::-1], states[::-1]) if v < r and t and t[1] and t[4] == key[1]), None)
        if not last: return heard
        came = s.time_of(last[3])
        if s.floor(came) < last[3] - 500_000:  # a new timeline gave it this version, so it was there before the store was lost
            came = max((f["t0"] for f in s.R["fault"] if f["what"] in ("restore", "vouch") and f["t0"] < came), default=came)
        return min([heard] + [t for run, t in s.ended.items() if run.split(".")[0] == last[1] and t > came - S])

    def streams(s):
        s.lines.sort(key=lambda x: x[0])
        St = dd(lambda: {"sent": ([], []), "got": dd(list), "closed": {}, "reset": {}, "end": {}, "paused": [], "open": INF})
        heard, ids, s.echoes = {}, set(), dd(list)
        for t, what, key, h, f in s.lines:
            if what in ("DIAL", "ACCEPT"):
                check("G15", (key, f[-1]) not in ids, "a stream's id was used twice", key, f); ids.add((key, f[-1]))
            if what in ("ACCEPT", "BAD", "LATE") or f[0] in ("0", "1"): continue
            st = St[f[0]]
            if what == "DIAL": st["dialer"], st["peer"], st["t"] = key, int(f[1]), t
            elif what == "OPEN": st["open"] = t
            elif what == "SEND": st["sent"][int(f[1])].append((t, key))
            elif what == "CLOSE": st["closed"][int(f[1]), key] = (t, int(f[2]))
            elif what == "RESET": st["reset"][int(f[1])] = t
            elif what == "PAUSE": st["paused"].append([t, INF, key])
            elif what == "UNPAUSE": next(p for p in reversed(st["paused"]) if p[2] == key)[1] = t
            elif what == "END": st["end"][int(f[1]), key] = (t, f[2])
            elif what == "RECV":
                side, seq, by, src, epoch, dst, peer = map(int, f[1:])
                echo = side == by
                check("B4", (src, dst) == ((key[0], peer) if echo else (peer, key[0])), "a message reached another task", key, f)
                check("B2 F1", seq == len(st["got"][side, key]), "a message was lost, repeated or out of order", key, f, s.when(t))
                st["got"][side, key].append(t)
                if echo: s.echoes[peer].append(t)
                else:
                    check("M10", epoch >= heard.get((key, src), 0), "a task heard from an old copy after a new one", key, f); heard[key, src] = max(epoch, heard.get((key, src), 0))
                    check("F6", st.setdefault(("from", side, key), epoch) == epoch, "a stream was joined to another copy", key, f)
        rev = s.top
        died = functools.cache(s.died)
        for nonce, st in St.items():
            if not check("B4 F1", "dialer" in st, "a stream that nobody dialed", nonce): continue
            me, echo = st["dialer"], s.kind.get(st["peer"]) == "echo"
            acceptors = sorted(k for side, k in st["got"] if side == 1 and st["got"][side, k])
            check("B2 F6", len(acceptors) <= 1, "a stream reached two copies", nonce, acceptors)
            you = (st["peer"], st["from", 0, me]) if ("from", 0, me) in st else acceptors[-1] if acceptors else None
            if you is None:  # the copy that was there when it was dialed, or the next
                x = s.at(s.task, st["peer"], s.floor(st["t"]))
                you = (st["peer"], x[4] if x else 1)
            death = min(died(me), died(you)) if you[0] in s.task and any(t and t[1] and t[4] == you[1] for t in s.task[you[0]][1]) else 0
            for (side, key), (t, how) in st["end"].items():
                other = me if side else you
                if how == "nil" and not echo:
                    c = st["closed"].get((1 - side, other))
                    check("F7 G10", c and c[0] < t and c[1] == len(st["got"][side, key]), "a clean end before the peer's last message", nonce, key, c)
                elif how == "nil": check("F7", len(st["got"][0, key]) == len(st["sent"][0]), "an echo ended early", nonce, key)
                elif how == "gone": check("F8", death < t or not st["got"].get((side, key)) and died((you[0], you[1] - 1)) < t and you[1] > 1, "a live peer was called gone", nonce, key, other, s.when(t))
                elif how == "restarted": check("F6", died(other) < t or not side and not st["got"].get((0, me)) and died((you[0], you[1] - 1)) < t and you[1] > 1, "a peer was called restarted", nonce, key, other)
                else: check("F7 F8 B1", how == "reset" and (st["reset"].get(1 - side, INF) < t or death < t), "a stream broke while both tasks lived", nonce, key, other, how, s.when(t))
            for side, key, other in ((0, me, you), (1, you, me)):  # an end that goes on sending to a restarted peer must be told
                again = next((r for r, t in zip(*s.task.get(other[0], ([], []))) if t and t[0] == "running" and t[4] > other[1]), None)
                sent = [t for t, k in st["sent"][side] if k == key]
                if again and st["got"].get((side, key)) and died(key) == INF and s.at(s.task, other[0], rev)[0] == "running" and side not in st["reset"] and s.time_of(again) < s.end - 5 * S:
                    gone = s.lives[other][-1][2] if s.lives.get(other) else INF
                    if sent and gone < sent[-1] < s.end - 5 * S: check("F6", st["end"].get((side, key), (0, ""))[1] in ("restarted", "reset", "gone") + ("nil",) * ((side, key) in st["closed"]), "a stream to a restarted peer did not end", nonce, key, other)
            stop = min([death, s.end, *st["reset"].values(), *(t for t, how in st["end"].values() if how != "nil")])
            for side, key in ((0, me), (1, you)):
                sent = [t for t, k in st["sent"][0 if echo else 1 - side] if k == (me if side or echo else you)]
                if echo and side: continue
                got = st["got"].get((side, key), [])
                check("B2 F1", len(got) <= len(sent), "more arrived than was sent", nonce, key)
                if stop == s.end:
                    check("B2 F1 B1", len(got) == len(sent), "messages never arrived", nonce, key, len(got), len(sent))
                    if (1 - side, me if side else you) in st["closed"]: check("F7", st["end"].get((side, key), (0, ""))[1] == "nil", "a close never arrived", nonce, key)
                last = 0
                for i, t in enumerate(sent):
                    a, b = max(t, last), got[i] if i < len(got) else stop
                    counts["B3"] += 1; counts["F2"] += 1; counts["B13"] += 1
                    if min(b, stop) - a > 2 * S: s.late(nonce, st, me, you, a, min(b, stop))
                    if i >= len(got): break
                    last = b

    def stays(s, id, a, b):
        """The hosts that a task had between two times, each with a span. In mid-move it has two."""
        (revs, states), out = s.task[id], []
        for r, until, t in zip(revs, revs[1:] + [None], states):
            x, y = s.time_of(r) - S // 2, s.time_of(until) if until else INF
            if t and t[1] and x < b and y > a: out += [(h, x, y) for h in [t[1]] + ([s.moves[t[5]]["to"]] if t[5] else [])]
        return out

    def suspensions(s, host, hosts):
        """A host's faults, but for cuts from the store or from a bystander, which do not suspend the bound."""
        def bystander(a, b): return any(c["node"] == host and a <= c["t"] <= b and c.get("other", host) not in hosts for c in s.R["cut"])
        return [(a, b) for a, b, what in s.faults.get(host, []) if what != "cut-store" and not (what == "cut-pair" and bystander(a, b))]

    def started(s, id, host, t):
        """An echo task keeps no journal. It runs from its commit at t, unless its host could get no order, and at the latest from its first echo."""
        first = next((x for x in s.echoes[id] if x > t), INF)
        def stops_store(f): return f["what"] in AWAY and f["t0"] > t - UNDER_WAY  # a commit later in its span shows that the store served
        for x, y in sorted((f["t0"], f["t1"]) for f in s.R["fault"] if stops_store(f) or host in f["nodes"] and f["what"] != "cut-pair"):
            if x < t + UNDER_WAY: t = max(t, y)
        return min(t, first)

    def late(s, nonce, st, me, you, a, b):
        """Takes out the time that the promise excuses, and judges the longest stretch that is left."""
        stays, out = [], [(p[0], p[1]) for p in st["paused"]]
        for key in (me, you):
            revs, states = s.task[key[0]]
            stays += s.stays(key[0], a, b)
            born = next((r for r, t in zip(revs, states) if t and t[0] == "running" and t[4] == key[1]), None)
            life = s.lives.get(key, [])
            stays += [(run.split(".")[0], x, y) for x, _, y, _, run in life if x < b and y > a]  # a restore may have hidden the move from every watch
            known = sorted(s.installed[key[0]].values())
            stays += [(h, x, y) for (x, h), (y, _) in zip(known, known[1:]) if h and x < b and y > a]
            t = s.time_of(born) if born else INF
            out += [(0, t), (0, life[0][0] if life else s.started(key[0], s.at(s.task, key[0], born)[1], t) if born and s.kind.get(key[0]) == "echo" else INF)]
        hosts = {h for h, _, _ in stays}
        out += [(f["t0"], f["t1"]) for f in s.R["fault"] if f["what"] == "all-restart"]
        for h, x, y in stays:
            down = s.suspensions(h, hosts)
            down += [(t, min([s.began[x] for x in s.began if x.split(".")[0] == h and s.began[x] > s.began[r]] + [INF])) for r, t in s.ended.items() if r.split(".")[0] == h]
            down += [(r["t"], next((int(f[0]) for f in s.J.get(r["run"], []) if f[1] == "UP"), s.ended.get(r["run"], INF)) if not r["stock"] else
                      s.time_of(next((v for v in s.host[h][0] if s.time_of(v) > r["t"]), s.top))) for r in s.R["start"] if r["node"] == h]
            out += [(max(x, t0), min(y, t1)) for t0, t1 in down if t0 < y and t1 > x]
        wait = longest(a, b, out)
        others = [(n, f[2], s.when(f[0]), s.when(f[1])) for n in s.faults if n[0] in "rs" for f in s.faults[n] if f[0] < b and f[1] > a]
        check("B3 F2", wait <= 2.2 * S, "a stream stalled with no excuse", round(wait / S, 2), nonce, me, you, s.when(a), s.when(b), sorted(hosts), others)

    def names(s):
        """Each name has one writer. The store answers with its holder during the call, and a router with one of the last second, in which it notices a cut."""
        writes = dd(lambda: [{"t0": 0, "t": 0, "id": 0}])
        for w in s.R["maybenamed"]: check("Names", s.recovered_during(w), "a naming was forgotten with no recovery", w)
        for w in s.R["named"]: writes[w["name"]].append(w)
        asked = [{"t0": int(f[2]), "t": int(f[0]), "name": f[3], "id": int(f[4]), "by": run} for run, lines in s.R["ends"][0].items() for f in lines if f[1] == "HOLDER"]
        for p in s.R["pod"]: writes[p["pod"]].append({"t0": p["t0"], "t": p.get("added", INF), "id": p["id"]})
        for r in s.R["holder"] + asked:
            all, since = writes[r["name"]], r["t0"] - (0 if r["by"] == "store" else 1.2 * S)
            def void(i): return i > 0 and ((s.forgettable(all[i]["t"]) or INF) < r["t"] or not all[i]["id"] and void(i - 1))  # a removal names the last holder
            first = max(i for i, w in enumerate(all) if w["t"] < since and not void(i))
            may = [w["id"] for w in all[first:] if w["t0"] < r["t"]]
            may += [w["id"] for w in s.R["maybenamed"] if w["name"] == r["name"] and all[first]["t"] < w["t0"] < r["t"]]
            if r["by"] != "store" and s.around(r["t"] - 3 * S, r["t"]):  # a router that is cut off may give a pod's deleted task
                may += [p["id"] for p in s.R["pod"] if p["pod"] == r["name"] and p["t0"] < r["t"]]
            if r["by"] == "store": check("Names", r["id"] in may, "the store gave a name's wrong holder", r, may, s.when(r["t"]))
            else: check("DNS", r["id"] in may, "a router gave a name's wrong holder", r, may, s.when(r["t"]), s.when(all[first]["t"]), s.around(r["t"] - 3 * S, r["t"]))

    def recovered_during(s, r): return any(f["what"] in ("restore", "vouch") and f["t0"] < r["t"] and f["t1"] > r["t0"] for f in s.R["fault"])

    def around(s, a, b): return [(f["nodes"][0], f["what"], s.when(f["t0"]), s.when(f["t1"])) for f in s.R["fault"] if f["t0"] < b and f["t1"] > a]

    def terms(s):
        for a, b in zip(s.R["term"], s.R["term"][1:]): check("Terms", a["term"] < b["term"], "a term did not rise", a, b)
        for r in s.R["under"]:
            ended = s.recovered_during(r)
            if r["term"] != r["latest"]: check("Terms", reason(r["res"]) == "stale_term" or ended and reason(r["res"]) == "forgotten", "a write of an old term was taken", r)
            else: check("Terms", ended or reason(r["res"]) != "stale_term", "a write of the present term was refused", r)

    def mirror(s):
        """A host is listed as its last event showed it, unless that was sent after a later change."""
        events = dd(list)
        for r in s.R["watch"]:
            for e in r["res"].get("events", []) if r["w"] == "a" and "res" in r else []:
                if "host" in e: events[e["host"]["id"]].append((num(e, "revision"), s.ceiling(r["t"]), e["host"]))
        plain = lambda h: {k: v for k, v in h.items() if k not in ("tasks", "incoming")}
        for c in s.R["call"]:
            for h in (c["res"] or {}).get("hosts", []) if c["m"] == "ListHosts" and c["rev"] <= s.final else []:
                all = events[h["id"]]
                i = bisect.bisect_right(all, c["rev"], key=lambda e: e[0])
                if i and (i == len(all) or all[i][0] > all[i - 1][1]): check("Mirror", plain(h) == plain(all[i - 1][2]), "a host changed with no event", h, all[i - 1], c["rev"])

    def fences(s):
        """A host that was wrongly stated off stops within 2 s of its return or 13 s of its going, if the servers are in reach."""
        servers = [(f["t0"], f["t1"] + S) for f in s.R["fault"] if f["what"] in ("no-majority", "cut-hosts") or f["what"].startswith("all-")]
        for h, faults in s.faults.items():
            for a, b, what in faults:
                run = max((r for r in s.began if r.split(".")[0] == h and s.began[r] < a), key=s.began.get, default=None)
                off = [r for r, x in zip(*s.host.get(h, ([], []))) if x and x[2] and a < s.time_of(r) < b + S and s.began.get(run, INF) < s.time_of(x[1])]
                if what not in ("wrongly-off", "paused-off") or not off: continue
                end, excused = s.ended.get(run, s.end), servers + [(x, y) for x, y, _ in faults]
                check("Fence", end < a + 13.5 * S or longest(b, end, excused) < 2.5 * S, "a host that is off ran on", run, s.when(a), s.when(b), s.when(end))

    def nodes(s):
        for r in s.R["problem"]: check(r["id"], False, r["what"])
        for c in s.R["apart"]: check("Apart", not c["res"] or outcome(c["res"]) in ("refused", "unknown"), c["what"] + " answered", c, s.when(c["t"]), s.around(c["t"] - 3 * S, c["t"]))
        counts["Keys"] += len(s.R["stage"])
        for r in s.R["whole"]: check("S2 S3 S18 B10", r["ok"] and r["t"] - r["t0"] < 20 * S, "the replicas did not all vote again in 20 s", r["after"], s.when(r["t0"]), s.when(r["t"]))
        for r in s.R["exit"]:
            if r["role"] != "host" or s.rack[r["node"]] == "gateways": check("B9 S4 F10 F12", r["expected"], "a node ended by itself", r)
            elif not r["expected"]: check("G8 M10", r["code"] in (0, 1, 3) and s.fenced.get(r["run"], True), "a host ended by itself", r)  # 3: refused as a clone

    def service(s):
        reads = sorted(c["t"] for c in s.R["call"] if c["m"] == "GetTask" and c["res"] and c["t"] < s.R["calm"][0]["t"])
        for a, b in zip(reads, reads[1:]):  # with a majority running, somebody leads
            struck = [(f["nodes"], f["what"], s.when(f["t0"]), s.when(f["t1"])) for f in s.R["fault"] if b - a > 4 * S and f["nodes"][0][0] == "s" and f["t0"] < b and f["t1"] > a]
            check("B9 G2", b - a <= 4 * S or any(f[1] in ("no-majority", "aftershock") for f in struck), "nobody answered, though a majority ran", s.when(a), s.when(b), struck)
        cuts = [(f, c) for f in s.R["fault"] for c in s.R["cut"] if f["what"] == "cut-peers" and c["node"] in f["nodes"] and f["t0"] <= c["t"] <= f["t1"]]
        where = {r["node"]: r["at"] for r in s.R["start"]}
        for c in s.R["call"]:
            if c["via"] == "go" and any(a <= c["t0"] and c["t0"] + 5 * S < b for a, b in s.outages): check("G2 B8", c["t"] < c["t0"] + 5 * S, "the Go client did not give up", c)
            for f, cut in cuts:
                if c["m"] == "GetTask" and c["at"] == where[cut["node"]] and cut["t"] < c["t0"] < f["t1"] - 1.2 * S:
                    check("S6", not c["res"] and c["t"] - c["t0"] < 0.9 * S, "a cut-off replica did not refuse in time", cut, c)
        for r in s.R["sockets"]: check("F16", r["open"] == "", "a running host holds a connection", r)
        if s.R["wire"]: counts["F14"] = counts["F1"]
        for r in s.R["members"]:
            if r["outcome"] == "committed":
                real = lambda x: x and not x.startswith(("0.0.0.0", "no"))
                check("E1 E2 E3", (not real(r["add"]) or r["add"] in r["list"]) and r["remove"] not in r["list"], "a change of members is not in its answer", r)

class Stop(Exception): pass
