"""Ages on a machine that sleeps, with fake clocks."""

import unittest
from unittest import mock

from tieline.subscription import Clock, Proof, Row, Subscription


class FakeTime:
    """The time module on Linux: CLOCK_BOOTTIME includes sleep, and time.monotonic does not."""

    CLOCK_BOOTTIME = 7

    def __init__(self):
        self.monotonic_s = 50.0
        self.boot_s = 100.0
        self.wall_s = 1_800_000_000.0

    def advance_clocks(self, monotonic_s=0.0, boot_s=0.0, wall_s=0.0):
        self.monotonic_s += monotonic_s
        self.boot_s += boot_s
        self.wall_s += wall_s

    def monotonic(self):
        return self.monotonic_s

    def clock_gettime(self, clock_id):
        return {self.CLOCK_BOOTTIME: self.boot_s}[clock_id]

    def time(self):
        return self.wall_s


class SleepTest(unittest.TestCase):
    def setUp(self):
        self.time = self.enterContext(mock.patch("tieline.subscription.time", FakeTime()))
        self.enterContext(mock.patch("tieline.subscription.sys", mock.Mock(platform="linux")))
        self.clock = Clock()
        self.subscription = Subscription(1, "region/R1", self.clock)
        self.subscription.set_row(Row(1, False, {"power_w": 5}))
        self.subscription.proof = Proof(self.clock.read_ms())

    def assert_age(self, expected_status, elapsed_ms):
        view = self.subscription.read()
        self.assertEqual(view.status, expected_status)
        self.assertGreaterEqual(view.age_ms, elapsed_ms)
        self.assertLess(view.age_ms, elapsed_ms + 50)

    def test_counts_a_sleep_once_and_is_fresh_after_the_next_proof(self):
        self.time.advance_clocks(boot_s=5, wall_s=5)
        self.assert_age("stale", 5000)
        self.subscription.proof = Proof(self.clock.read_ms())
        self.time.advance_clocks(monotonic_s=0.25, boot_s=0.25, wall_s=0.25)
        self.assert_age("fresh", 250)

    def test_counts_a_sleep_that_a_backward_step_of_the_wall_clock_hides(self):
        self.time.advance_clocks(boot_s=5, wall_s=-60)
        self.assert_age("stale", 5000)

    def test_counts_a_suspension_that_only_the_wall_clock_shows(self):
        self.time.advance_clocks(wall_s=5)
        self.assert_age("stale", 5000)
        self.time.advance_clocks(wall_s=-60)
        self.assert_age("stale", 5000)
