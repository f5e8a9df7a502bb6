"""Calls that the hosts get wrong over any libfabric provider, and that must work under `gridcast run --mpi`."""
from processes import main
from provider_test import ProviderTest

PAIR = ("--grid", "1x2")
SQUARE = ("--grid", "2x2")


class SideRoads(ProviderTest):
    SCENES = "side_road_scenes"

    def test_a_persistent_buffered_send_sends_each_steps_data(self) -> None:
        self.play("buffered_sends", flags=PAIR)

    def test_a_persistent_buffered_send_may_start_before_its_last_message_has_left(self) -> None:
        self.play("buffered_sends_to_a_late_receiver", flags=PAIR)

    def test_a_persistent_send_keeps_its_length_beside_other_threads(self) -> None:
        self.play("threads_restart_sends", flags=PAIR)

    def test_a_long_get_accumulate_with_gaps_fetches_and_changes_its_own_cells(self) -> None:
        self.play("long_get_accumulates", flags=PAIR)

    def test_a_nonblocking_sum_goes_on_while_its_rank_waits_in_a_send(self) -> None:
        self.play("send_beside_a_nonblocking_sum", flags=SQUARE)

    def test_a_transpose_of_subarrays_leaks_no_memory(self) -> None:
        self.play("transposes", flags=SQUARE)


if __name__ == "__main__":
    main()
