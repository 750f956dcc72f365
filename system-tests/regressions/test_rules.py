"""Commands that must not come, and commands that must."""

import time

from cluster import ClusterTest, get_time_ms, post_readings


class RuleTest(ClusterTest):
    def start_grid(self, small_count, feed=None):
        """Returns two gateways for 40 meters of 1 kW. The first has `small_count` of them."""
        self.start_cluster(("a", range(40)))
        gateways = (
            self.start_gateway(range(small_count), 1000, feed),
            self.start_gateway(range(small_count, 40), 1000),
        )
        self.wait_until(self.read_power, ("fresh", 40_000))
        return gateways

    @staticmethod
    def set_power(gateway, power_w):
        gateway.powers_w = dict.fromkeys(gateway.powers_w, power_w)

    def test_dark_meters_do_not_complete_an_overload(self):
        small, large = self.start_grid(3)
        actions = self.arm_rule(43_000)
        small.stop()
        self.wait_until(lambda: self.read_view()["value"]["silent_meter_count"], 3)
        self.set_power(large, 1100)
        self.wait_until(self.read_power, ("fresh", 43_700))
        self.assert_constant(actions.copy, [], 10)
        self.set_power(large, 1200)
        self.wait_until(actions.copy, ["shed"])

    def test_frozen_spike_causes_no_command(self):
        small, _ = self.start_grid(1)
        actions = self.arm_rule(60_000, hold_ms=4000)
        small.stop()
        post_readings(self.url, [(0, None, get_time_ms(), 50_000)])
        self.wait_until(self.read_power, ("fresh", 89_000))
        self.assert_constant(actions.copy, [], 15)

    def test_small_feed_that_posts_seldom_blocks_no_command(self):
        self.start_cluster(("a", range(2000)))
        self.start_gateway([0], 100, "small", interval_s=2)
        self.start_gateway(range(1, 2000), 100)
        self.wait_until(self.arm_rule(150_000, hold_ms=4000).copy, ["shed"], 20)

    def test_last_gasps_after_a_shed_count_with_their_former_power(self):
        small, large = self.start_grid(5, "small")
        actions = self.arm_rule(39_000, 37_000)
        self.wait_until(actions.copy, ["shed"])
        self.set_power(large, 1100)
        self.set_power(small, None)
        self.wait_until(self.read_power, ("degraded", 38_500))
        self.set_power(large, 1000)
        self.assert_constant(actions.copy, ["shed"], 5)
        self.set_power(large, 900)
        self.wait_until(actions.copy, ["shed", "restore"])

    def test_dark_meters_do_not_block_a_justified_shed(self):
        small, large = self.start_grid(5)
        actions = self.arm_rule(50_000)
        small.stop()
        self.wait_until(self.read_power, ("degraded", 40_000))
        self.set_power(large, 2000)
        self.wait_until(actions.copy, ["shed"])

    def test_topology_edits_do_not_restart_a_hold(self):
        self.start_grid(1)
        actions = self.arm_rule(30_000, hold_ms=10_000)
        start = time.monotonic()
        for edit_index in range(3):
            time.sleep(max(0, start + 1 + 8 * edit_index - time.monotonic()))
            self.apply_topology(("a", range(41 + edit_index)))
        self.assertEqual(actions, ["shed"], f"after {time.monotonic() - start:.0f} s")

    def test_rule_moves_with_its_view(self):
        self.start_cluster(("a", range(20)), ("a", range(20, 40)), ("b", range(40, 60)))
        gateway = self.start_gateway(range(60), 1000)
        actions = self.arm_rule(15_000, 10_000, view="transformer/T0")
        self.wait_until(actions.copy, ["shed"])
        self.apply_topology(("b", range(20)), ("a", range(20, 40)), ("b", range(40, 60)))
        self.set_power(gateway, 100)
        self.wait_until(actions.copy, ["shed", "restore"])
