"""Readings that must be saved and shown."""

import glob
import os
import random
import time

from cluster import ClusterTest, get_time_ms, post_readings

STEP_MS = 2000


class IngestTest(ClusterTest):
    def list_hidden_indexes(self, *meters):
        """Each meter is a list of (sequence, timestamp relative to now in ms)."""
        self.start_cluster(("a", range(20)))
        hidden_indexes = [[] for _ in meters]
        for meter, readings in enumerate(meters):
            for index, (sequence, offset_ms) in enumerate(readings):
                reply = post_readings(self.url, [(meter, sequence, get_time_ms() + offset_ms, index)])
                time.sleep(0.3)
                self.assertEqual(reply["errors"], [])
                if self.read_power(f"meter/M{meter}")[1] != index:
                    hidden_indexes[meter].append(index)
                self.assertEqual(reply["not_shown_count"], hidden_indexes[meter].count(index))
        return hidden_indexes

    def check_late_readings_are_saved(self, *meters):
        """Each meter is (timely steps, late steps), without sequences."""
        self.start_cluster(("a", range(20)))
        start_ms = get_time_ms() - 48 * 3_600_000
        refused_counts = []
        for meter, step_lists in enumerate(meters):
            for steps in step_lists:
                reply = post_readings(self.url, [(meter, None, start_ms + step * STEP_MS, 1) for step in steps])
                refused_counts.append(len(steps) - reply["saved_count"])
        self.assertEqual(refused_counts, [0] * len(refused_counts))

    def test_counter_continues_after_a_reading_without_a_sequence(self):
        self.assertEqual(self.list_hidden_indexes([(sequence, 0) for sequence in (1, None, *range(2, 10))]), [[]])

    def test_wrapped_or_far_future_sequence(self):
        meters = [[(sequence, 0) for sequence in sequences] for sequences in ((65534, 65535, 0, 1), (1, 2, 10**12, 3, 4))]
        self.assertEqual(self.list_hidden_indexes(*meters), [[], []])

    def test_reset_of_counter_and_clock(self):
        reset_ms = 100_000 - get_time_ms()
        hidden_indexes = self.list_hidden_indexes(
            [(1, 0), (2, 0), (3, 0), (4, 0), (1, reset_ms), (2, reset_ms)],
            [(1, 0), (2, 0), (3, 0), (4, 10**10), (1, 0), (2, 0)],
        )
        self.assertEqual(hidden_indexes, [[], []])

    def test_backfill_of_thirty_outages(self):
        steps = range(30 * 60 + 30)
        self.check_late_readings_are_saved(
            (
                [step for step in steps if step % 60 < 30] + list(range(1830, 3830)),
                [step for step in steps if step % 60 >= 30],
            )
        )

    def test_backfill_after_sixteen_longer_gaps(self):
        timely = [gap * 3610 + step for gap in range(17) for step in range(10)]
        first_late = timely[-1] + 1
        self.check_late_readings_are_saved(
            (timely + list(range(first_late + 300, first_late + 2300)), range(first_late, first_late + 300))
        )

    def test_late_five_percent_and_a_backlog_without_keys(self):
        late = random.Random(1).sample(range(1800), 90)
        self.check_late_readings_are_saved(
            ([step for step in range(1800) if step not in late], late),
            [range(partition, 3600, 2) for partition in range(2)],
        )

    def test_moved_meter_is_saved_while_its_former_site_is_cut_off(self):
        self.start_cluster(("a", range(20)), ("b", range(20, 30)))
        first_reading = (20, 1, get_time_ms(), 1)
        self.wait_until(lambda: post_readings(self.url, [first_reading])["errors"], [])  # A cold node may answer `retry`.
        self.apply_topology(("a", range(21)), ("b", range(21, 30)))
        time.sleep(70)  # The route outlives the former owner's redirect.
        self.block_paths(["a"], ["b"])
        reading = (20, 2, get_time_ms(), 2)
        self.wait_until(lambda: post_readings(self.url, [reading])["errors"], [])

    def test_node_with_a_slow_clock_saves_correct_readings(self):
        self.start_cluster(*(("a", range(first, first + 20)) for first in range(0, 600, 20)), node_count=3)
        library = os.environ.get("FAKETIME_LIBRARY") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
        self.kill_node("a-1")
        self.environment = dict(
            LD_PRELOAD=library, FAKETIME="-120", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0"
        )
        self.run_local("start-node", "a-1")
        self.environment = {}
        for _ in range(20):
            self.wait_until(self.is_healthy, True, 30)
            if (owner := self.find_owner()) == "a-1":
                break
            self.kill_node(owner)
            self.run_local("start-node", owner)
        self.assertEqual(owner, "a-1")
        reply = post_readings(self.url, [(meter, None, get_time_ms(), 1) for meter in range(600)])
        self.assertEqual({error["reason"] for error in reply["errors"]}, set())
