#!/usr/bin/env python3
"""Compares hold policies for one shed_above rule.

Usage: model/hold.py [SEED_COUNT]. See journal/rule-confirmation.md.

Each source reports a constant value every 2 s from a random start until a random cut. A command is
false unless, for hold_ms before some time up to the command, the total exceeded the threshold
without the positive values of the sources that were already cut. A command is missing if there is
none although the total exceeds the threshold without any positive value.

StoreScenario compares the present policy with ones that read the stored readings instead. Its loads
change, its clocks can be wrong, and failovers delay the saving of its readings.
"""
import bisect
import random
import sys
from dataclasses import dataclass

STEP_MS = 100
END_MS = 45_000
PERIOD_MS = 2_000
FEED_TIMEOUT_MS = 1_000
SILENCE_TIMEOUT_MS = 6_200
THRESHOLD_W = 100
MAX_CLOCK_LAG_MS = 6_000
MAX_PAUSED_MS = 2_000
TIMES_MS = range(0, END_MS, STEP_MS)


@dataclass
class Source:
    power_w: int
    start_ms: int
    cut_ms: int
    has_feed: bool

    def get_last_reading_ms(self, now_ms):
        time_ms = min(now_ms, self.cut_ms)
        return time_ms - (time_ms - self.start_ms) % PERIOD_MS

    def get_held_ms(self):
        if self.has_feed:
            return self.cut_ms + FEED_TIMEOUT_MS
        return self.get_last_reading_ms(END_MS) + SILENCE_TIMEOUT_MS


class Scenario:
    def __init__(self, seed, source_count, has_feed):
        generator = random.Random(seed)
        self.hold_ms = generator.choice([2_000, 5_000, 10_000])
        self.base_w = generator.randint(60, 110)
        self.sources = []
        for _ in range(source_count):
            start_ms = generator.randrange(0, 8_000, STEP_MS)
            cut_ms = start_ms + generator.randrange(0, 16_000, STEP_MS)
            self.sources.append(Source(generator.randint(-40, 60), start_ms, cut_ms, has_feed))

    def exceeds_threshold(self, time_ms, is_excluded):
        return THRESHOLD_W < self.base_w + sum(
            source.power_w for source in self.sources
            if source.start_ms <= time_ms and (source.power_w < 0 or not is_excluded(source)))

    def list_failures(self, start_ms, end_ms, now_ms, held_only):
        """Lists the times that fail without the sources that have had no reading since."""
        return [
            time_ms for time_ms in range(start_ms, end_ms + 1, STEP_MS)
            if not self.exceeds_threshold(
                time_ms,
                lambda source: source.get_last_reading_ms(now_ms) < time_ms
                and (not held_only or source.get_held_ms() <= now_ms))]

    def is_confirmed_after(self, end_ms, now_ms):
        def is_excluded(source, time_ms):
            required_ms = time_ms if source.get_held_ms() <= now_ms else end_ms
            return source.get_last_reading_ms(now_ms) < required_ms

        return all(
            self.exceeds_threshold(time_ms, lambda source: is_excluded(source, time_ms))
            for time_ms in range(end_ms - self.hold_ms, end_ms + 1, STEP_MS))

    def is_confirmed(self, confirmation, start_ms, now_ms):
        end_ms = start_ms + self.hold_ms
        if confirmation == "timeout":
            return now_ms >= end_ms + SILENCE_TIMEOUT_MS
        if confirmation == "present":
            return self.exceeds_threshold(
                now_ms, lambda source: source.get_last_reading_ms(now_ms) < end_ms)
        if confirmation == "end":
            return any(
                self.is_confirmed_after(candidate_ms, now_ms)
                for candidate_ms in range(end_ms, now_ms + 1, STEP_MS))
        if confirmation == "sliding":
            for failure_ms in self.list_failures(start_ms, now_ms, now_ms, False):
                if failure_ms <= end_ms:
                    end_ms = failure_ms + STEP_MS + self.hold_ms
            return now_ms >= end_ms
        return confirmation == "none" or not self.list_failures(start_ms, end_ms, now_ms, False)

    def find_command_ms(self, confirmation, restart):
        held_times_ms = {source.get_held_ms() for source in self.sources}
        start_ms = None
        for now_ms in TIMES_MS:
            if not self.exceeds_threshold(now_ms, lambda source: source.get_held_ms() <= now_ms):
                start_ms = None
                continue
            if start_ms is None or (restart == "always" and now_ms in held_times_ms):
                start_ms = now_ms
            elif restart != "never" and now_ms in held_times_ms:
                failures = self.list_failures(start_ms, now_ms, now_ms, True)
                if failures:
                    start_ms = now_ms if restart == "now" else failures[-1] + STEP_MS
            if now_ms >= start_ms + self.hold_ms and self.is_confirmed(confirmation, start_ms, now_ms):
                return now_ms
        return None

    def find_justified_ms(self):
        start_ms = 0
        for time_ms in TIMES_MS:
            if not self.exceeds_threshold(time_ms, lambda source: source.cut_ms < time_ms):
                start_ms = time_ms + STEP_MS
            elif time_ms >= start_ms + self.hold_ms:
                return time_ms
        return END_MS


@dataclass
class Reading:
    true_ms: int
    saved_ms: int
    timestamp_ms: int
    power_w: int


class StoreScenario:
    """Every reading is saved, and is proven: its timestamp is within MAX_CLOCK_LAG_MS of its saved time."""

    def __init__(self, seed, failover_count, clock_error_ms):
        generator = random.Random(seed)
        self.hold_ms = generator.choice([2_000, 5_000, 10_000])
        starts_ms = generator.sample(range(0, END_MS - 9_000, 3_000), failover_count)
        self.failovers = [range(start_ms, start_ms + generator.randrange(1_100, 2_000, STEP_MS)) for start_ms in starts_ms]
        self.sources = []
        for _ in range(4):
            error_ms = generator.randint(-clock_error_ms // STEP_MS, clock_error_ms // STEP_MS) * STEP_MS
            power_w, readings = 0, []
            for time_ms in range(generator.randrange(0, PERIOD_MS, STEP_MS), END_MS, PERIOD_MS):
                power_w = generator.randint(0, 55) if generator.random() < 0.3 else power_w
                saved_ms = next((failover.stop for failover in self.failovers if time_ms in failover), time_ms)
                readings.append(Reading(time_ms, saved_ms, time_ms + error_ms, power_w))
            self.sources.append(readings)

    def list_conditions(self, get_time_ms, uncertainty_ms=0):
        """Lists for each time whether the condition is met, and when the readings that confirm that are saved."""
        timelines = [[get_time_ms(reading) for reading in readings] for readings in self.sources]
        conditions = []
        for time_ms in TIMES_MS:
            total_w = confirmed_ms = 0
            for readings, times_ms in zip(self.sources, timelines):
                first = bisect.bisect_right(times_ms, time_ms) - 1
                end = bisect.bisect_right(times_ms, time_ms + uncertainty_ms)
                total_w += min(reading.power_w for reading in readings[first:end]) if first >= 0 else 0
                confirmed_ms = max(confirmed_ms, readings[end].saved_ms if end < len(readings) else END_MS)
            conditions.append((total_w > THRESHOLD_W, confirmed_ms))
        return conditions

    def is_met_throughout(self, failover: range) -> bool:
        """Each source counts with the lowest of its value before `failover` and the readings that it delayed."""
        total_w = 0
        for readings in self.sources:
            earlier = [reading for reading in readings if reading.saved_ms < failover.start]
            delayed = [reading for reading in readings if failover.start <= reading.saved_ms <= failover.stop]
            total_w += min(reading.power_w for reading in earlier[-1:] + delayed) if earlier else 0
        return total_w > THRESHOLD_W

    def find_command_ms(self, policy):
        """The policy truth gives the end of the first true hold. Like P7, it allows MAX_PAUSED_MS of failovers in that."""
        conditions = {
            "truth": lambda: self.list_conditions(lambda reading: reading.true_ms),
            "present": lambda: self.list_conditions(lambda reading: reading.saved_ms),
            "minimum": lambda: self.list_conditions(lambda reading: reading.saved_ms),
            "saved_time": lambda: self.list_conditions(lambda reading: reading.saved_ms),
            "timestamp": lambda: self.list_conditions(lambda reading: reading.timestamp_ms),
            # A proven reading was measured at most MAX_CLOCK_LAG_MS before it was saved.
            "bounded": lambda: self.list_conditions(lambda reading: reading.saved_ms, MAX_CLOCK_LAG_MS),
        }[policy]()
        failovers = [failover for failover in self.failovers if policy != "minimum" or not self.is_met_throughout(failover)]
        steps = []
        for time_ms, (is_met, confirmed_ms) in zip(TIMES_MS, conditions):
            in_failover = any(time_ms in failover for failover in failovers)
            is_paused = in_failover and (policy in ("present", "minimum") or (policy == "truth" and not is_met))
            steps = steps + [is_paused] if is_met or is_paused else []
            if sum(steps) * STEP_MS > MAX_PAUSED_MS:
                steps = steps[steps.index(True) + 1:] if policy == "truth" else []
            if steps.count(False) * STEP_MS > self.hold_ms:
                return time_ms if policy == "truth" else confirmed_ms
        return END_MS


def print_store_policies(seed_count, failover_count, clock_error_ms):
    print(f"failover_count={failover_count} clock_error_ms={clock_error_ms}")
    scenarios = [StoreScenario(seed, failover_count, clock_error_ms) for seed in range(seed_count)]
    justified_times_ms = [scenario.find_command_ms("truth") for scenario in scenarios]
    for policy in ["present", "minimum", "saved_time", "timestamp", "bounded"]:
        commands = [(scenario.find_command_ms(policy), justified_ms) for scenario, justified_ms in zip(scenarios, justified_times_ms)]
        delays_ms = [command_ms - justified_ms for command_ms, justified_ms in commands if command_ms < END_MS]
        justified = [delay_ms for delay_ms in delays_ms if delay_ms >= 0]
        print(f"  policy={policy:10} false={len(delays_ms) - len(justified):<5} justified={len(justified):<6}"
              f" mean_delay_ms={sum(justified) // len(justified)}")


def print_policy(scenarios, confirmation, restart):
    false_count = missing_count = 0
    delays_ms = []
    for scenario, justified_ms in scenarios:
        command_ms = scenario.find_command_ms(confirmation, restart)
        if command_ms is None:
            missing_count += scenario.exceeds_threshold(END_MS, lambda source: True)
        elif command_ms < justified_ms:
            false_count += 1
        else:
            delays_ms.append(command_ms - justified_ms)
    print(f"  confirmation={confirmation:8} restart={restart:8} false={false_count:<5}"
          f" justified={len(delays_ms):<6} missing={missing_count}"
          f" mean_delay_ms={sum(delays_ms) // len(delays_ms):<5} max_delay_ms={max(delays_ms)}")


def main():
    seed_count = int(sys.argv[1]) if len(sys.argv) > 1 else 20_000
    for source_count, has_feed in [(2, False), (2, True), (4, False)]:
        print(f"source_count={source_count} has_feed={has_feed}")
        scenarios = [Scenario(seed, source_count, has_feed) for seed in range(seed_count)]
        cases = [(scenario, scenario.find_justified_ms()) for scenario in scenarios]
        for policy in [("none", "never"), ("timeout", "never"), ("present", "now"),
                       ("history", "always"), ("history", "now"), ("history", "failure"),
                       ("sliding", "failure"), ("end", "failure")]:
            print_policy(cases, *policy)
    for failover_count, clock_error_ms in [(0, 0), (6, 0), (0, 4_000), (6, 4_000)]:
        print_store_policies(seed_count // 4, failover_count, clock_error_ms)


if __name__ == "__main__":
    main()
