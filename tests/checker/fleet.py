"""The judge of a round with restores, vouches, containers and programs.

Its history has gaps, so it cannot be replayed. The judge pieces each task's mappings together from all that anybody saw, and demands a
cause, among the faults and the calls, for every task that ends and every connection that breaks."""
import bisect
from collections import defaultdict as dd
from history import INF, S, Judge, check, counts, final, ident, longest, num, outcome, row, word

class Fleet(Judge):
    def steps(s): return s.gather, s.clock, s.journals, s.answers, s.rivals, s.dates, s.endings, s.streams, s.names, s.terms, s.containers, s.pods, s.programs, s.nodes

    def gather(s):
        s.recoveries = [f for f in s.R["fault"] if f["what"] in ("restore", "vouch")]
        s.seen, s.kind, s.moves, s.mappings, events, s.lists = {}, {}, {}, {}, {}, []
        s.task, s.host, states = dd(lambda: ([0], [None])), dd(lambda: ([0], [None])), dd(dict)
        def see(id, t):
            check("F3 R8", s.committed(id, t[3], t[4], t[2]), "one version has two mappings", id, t)
            states[id][t[3]] = ("running" if t[2] else t[0], s.name.get(t[2], ""), *t[2:5], 0)
        for r in s.R["watch"]:
            if "err" in r: check("R8 S12", any(f["t0"] < r["t"] for f in s.recoveries), "a watch ended", r)
            for e in r.get("res", {}).get("events", []):
                rev = num(e, "revision")
                e = (word(e, "type", "EVENT_TYPE_"), ident(e["address"]) if "address" in e else 0, e.get("locator", ""), num(e, "epoch"))
                check("S12 R8", events.setdefault(rev, e) == e, "one revision has two changes", rev, e)
                s.seen[rev] = min(s.seen.get(rev, INF), r["t"])
        for c in s.R["call"]:
            res = c["res"] or {}
            if c["m"] == "ListTasks" and res and set(c["req"]) <= {"pageSize"} and "nextPageToken" not in res: s.lists.append(c)
            for t in [res["task"]] if "task" in res else res.get("tasks", []) if c["m"] != "Status" else []:
                if t.get("kind", "unknown") != "unknown": check("R6 R8", s.kind.setdefault(ident(t["address"]), t["kind"]) == t["kind"], "a task changed its kind", t)
                if row(t)[0] not in ("deleted", "unknown"): see(ident(t["address"]), row(t))
            for h in res.get("hosts", []) if c["m"] == "ListHosts" else []: events.setdefault(num(h, "incarnation"), ("host_registered", 0, h["locator"], 0))
        for rev, (kind, id, at, epoch) in sorted(events.items()):
            if kind in ("task_created", "task_moved", "task_restarted", "task_lost", "task_deleted"): see(id, (kind[5:], "", at, rev, epoch))
            elif kind == "host_registered": s.host[s.name[at]][0].append(rev)
            elif kind == "move_begun": s.moves[rev] = {"id": id, "to": s.name[at]}
        for rev, mv in s.moves.items():
            if before := [r for r in states[mv["id"]] if r < rev]: states[mv["id"]][rev] = (*states[mv["id"]][max(before)][:5], rev)
        for id, all in states.items():
            revs = sorted(all)
            s.task[id] = ([0] + revs, [None] + [all[r] for r in revs])
            born = {all[r][4]: s.seen.get(r) for r in reversed(revs)}  # until a host rejoins, an old backup lists an old epoch
            def forgotten(r): return any(t is None or s.forgettable(t) for t in (born[all[r][4]], s.seen.get(r, 0)))
            for a, b in zip(revs, revs[1:]): check("R8", all[a][4] <= all[b][4] or b - a > 500_000 and forgotten(a), "a task's epoch went back", id, all[a], all[b])
        s.top = max([*s.seen, s.R["end"][0]["revision"]]) + 1
        s.last = {ident(t["address"]): t for t in s.lists[-1]["res"]["tasks"]}
        s.deletions, s.confirmed, s.offs = dd(lambda: INF), dd(lambda: INF), dd(list)
        for c in s.R["call"]:
            if c["m"] == "DeleteTasks":
                for id, _ in s.refs(c["req"]): s.deletions[id] = min(s.deletions[id], c["t0"])
                for id, _ in s.refs(c["req"]) if outcome(c["res"]) == "committed" else []: s.confirmed[id] = min(s.confirmed[id], c["t0"])
            if c["m"] == "SwitchOff": s.offs[c["req"]["host"]].append(c["t0"])

    def committed(s, id, version, epoch, at):
        place = at and (at, epoch)  # deleted tasks share an epoch, which rises
        return s.mappings.setdefault((id, version), place) == place

    def died(s, key):
        life = s.lives.get(key)  # the watches may have missed its end
        if not life: return min(super().died(key), s.deletions[key[0]])
        # A deletion that one restore forgot holds again under a backup that has it.
        restores = [x for x in s.R["restored"] if any(r["t0"] < x["t"] < r["t1"] and x["on"] in r["nodes"] for r in s.recoveries)]
        back = [x["t"] for x in restores if s.confirmed[key[0]] < int(x["file"].split("-")[-1]) < life[0][0] < x["t"]]
        return min(super().died(key), life[-1][2], *back)

    def forgettable(s, t):
        """When a recovery began that may have forgotten what was confirmed at t, because its backup or log is older; or else None."""
        for r in s.recoveries:
            saved = [int(x["file"].split("-")[-1]) for x in s.R["restored"] if r["t0"] < x["t"] < r["t1"] and x["on"] in r["nodes"]]
            if min([r["t0"] - S // 2] + saved) < t < r["t1"]: return r["t0"]

    def answers(s):
        owner, deleted = {}, {}
        for c in s.R["call"]:
            q, res = c["req"], c["res"]
            if res and c["m"] in ("GetTask", "ListTasks", "ListHosts"): check("S6 R5 R8", c["rev"] >= s.floor(c["t0"]), "a stale read", s.floor(c["t0"]), c)
            if outcome(res) != "committed": continue
            if c["m"] == "Move": check("M1 R8", res["task"]["host"] == res["to"] == q.get("to", res["to"]), "a move's answer", c)
            if c["m"] == "DeleteTasks": deleted.update({id: c["t"] for id, _ in s.refs(q) if id not in deleted})
            for id in range(num(res, "firstId"), num(res, "firstId") + num(res, "count")) if c["m"] == "CreateTasks" else []:
                check("R8 S9 B4", owner.setdefault(id, q["requestId"]) == q["requestId"], "an address was given to two callers", id, c)
                check("B11 R6", id in s.last or s.deletions[id] < INF or s.forgettable(c["t"]), "a confirmed task is gone", id, s.when(c["t"]), s.around(c["t"], s.end))
        for id, t in deleted.items(): check("R7", id not in s.last or s.forgettable(t), "a deleted task came back", id, s.when(t), s.last.get(id))
        for r in s.R["safe"]:
            there = [(key, a) for key, all in s.lives.items() for a in all if s.rack[a[4].split(".")[0]] == r["rack"] and a[0] < r["t"] and a[2] > r["t0"]]
            there = [(key, a) for key, a in there if not s.fenced.get(a[4]) or a[0] > r["t0"]]  # an old copy may wait to be fenced
            check("M13 Safe", not there or s.forgettable(r["t0"]) and all(a[0] > r["t0"] for _, a in there), "a safe rack ran a task", r["rack"], s.when(r["t0"]), there[:2], s.around(r["t0"], r["t"]))

    def rivals(s):
        for c in s.R["call"]:
            res = c["res"] or {}
            drain = res.get("drain", {})
            for h in res.get("hosts", []) if c["m"] == "ListHosts" else drain.get("hosts", []):
                check("Safe Rivals", not h.get("safe") or h.get("cordons") and not h.get("tasks"), "a host in service is listed as safe", h, s.when(c["t"]))
                check("Rivals", "OFF" in h["state"] or "RETIRED" in h["state"] or ("CORDONED" in h["state"]) == ("cordons" in h), "a host's state belies its cordons", h, s.when(c["t"]))
            if "SAFE" in drain.get("state", ""):
                check("Safe Rivals", not num(drain, "tasks") and all(h.get("safe") or "RETIRED" in h["state"] for h in drain.get("hosts", [])), "a safe drain has a host that is not", drain, s.when(c["t"]))

    def dates(s):
        made, said = dd(set), dd(set)
        for lines in s.J.values():
            for f in lines:
                if f[1] == "NEW" and len(f) > 6: made[f[6]].add(int(f[2]))
        for c in s.R["call"]:
            if c["m"] == "CreateTasks" and final(c["res"]): said[c["req"]["requestId"]].add(num(c["res"], "firstId"))  # 0 if refused
        for r in s.R["dated"]: check("Dates", len(made[r["id"]] | said[r["id"]]) <= 1, "a dated request took effect twice, or was refused and took effect", r["id"], made[r["id"]], said[r["id"]], s.when(r["t"]))

    def endings(s):
        """Every copy that was stopped, and every host that was fenced, needs a cause."""
        def outlived(run, t, why):
            """An agent stops its tasks before it exits if it gets SIGTERM, or hears that they were lost when it was stated to be off."""
            if why == "fenced" and s.fenced.get(run) and any(s.began[run] < x < t for x in s.offs[run.split(".")[0]]): return False
            if why == "closed" and any(what == "term" and s.began[run] < a < t < b for a, b, what in s.faults[run.split(".")[0]]): return False
            return s.ended.get(run, INF) > t + S
        def superseded(run):
            """It carried on from the state that was left at its address, though its name had since registered at another."""
            h = run.split(".")[0]
            *earlier, me = [r for r in s.R["start"] if r["node"] == h and r["t"] <= s.began[run]]
            left = next((r for r in reversed(earlier) if r["at"] == me["at"]), None)
            if not me["saves"] or not left or s.fenced.get(left["run"]): return False  # a fence erases the state
            if any(r["node"] == h and left["t"] < r["t"] < me["t"] for r in s.R["reboot"]): return False
            def up(r): return any(f[1] == "UP" for f in s.J.get(r["run"], []))
            if any(f[1] == "RESUME" for f in s.J[run]): return False  # a replaced incarnation is given no task
            return up(left) and any(r["t"] > left["t"] and up(r) and not superseded(r["run"]) for r in earlier)
        for run, fenced in s.fenced.items():
            h, t = run.split(".")[0], s.ended.get(run, s.end)
            twin = any(r != run and r.split(".")[0] == h and s.began[r] < t and s.ended.get(r, INF) > s.began[run] for r in s.began)
            stated = any(s.began[run] - 5 * S < x < t for x in s.offs[h]) or any(g["t0"] < t and a < g["t"] and b > g["t0"] for g in s.R["gaveup"] for a, b, _ in s.faults[h])
            # A recovery may fall between a registration and its answer, and end that incarnation before it has run anything.
            unborn = {f[1] for f in s.J[run]} <= {"UP", "DOWN", "STATS"} and any(s.began[run] < f["t1"] and f["t0"] < int(s.J[run][0][0]) for f in s.recoveries)
            if fenced: check("B11 R6 G8", twin or stated or unborn or superseded(run), "a host was fenced for nothing", run, s.when(t), s.around(t - 5 * S, t))
        for key, all in s.lives.items():
            if key in s.failed: continue
            _, _, end, saved, run = all[-1]
            stops = [x for x in s.homes[key] if x[0] >= end]
            if saved is None:
                for t, why, at, _ in stops:
                    if at == run and outlived(run, t, why): check("B11 R6 M2", s.deletions[key[0]] < t, "a running task was stopped for nothing", key, run, why, s.when(t), s.around(t - 5 * S, t))
            else:
                holders = [run] + [r for r, lines in s.J.items() for f in lines if f[1] == "RESTORE" and (int(f[2]), int(f[3])) == key and int(f[0]) > end]
                dropped = [r for r in holders if any(at == r and outlived(r, t, why) for t, why, at, _ in stops)]
                check("B11 R6 M2 M7", dropped != holders or s.deletions[key[0]] < INF, "a move was lost though its hosts lived", key, stops, s.when(end), s.around(end - S, end + 5 * S))
        for id in {*s.last, *s.running}:
            t = s.last.get(id, {})
            if id in s.running or t["kind"] in ("w", "v"):
                check("M2 M10 R6 S18", s.running.get(id, []) == ([(num(t, "epoch"), t["host"])] if "host" in t else []), "at rest, the copies that run are not those listed", id, t, s.running.get(id))
        for t in s.last.values(): check("S18", "move" not in t, "a move never closed", t)

    def tcp_excuses(s, ids, a, b):
        """Only faults of the hosts that the two ends had. The record does not say whom a cut-pair of theirs was from."""
        stays = [x for id in ids for x in s.stays(id, a, b)]
        return [(f["t0"], f["t1"]) for f in s.R["fault"] if f["what"] == "all-restart" or f["what"] == "cut-pair" and s.rack.get(f["nodes"][0]) == "boxes"] + \
               [(max(x, t0), min(y, t1)) for h, x, y in stays for t0, t1 in s.suspensions(h, ()) if t0 < y and t1 > x]

    def containers(s):
        for r in s.R["container"]:
            lost = [r for r, t in zip(*s.task[r["id"]]) if t and t[0] != "running"]
            check("N8 R6 B11", not lost and r["id"] in s.last, "a container was lost", r["id"], *[(s.when(t := s.time_of(x)), s.around(t - 5 * S, t)) for x in lost[:1]])
        excused = [(f["t0"], f["t1"]) for f in s.R["fault"] if s.rack.get(f["nodes"][0]) == "boxes" or f["what"] == "all-restart"]
        # Nothing resends for an outside machine, so its TCP may wait as long again after each outage.
        outside = []
        for a, b in sorted(excused + [(f["t0"], f["t1"]) for f in s.R["fault"] if f["nodes"][0][0] == "g"]):
            if outside and a < 2 * outside[-1][1] - outside[-1][0]: a, b = outside[-1][0], max(b, outside.pop()[1])
            outside.append((a, b))
        outside = [(a, 2 * b - a) for a, b in outside]
        pods = {p["pod"]: p["id"] for p in s.R["pod"]}
        for name, lines in s.R["ends"][0].items():
            if not name.startswith("client"): continue
            begun, writes, reads, datagrams = {}, dd(list), dd(list), set()
            crossing, me = set(), name.removeprefix("client-")
            for f in lines:
                t, what = int(f[0]), f[1]
                if what == "CONNECT":
                    begun[f[2]] = (s.when(t), *f[3:])
                    if name == "client-out" or not f[3].startswith("fd70"): crossing.add(f[2]); counts["Gateways"] += 1
                elif what == "WRITE": writes[f[2]].append((int(f[3]), t))
                elif what == "READ": reads[f[2]].append((int(f[3]), t))
                elif what == "WAITED" and not (f[2] in crossing and f[4] == "dial"):  # nothing repeats an outside machine's SYN
                    a = int(f[3])
                    if f[2] in crossing: out = outside
                    elif any(r["t0"] < t + 5 * S and r["t1"] > a - 5 * S for r in s.recoveries): out = excused  # it may have hidden a move
                    else: out = s.tcp_excuses((pods.get(me) or int(me), ident(begun[f[2]][1])), a, t)
                    check("B3", longest(a, t, out) <= 2.2 * S, f"a TCP {f[4]} waited with no excuse", name, f[2], s.when(a), s.when(t), s.around(a - S, t))
                elif what == "OVER":
                    sent, got, right = map(int, f[3:6]); about = (name, f, begun.pop(f[2]), s.when(t), s.around(t - 3 * S, t))
                    check("N1 B2", right == got, "a TCP connection carried wrong bytes", *about)
                    if check("N1 B1", f[6] == "EOF", "a TCP connection broke", *about): check("N1 B2", sent == got, "a TCP connection ended early", *about)
                elif what == "DATAGRAM":
                    check("Once", f[4] not in datagrams, "a datagram arrived twice", name, f, s.when(t), s.around(t - 3 * S, t)); datagrams.add(f[4])
                    check("B4 N3", ident(f[2]) == int(f[3]) and f[5] == f[6], "a datagram reached another task", name, f)
            check("N1 S18", not begun, "a TCP connection hangs", name, begun)
            for nonce, all in writes.items():
                last = 0
                for offset, t in all:
                    if (i := bisect.bisect_right(reads[nonce], (offset, INF))) == len(reads[nonce]): break
                    a, last = max(t, last), reads[nonce][i][1]
                    counts["B3"] += 1
                    if last - a > 2 * S: check("B3", longest(a, last, outside if nonce in crossing else excused) <= 2.2 * S, "a TCP connection stalled with no excuse", name, nonce, nonce in crossing, s.when(a), s.when(last), s.around(a, last))

    def pods(s):
        given, names = {}, {t.get("name"): id for id, t in s.last.items()}
        stray = {id for id, t in s.last.items() if t["kind"] == "netns"} - {r["id"] for r in s.R["container"]}
        for p in s.R["pod"]:
            about = (p, s.when(p["t0"]), s.when(p["t"]), s.around(p["t0"], p["t"]))
            check("CNI", p["deleted"], "a DEL never succeeded", *about)
            if p["id"]: check("CNI B4", given.setdefault(p["id"], p["pod"]) == p["pod"], "two pods had one address", *about)
            id = p["id"] or names.get(p["pod"])
            disowned = any(f["t0"] < p["t"] + 5 * S and f["t1"] > p["t0"] for f in s.recoveries)  # a store that lacks its creation lacks its owner
            check("CNI", id not in s.last or disowned or s.forgettable(p["t"]), "a task outlived its pod", s.last.get(id), *about)
            stray.discard(id)
        check("CNI", not stray or s.recoveries, "a task belongs to no pod", stray)
        for c in s.R["cni"]:
            if c["command"] == "CHECK": check("CNI", c["ok"], "a running pod failed its CHECK", c, s.when(c["t"]), s.around(c["t"] - 5 * S, c["t"]))
        for t in s.last.values():
            if t["kind"].endswith("/gateway"): check("Gateways", row(t)[0] == "running", "a gateway's task outlived it", t)

    def programs(s):
        calls, closing, listeners = dd(lambda: dd(list)), {}, {}
        for run, lines in s.R["ends"][0].items():
            if run.startswith("client"): continue
            closing[run] = min([s.ended.get(run, INF)] + [int(f[0]) for f in lines if f[1] == "CLOSING"])
            for f in lines:
                if f[1] == "LISTEN": listeners[int(f[2])] = run
                elif f[1] == "CLOSING": check("G8 R6", f[2] == "<nil>" or s.R["gaveup"], "a program's agent stopped by itself", run, f, s.around(int(f[0]) - 5 * S, int(f[0])))
                elif f[1] in ("CALL", "OFFER", "SENT", "HUNGUP", "HEARD", "ANSWERED") and f[2] != "0": calls[f[2]][f[1]].append((int(f[0]), run, *f[3:]))
        for nonce, c in calls.items():
            if not check("B4", c["CALL"], "a stream that nobody dialed", nonce): continue
            t0, run, me, peer = c["CALL"][0]
            offers, sent = [x[2:4] for x in c["OFFER"]], c["SENT"][0][2:4] if c["SENT"] else None
            heard = [x[2:4] for x in c["HEARD"]]
            check("G10 B2", heard == offers[:len(heard)], "a listener's messages are not those sent", nonce)
            for x in c["HEARD"]: check("B4", x[4:] == (me, peer), "a message reached another listener", nonce, x)
            for t, _, *got, how in c["ANSWERED"]:
                if how == "EOF": check("G10 F7", tuple(got) == sent, "a listener's stream ended early", nonce, got, sent)
            for t, _, *got, how in c["HUNGUP"]:
                check("G10 B2", tuple(got) in offers + [("0", "0")], "an echo is not what was sent", nonce, got)
                if how == "EOF":
                    check("G10 G11 F7", not sent or tuple(got) == sent and (int(peer) not in listeners or heard[-1:] == [sent]), "io.EOF before all was delivered", nonce, got, sent, s.when(t), s.around(t0, t))
                    continue
                if int(peer) in listeners: died = closing[listeners[int(peer)]] < t + S
                else: died = s.died((int(peer), (s.at(s.task, int(peer), s.floor(t0 - 3 * S)) or s.task[int(peer)][1][1])[4])) < t + S
                check("F8 B1 R4", died or closing[run] < t + S, "a program's stream broke while both ends lived", nonce, run, peer, how, s.when(t0), s.when(t), s.around(t0, t))
