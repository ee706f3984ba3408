import unittest

from records import get_histogram_quantile, get_machine_quantiles, weigh_buckets
from sample_machine import Sampler


class RecordsTest(unittest.TestCase):
    def test_quantile_is_interpolated_within_its_bucket(self) -> None:
        counts = {"0.001": 50, "0.002": 90, "0.004": 99, "+Inf": 100}
        counters = {f"x_bucket{{phase=a,le={bound}}}": count for bound, count in counts.items()}
        for fraction, expected in ((0.5, 0.001), (0.7, 0.001 * 2**0.5), (1, 0.004)):
            actual = get_histogram_quantile(counters, "x", "phase=a", fraction)
            self.assertAlmostEqual(actual, expected)

    def test_machines_are_ranked(self) -> None:
        self.assertEqual(get_machine_quantiles(range(30, 0, -1)), [15, 27, 30])

    def test_slowest_share_includes_part_of_a_bucket(self) -> None:
        self.assertEqual(weigh_buckets([50, 40, 10], 0.7, 1), [0, 0.5, 1])

    def test_restarted_counter_counts_from_zero(self) -> None:
        sampler = Sampler(None, [])
        totals: dict[str, float] = {}
        for value in (10, 25, 4):
            sampler.add_increase(totals, "calls", "calls", value)
        self.assertEqual(totals, {"calls": 29})
