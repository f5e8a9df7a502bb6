"""The audit must see a hidden death however soon the rank came back, which a job leaves to chance."""
import unittest
from types import SimpleNamespace

import checks
import forgeries

SURVIVORS = {0: "first", 2: "first"}
GONE = {"left": (1,), "members": (0, 2)}
REPLACED = {"left": (1,), "came": (1,)}


def record_of(*steps):
    """Each step is a success with rank 1 in that life, or a change that only the others see."""
    decided = {}
    for seq, step in enumerate(steps):
        is_change = isinstance(step, dict)
        outcome = {"error": "membership_changed" if is_change else "none", "left": (), "came": (),
                   "members": (0, 1, 2), **(step if is_change else {})}
        lives = SURVIVORS if is_change or not step else {**SURVIVORS, 1: step}
        calls = [SimpleNamespace(rank=rank, life=life, result=outcome)
                 for rank, life in lives.items()]
        decided["world@0", seq] = SimpleNamespace(outcome=outcome, decided=calls)
    return SimpleNamespace(decided=decided)


class AHiddenDeath(unittest.TestCase):
    def expect_noticed(self, *steps):
        record = record_of(*steps)
        self.assertEqual(list(checks.no_silent_change(record)), [])
        forgeries.hide_a_death(record)
        self.assertNotEqual(list(checks.no_silent_change(record)), [])

    def test_is_noticed_if_the_rank_comes_back_later(self):
        self.expect_noticed("first", GONE, {"came": (1,)}, "second")

    def test_is_noticed_if_the_same_map_brings_the_rank_back(self):
        self.expect_noticed("first", REPLACED, "second")

    def test_is_noticed_if_the_rank_died_before_it_had_its_last_success(self):
        self.expect_noticed("first", None, REPLACED, "second")

    def test_is_noticed_after_an_incarnation_that_left_no_trace(self):
        self.expect_noticed("first", REPLACED, REPLACED, "third", REPLACED, "fourth")


if __name__ == "__main__":
    unittest.main()
