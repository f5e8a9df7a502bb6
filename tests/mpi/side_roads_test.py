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

    def test_a_thread_may_free_a_send_that_another_has_just_completed(self) -> None:
        self.play("threads_free_sends", flags=("--grid", "1x1"))

    def test_a_long_get_accumulate_with_gaps_fetches_and_changes_its_own_cells(self) -> None:
        self.play("long_get_accumulates", flags=PAIR)

    def test_an_accumulate_into_a_row_of_a_subarray_changes_that_row(self) -> None:
        self.play("accumulates_into_rows", flags=PAIR)

    def test_a_nonblocking_sum_goes_on_while_its_rank_waits_in_a_send(self) -> None:
        self.play("send_beside_a_nonblocking_sum", flags=SQUARE)

    def test_a_transpose_of_subarrays_leaks_no_memory(self) -> None:
        self.play("transposes", flags=SQUARE)

    def test_a_barrier_and_a_synchronous_send_end_behind_open_sends(self) -> None:
        self.play("meet_behind_open_sends", flags=SQUARE)

    def test_a_first_short_sum_ends_beside_comm_idup(self) -> None:
        self.play("sums_beside_idup")

    def test_short_sums_are_right_on_any_number_of_nodes_and_ranks(self) -> None:
        self.play("sums_on_uneven_nodes", flags=("--grid", "1x5", "--ranks-per-node", 3))

    def test_threads_make_short_sums_on_communicators_of_the_same_ranks(self) -> None:
        self.play("threads_sum_on_their_own_communicators")

    def test_a_graph_may_be_reordered_on_several_machines(self) -> None:
        scenes = self.scenes()
        jobs = [self.run_mpi(scenes, "reordered_graph", flags=(*SQUARE, *self.cluster(at, 4))) for at in range(4)]
        for job in jobs:
            self.assertIn("finalized.", self.assertEnds(job))

    def test_the_cancel_of_a_matched_receive_fails(self) -> None:
        self.play("cancelled_matched_receive", flags=PAIR)

    def test_a_synchronous_send_that_is_cut_off_ends(self) -> None:
        self.play("truncated_synchronous_sends", flags=PAIR)

    def test_a_spawn_and_a_connection_fail_on_every_rank(self) -> None:
        self.play("spawn", flags=SQUARE)

    def test_a_rank_does_not_run_on_after_an_abort_or_a_fatal_error(self) -> None:
        scenes = self.scenes()
        self.assertNotIn("has run on", self.assertEnds(self.run_mpi(scenes, "abort", flags=PAIR), 7))
        self.assertNotIn("has run on", self.failure_of(self.run_mpi(scenes, "fatal_error", flags=PAIR)))

    def test_several_long_one_sided_transfers_may_be_on_their_way(self) -> None:
        self.play("long_halos", flags=SQUARE)

    def test_ranks_may_swap_one_cell_at_once(self) -> None:
        self.play("swaps", flags=SQUARE)

    def test_a_cancel_that_comes_too_late_spoils_no_later_receive(self) -> None:
        self.play("late_cancels_of_receives_from_any_rank", flags=SQUARE)

    def test_a_message_that_was_probed_from_any_rank_goes_into_a_padded_type(self) -> None:
        self.play("matched_receive_of_a_padded_type", flags=PAIR)


if __name__ == "__main__":
    main()
