"""python3 -m unittest, in this directory. With root and $PERCH naming the program, it also plays a small drain."""
import json
import os
import subprocess
import unittest

from table import longest_delays, rank, table

MS = 1_000_000


def rig(*args):
    return subprocess.run(["./rig.py", *args], capture_output=True, text=True)


class Figures(unittest.TestCase):
    def test_rank_rounds_up(self):
        self.assertEqual([rank([3, 1, 2], q) for q in (0.5, 0.99)], [2, 3])

    def test_a_message_in_flight_at_the_start_is_a_stall(self):
        samples = [(0, 5, 90), (0, 100, 2), (0, 195, 30), (0, 300, 4), (1, 400, 7)]
        flat = [n for conn, sent, delay in samples for n in (conn, sent * MS, delay * MS)]
        self.assertEqual(
            longest_delays(flat, ["rr", "idle"], 100 * MS, 200 * MS), dict(rr=[30], stream=[], idle=[7], floor=[2])
        )

    def test_a_silent_connection_is_not_left_out(self):
        self.assertRaises(ValueError, longest_delays, [0, 300, 1], ["rr", "idle"], 100, 200)

    def test_only_like_runs_are_pooled(self):
        run = dict(test="drain", system="a", freeze_ms=0, rr=[1], stream=[1], idle=[1], floor=[1])
        run.update(drain_s=1, quiet_cores=0, client_retrans=0, broken=0, unanswered=0)
        title, row, *others = table([run, dict(run, rr=[205], unanswered=1), dict(run, freeze_ms=50)])
        self.assertEqual((title, len(others)), ("drain, freeze_ms 0: a, 2 runs", 2))
        for cell in ("rr 1.0/205.0", "rr timeouts 1/2", "broken 1"):
            self.assertIn(cell, row)


class Rig(unittest.TestCase):
    def test_bad_usage(self):
        self.assertIn("--perch must name", rig("perch", "drain").stderr)

    @unittest.skipUnless(os.geteuid() == 0 and "PERCH" in os.environ, "it needs root and $PERCH")
    def test_perch_keeps_every_connection(self):
        done = rig("perch", "drain", "--tasks", "5", "--perch", os.environ["PERCH"])
        self.assertEqual(done.returncode, 0, done.stderr)
        run = json.loads(done.stdout)
        self.assertEqual((run["broken"], run["unanswered"], len(run["rr"]), len(run["idle"])), (0, 0, 5, 5))
