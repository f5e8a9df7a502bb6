"""MPI programs under their own launcher, with the drop-in for the MPI that $HOST_MPI names."""
import os
import re
import unittest
from typing import Optional

from processes import BUILD, SOURCE, ProcessTest, main

HOST = os.environ["HOST_MPI"]
LAUNCHER = {
    "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"],
    "mpich": ["mpirun.mpich"],
}[HOST]
# By default both hosts cut messages by their own count of elements, and hang or abort when ranks
# use different datatypes. MPICH's default reduce also crashes in place on a root other than 0.
SOUND_ALGORITHMS = {
    "openmpi": ["--mca", "coll", "^tuned"],
    "mpich": ["-genv=MPIR_CVAR_DEVICE_COLLECTIVES=none",
              "-genv=MPIR_CVAR_GATHER_INTRA_ALGORITHM=nb",
              "-genv=MPIR_CVAR_ALLGATHERV_INTRA_ALGORITHM=brucks"],
}[HOST]


# The drop-in's own rule, as if each rank had a machine to itself.
BY_THE_RULE = {"emulate": None, "placement": "nodes"}


def program(name):
    return BUILD / "tests" / f"{name}_{HOST}"


class MpiTest(ProcessTest):
    over_tcp = False

    def run(self, result: Optional[unittest.TestResult] = None) -> Optional[unittest.TestResult]:
        """Real links are memory on one machine and TCP between machines, so their tests run on both."""
        self.had_real_links = False
        result = super().run(result)
        if self.had_real_links:
            self.over_tcp = True
            print("Again, over TCP.", flush=True)
            super().run(result)
        return result

    def mpirun(self, *command, ranks=4, drop_in=HOST, options=(), succeeds=True, **settings):
        """With emulation, the drop-in takes everything. A setting of None is left unset."""
        settings = {"grid": "2x2", "summary": 1, "emulate": "on", **settings}
        if settings["emulate"] is None and settings.get("threshold") is None:
            settings.setdefault("bandwidth", "1Gbit/s")  # The scenes' long calls are long for that.
        if drop_in and settings["grid"] and settings["emulate"] != "on" and "transport" not in settings:
            self.had_real_links = True
            settings["transport"] = "tcp" if self.over_tcp else None
        variables = [f"GRIDCAST_{name.upper()}={value}" for name, value in settings.items()
                     if value is not None]
        if drop_in:
            variables.append(f"LD_PRELOAD={BUILD}/libgridcast_{drop_in}.so")
        return self.execute(*LAUNCHER, *options, "-n", ranks, "env", *variables, *command,
                            succeeds=succeeds)

    def scene(self, name, **arguments):
        return self.mpirun(program("scenes"), name, **arguments)

    def calls(self, output, emulated=True):
        """How many the summary says were taken, and passed on."""
        self.assertIn("with 0 conflicts" if emulated else "conflicts not measured", output)
        return tuple(map(int, re.search(r"took (\d+) calls and passed on (\d+)", output).groups()))


class Differential(MpiTest):
    def record(self, seed, name, **arguments):
        (self.folder / name).mkdir()
        output = self.mpirun(program("random_calls"), seed, 400, name, **arguments)
        files = sorted((self.folder / name).iterdir())
        return output, [f"rank {f.name}: {line}" for f in files for line in f.open()]

    def compare(self, seed, ranks, **settings):
        _, expected = self.record(seed, "host", ranks=ranks, drop_in=None, options=SOUND_ALGORITHMS)
        output, got = self.record(seed, "gridcast", ranks=ranks, **settings)
        self.assertEqual([(a, b) for a, b in zip(got, expected) if a != b][:5], [])
        self.assertEqual(self.calls(output, "emulate" not in settings), (len(expected), 0))

    def test_random_calls_on_a_torus_match_the_host(self):
        self.compare(seed=1, ranks=6, grid="2x3")

    def test_random_calls_on_real_links_match_the_host(self):
        self.compare(seed=2, ranks=5, grid="1x5", wrap="off", emulate="off", threshold=0)

    def test_nodes_that_start_late_link_over_tcp(self):
        output = self.scene("sums", **BY_THE_RULE, threshold="1kB", transport="tcp")
        self.assertEqual(self.calls(output, emulated=False), (40, 0))

    def test_random_calls_on_four_ports_match_the_host(self):
        self.compare(seed=4, ranks=6, grid="2x3", ports=4)

    def test_random_calls_with_two_ranks_a_node_match_the_host(self):
        self.compare(seed=3, ranks=6, grid="3x1")


class Harness(MpiTest):
    @unittest.skipUnless(HOST == "mpich", "only its launcher dies of a stranger's call")
    def test_the_launchers_port_is_none_that_a_dead_node_may_have_had(self):
        said = self.mpirun("sh", "-c", "tr '\\0' ' ' < /proc/$PPID/cmdline", ranks=1, drop_in=None)
        self.assertGreaterEqual(int(re.search(r"--control-port \S+:(\d+)", said)[1]), 61000)


class Calls(MpiTest):
    def test_pending_sends_progress_inside_a_collective(self):
        self.assertEqual(self.calls(self.scene("pending_send")), (4, 0))

    def test_a_forked_child_is_refused_and_leaves_the_job_alone(self):
        output = self.scene("fork")
        self.assertIn("forked child", output)
        self.assertEqual(self.calls(output), (40, 0))

    def test_an_exit_handler_may_make_calls_and_finalize(self):
        self.assertEqual(self.calls(self.scene("exit_handler")), (8, 0))

    def test_threads_use_their_own_communicators_at_once(self):
        self.assertEqual(self.calls(self.scene("threads")), (240, 0))

    def test_only_one_of_two_threads_sets_up_a_new_parents_twin(self):
        self.scene("new_parent")

    def test_a_group_is_not_taken_for_a_longer_one_that_begins_with_it(self):
        self.assertEqual(self.calls(self.scene("groups_that_begin_alike")), (12, 0))

    def test_a_copy_callback_may_duplicate_another_communicator(self):
        self.assertEqual(self.calls(self.scene("nested_dup")), (128, 0))

    def test_a_delete_callback_may_sum_on_the_communicator_that_is_being_freed(self):
        self.assertEqual(self.calls(self.scene("sum_in_a_delete_callback")), (24, 0))

    def test_a_delete_callback_may_sum_though_ranks_have_made_different_numbers_of_keys(self):
        self.assertEqual(self.calls(self.scene("delete_callbacks_with_keys_that_differ")), (20, 0))

    def test_a_copy_callback_may_make_a_window_on_the_parent(self):
        self.assertEqual(self.calls(self.scene("window_in_a_copy_callback")), (8, 0))

    def test_one_rank_may_duplicate_in_a_delete_callback_and_the_others_before_it(self):
        self.assertEqual(self.calls(self.scene("one_rank_duplicates_in_a_delete_callback")), (512, 0))

    def test_a_copy_callback_may_duplicate_its_parent_inside_a_delete_callback(self):
        self.assertEqual(self.calls(self.scene("nested_duplicates_in_a_delete_callback")), (512, 0))

    def test_another_thread_may_sum_after_a_jump_out_of_a_free_that_failed(self):
        if HOST == "mpich":
            self.skipTest("its free does not fail")
        self.assertEqual(self.calls(self.scene("thread_sums_after_a_jump")), (256, 0))

    def test_an_error_handler_may_jump_out_of_a_free(self):
        self.assertEqual(self.calls(self.scene("error_handler_jumps_out_of_a_free")), (12, 0))

    def test_buffers_may_be_absolute_addresses(self):
        self.assertEqual(self.calls(self.scene("absolute_addresses")), (4, 0))

    def test_ranks_choose_alike_when_their_datatypes_differ(self):
        self.assertEqual(self.calls(self.scene("spellings"))[1], 0)

    def test_spare_room_is_left_alone_and_too_little_is_an_error(self):
        self.scene("room")

    def test_the_summary_says_why_calls_went_to_the_host(self):
        output = self.scene("left_to_the_host")
        self.assertEqual(self.calls(output), (0, 12))
        self.assertRegex(output, r"MPI_Allreduce +4 +16 .* passed on: an operation that does not")
        self.assertRegex(output, r"MPI_Allreduce +4 +16 .* passed on: a communicator that")
        self.assertRegex(output, r"MPI_Scan +4 +16 .* passed on: Gridcast has no such collective")

    def test_the_summary_counts_messages_and_says_whether_the_program_can_gain(self):
        output = self.scene("pending_send", **BY_THE_RULE)
        self.assertRegex(output, r"MPI_Isend +1 +8388608 .* point-to-point")
        self.assertRegex(output, r"gridcast: this program cannot gain: .*\n$")
        self.assertIn("this program can gain", self.scene("sums", **BY_THE_RULE, threshold="1kB"))
        self.assertIn("cannot gain as it was run", self.scene("sums", emulate=None, threshold="1kB"))

    def test_a_programs_own_operation_runs_on_the_calling_thread(self):
        self.assertEqual(self.calls(self.scene("own_operation")), (4, 0))
        self.assertEqual(self.calls(self.scene("own_operation", grid="1x2")), (4, 0))

    def test_a_programs_own_operation_and_its_type_are_compared(self):
        self.assertEqual(self.calls(self.scene("own_operations_that_differ"))[1], 0)

    def test_operations_that_differ_on_one_element_of_a_long_vector_are_told_apart(self):
        self.scene("operations_that_seldom_differ")

    def test_operations_whose_code_was_made_at_run_time_are_told_apart(self):
        self.scene("operations_made_at_run_time")

    def test_a_programs_own_operation_on_columns_does_not_copy_the_matrix(self):
        self.assertEqual(self.calls(self.scene("own_operation_on_columns")), (4, 0))

    def test_the_callbacks_of_finalize_may_communicate(self):
        self.assertEqual(self.calls(self.scene("calls_from_finalize", **BY_THE_RULE), False), (8, 0))

    def test_a_callback_of_finalize_that_fails_on_one_rank_hangs_nobody(self):
        self.scene("failing_callback_in_finalize", summary=0, **BY_THE_RULE)

    def test_nor_does_it_if_the_hosts_finalize_would_not_wait(self):
        options = ["--mca", "async_mpi_finalize", "1"] if HOST == "openmpi" else []
        self.scene("failing_callback_in_finalize", options=options, **BY_THE_RULE)

    def test_a_session_may_outlive_finalize(self):
        if HOST == "openmpi":
            self.skipTest("it has no sessions")
        for scene in "all_hold_a_session", "one_holds_a_session":
            self.assertEqual(self.calls(self.scene(scene, threshold=0, **BY_THE_RULE), False), (2, 0))

    def test_an_error_handler_that_throws_is_called_once(self):
        self.scene("throwing_handler")

    def test_unused_communicators_cost_gridcast_nothing(self):
        self.assertIn("its links carried 0 bytes", self.scene("unused_communicators"))

    def test_a_cartesian_grid_is_placed_with_its_neighbours_next_to_each_other(self):
        self.scene("placed", ranks=8, grid="2x4")
        self.scene("placed", ranks=8, grid="2x2")

    def test_a_cartesian_grid_is_placed_alike_on_one_machine_by_the_usual_rule(self):
        self.scene("placed", ranks=8, grid="2x4", emulate=None)

    def test_a_cartesian_grid_whose_sums_are_taken_is_placed_alike_on_one_machine(self):
        self.scene("placed", ranks=8, grid="2x4", emulate=None, threshold=0)


class Rule(MpiTest):
    def taken(self, **settings):
        """Which of the scene's calls were taken. Each is known by its length's last digits."""
        output = self.scene("choices", ranks=8, grid="2x4", **settings)
        bits = sum(map(int, re.findall(r"MPI_\w+ +\d+ +(\d+) +\S+ taken", output))) // 8 % 256
        calls = ["long sum", "long broadcast", "middling sum", "short sum", "sum on rows",
                 "sum on alternate ranks", "sum on pairs", "long gather"]
        return [call for bit, call in enumerate(calls) if bits >> bit & 1]

    def test_only_long_broadcasts_and_sums_on_compact_communicators_are_taken(self):
        self.assertEqual(self.taken(**BY_THE_RULE), ["long sum", "long broadcast", "sum on rows"])

    def test_an_allreduce_is_left_to_the_host_on_fast_links(self):
        self.assertEqual(self.taken(**BY_THE_RULE, bandwidth="10Gbit/s"), ["long broadcast"])

    def test_links_of_no_given_speed_are_taken_to_be_fast(self):
        self.assertEqual(self.taken(**BY_THE_RULE, bandwidth=None), ["long broadcast"])

    def test_a_very_long_allreduce_is_taken_on_fast_links(self):
        output = self.scene("very_long_sum", **BY_THE_RULE, bandwidth=None)
        self.assertEqual(self.calls(output, emulated=False), (4, 0))

    def test_on_fast_links_only_full_nodes_gain_by_an_allgather(self) -> None:
        def taken(ranks: int) -> set[str]:
            output = self.scene("calls_for_fast_links", ranks=ranks, **BY_THE_RULE, bandwidth=None)
            return set(re.findall(r"MPI_(\w+) +\d+ +\d+ +\S+ taken", output))

        usual = {"Bcast", "Reduce", "Allreduce"}
        if HOST == "openmpi":
            usual.add("Reduce_scatter_block")
            self.assertEqual(taken(16), usual | {"Allgather"})
        self.assertEqual(taken(4), usual)

    def test_long_allgathers_are_taken_only_with_four_ports(self):
        for ports, taken in (1, []), (4, ["MPI_Allgather", "MPI_Allgatherv"]):
            output = self.scene("long_allgathers", **BY_THE_RULE, ports=ports)
            self.assertEqual(sorted(re.findall(r"(MPI_\w+) +\d+ +\d+ +\S+ taken", output)), taken)

    def test_nothing_is_taken_from_ranks_that_share_memory(self):
        self.assertEqual(self.taken(emulate=None), [])
        self.assertEqual(self.taken(emulate=None, placement="columns"), ["sum on rows"])

    def test_a_setting_moves_the_threshold_or_takes_everything(self):
        self.assertEqual(self.taken(**BY_THE_RULE, threshold="1GB"), [])
        self.assertEqual(self.taken(**BY_THE_RULE, threshold="1kB"),
                         ["long sum", "long broadcast", "middling sum", "sum on rows"])
        self.assertEqual(len(self.taken(emulate=None, threshold=0)), 8)

    def test_ranks_with_different_thresholds_are_refused_at_the_start(self):
        own = 'GRIDCAST_THRESHOLD=$((1 + ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} / 3)) exec "$0" sums'
        output = self.mpirun("sh", "-c", own, program("scenes"), succeeds=False)
        self.assertIn("rank 3 has GRIDCAST_THRESHOLD=2", output)

    def test_lengths_on_both_sides_of_the_threshold_never_give_a_wrong_success(self):
        self.scene("across_the_threshold", **BY_THE_RULE)

    def test_they_fail_the_taken_call_though_the_others_never_take_one(self):
        self.scene("one_long_broadcast", **BY_THE_RULE)
        self.scene("one_long_broadcast", ranks=8, **BY_THE_RULE)

    def test_a_late_rank_is_not_taken_for_one_that_has_left_the_call_to_the_host(self):
        self.scene("halves", ranks=8, grid="2x4", **BY_THE_RULE)

    def test_the_machines_do_not_decide_a_maximum_of_offsets(self):
        self.assertEqual(self.calls(self.scene("offsets", emulate=None), emulated=False), (4, 0))

    def test_a_mismatch_of_two_long_calls_leaves_the_communicator_usable(self):
        self.scene("long_mismatch", **BY_THE_RULE)

    def test_aliased_buffers_on_one_rank_are_an_error_on_all(self):
        self.scene("aliases")


class Faults(MpiTest):
    def test_a_mismatch_reaches_the_error_handler_on_every_rank(self):
        self.scene("handled_mismatch")

    def test_a_mismatch_is_fatal_by_default_and_names_the_rank(self):
        self.assertRegex(self.scene("mismatch", succeeds=False), r"gridcast: collective.*rank 2")

    def test_a_fatal_mismatch_is_told_even_if_the_host_loses_its_own_message(self):
        quiet = ("--mca", "orte_execute_quiet", "1") if HOST == "openmpi" else ()
        self.assertRegex(self.scene("mismatch", succeeds=False, options=quiet), r"gridcast: collective.*rank 2")

    def test_a_call_that_one_rank_refuses_fails_on_all_and_leaves_none_behind(self):
        self.scene("refusals")

    def test_a_call_that_only_one_rank_leaves_to_the_host_fails_on_all(self):
        self.scene("one_to_the_host")

    def test_different_operations_or_types_of_one_size_fail_on_all(self):
        self.scene("arithmetic")

    def test_finalize_does_not_complete_the_other_ranks_barrier(self):
        self.scene("barrier_meets_finalize", summary=0)

    def test_finalize_on_standby_fails_the_other_ranks_first_call(self):
        self.scene("sum_meets_finalize", summary=0, **BY_THE_RULE)

    def test_finalize_fails_a_new_communicators_first_call_with_or_without_nodes_and_a_summary(self):
        for summary in 0, 1:
            for threshold in None, 0:
                output = self.scene("first_sum_on_a_copy_meets_finalize", summary=summary,
                                    threshold=threshold, **BY_THE_RULE)
                self.assertEqual(output.count("the call failed"), 3, output)

    def test_a_pause_only_delays(self):
        self.assertEqual(self.calls(self.scene("pause")), (40, 0))

    def test_a_rank_that_is_stopped_for_long_is_named_and_waited_for(self):
        output = self.scene("long_pause", **BY_THE_RULE, threshold="1kB")
        self.assertIn("whose rank 1 is silent", output)
        self.assertEqual(self.calls(output, emulated=False), (40, 0))

    def test_a_rank_that_is_stopped_before_the_nodes_run_is_named_and_waited_for(self):
        output = self.scene("early_pause", **BY_THE_RULE, threshold="1kB")
        self.assertIn("whose rank 1 is silent", output)
        self.assertEqual(self.calls(output, emulated=False), (40, 0))

    def test_a_rank_that_is_stopped_once_the_nodes_run_is_named_and_waited_for(self):
        output = self.scene("late_pause", **BY_THE_RULE, threshold="1kB")
        self.assertIn("whose rank 1 is silent", output)
        self.assertEqual(self.calls(output, emulated=False), (80, 0))

    def test_a_cut_link_only_delays(self):
        self.assertEqual(self.calls(self.scene("sums", silent_cut="0-1")), (40, 0))

    def results_of_survivors(self, scene, **settings):
        # A launcher ends the job as soon as it sees a death, so a shell hides each until the last.
        hide = """exec 2>/dev/null; "$0" "$1"; touch ended.$$
                  until [ $(ls ended.* | wc -l) = 4 ]; do sleep 0.1; done; sleep 1"""
        output = self.mpirun("sh", "-c", hide, program("scenes"), scene, succeeds=None, **settings)
        return re.findall("^(?:succeeded|failed)$", output, re.M)

    def test_after_a_death_no_collective_succeeds(self):
        self.assertEqual(self.results_of_survivors("death"), ["failed"] * 9)

    def test_without_a_majority_calls_fail_and_do_not_hang(self):
        results = self.results_of_survivors("two_deaths", isolation_timeout="1s")
        self.assertEqual(results, ["failed"] * 6)

    def test_after_half_have_died_calls_fail_whatever_the_isolation_timeout(self):
        self.assertEqual(self.results_of_survivors("two_deaths"), ["failed"] * 6)

    def results_after_one_death(self, scene, ranks, **settings):
        hide = f"""exec 2>/dev/null; "$0" "$1"; touch ended.$$ one.has.ended
                   until [ $(ls ended.* | wc -l) = {ranks} ]; do sleep 0.1; done; sleep 1"""
        output = self.mpirun("sh", "-c", hide, program("scenes"), scene, ranks=ranks, succeeds=None,
                             suspicion_timeout="1s", **BY_THE_RULE, **settings)
        return re.findall("^(?:succeeded|failed)$", output, re.M)

    def check_early_death(self, scene, ranks):
        self.assertEqual(self.results_after_one_death(scene, ranks), ["failed"] * (ranks - 1))

    def test_an_isolation_timeout_that_is_given_holds_after_a_death(self):
        results = self.results_after_one_death("pause_after_a_death", 6, grid="2x3", threshold=0,
                                               isolation_timeout="1000s")
        self.assertEqual(results, ["succeeded"] * 5)

    def test_the_first_call_fails_if_a_leader_has_died_on_standby(self):
        self.check_early_death("early_death_of_2", ranks=8)

    def test_the_first_call_fails_if_a_local_rank_has_died_on_standby(self):
        self.check_early_death("early_death_of_3", ranks=8)

    def test_the_first_call_fails_if_a_local_rank_dies_after_it_was_woken(self):
        self.check_early_death("death_as_the_nodes_start", ranks=8)

    def test_a_rank_that_lacks_memory_never_skips_a_call(self):
        for first, last in (1, 1), (12, 1000):
            output = self.mpirun("env", f"FIRST_TO_FAIL={first}", f"LAST_TO_FAIL={last}",
                                 program("scenes"), "short_of_memory", succeeds=False, summary=0,
                                 **BY_THE_RULE)
            self.assertNotIn("a wrong sum", output)


class Start(MpiTest):
    def test_no_node_runs_until_a_call_is_taken(self):
        self.scene("short_then_long", **BY_THE_RULE)

    def test_a_first_call_on_a_few_ranks_starts_the_nodes_of_all(self):
        # A summary would keep the other ranks from reaching the rest of MPI_Finalize.
        for summary in 0, 1:
            output = self.scene("first_call_on_a_few", ranks=12, grid="2x3", wrap="off",
                                summary=summary, **BY_THE_RULE)
            self.assertNotIn("warning", output)
        self.assertEqual(self.calls(output, emulated=False), (4, 0))

    def test_ranks_stay_on_standby_though_the_hosts_finalize_would_not_wait(self):
        options = ["--mca", "async_mpi_finalize", "1"] if HOST == "openmpi" else []
        self.scene("late_first_call_on_a_few_ranks", ranks=12, grid="2x3", wrap="off", summary=0,
                   options=options, **BY_THE_RULE)

    def test_a_leader_that_is_paused_as_it_leaves_from_standby_is_not_killed(self):
        pause = """[ ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} = 6 ] || exec "$0" "$1"
                   GRIDCAST_STRIKE=stop:leaving:1 "$0" "$1" &
                   while grep -qs '^State:.[RSD]' /proc/$!/status; do sleep 0.1; done
                   sleep 4; kill -CONT $!; wait $!"""
        self.mpirun("sh", "-c", pause, program("scenes"), "late_first_call_on_a_few_ranks", ranks=12,
                    grid="2x3", wrap="off", summary=0, **BY_THE_RULE)

    def test_the_drop_in_leaves_nothing_in_the_host_that_hangs_finalize(self):
        over_tcp = ["env", "UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo", "MPIR_CVAR_NOLOCAL=1"]
        for grid in "2x2", None:
            self.mpirun(*over_tcp, program("scenes"), "late_poller", grid=grid, summary=0,
                        **BY_THE_RULE)

    def test_nor_does_it_if_the_launcher_gives_a_port_and_no_socket(self):
        over_tcp = ["env", "UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo", "MPIR_CVAR_NOLOCAL=1"]
        for grid, summary in ("2x2", 0), ("2x2", 1), (None, 0), (None, 1):
            self.mpirun(*over_tcp, program("scenes"), "late_poller_in_finalize", grid=grid, summary=summary,
                        options=["-pmi-port"] if HOST == "mpich" else [], **BY_THE_RULE)

    def test_settings_that_differ_end_the_job_before_any_call(self):
        own = ('GRIDCAST_HEARTBEAT=$((100 + ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} / 3))ms '
               'exec "$0" unused_communicators')
        output = self.mpirun("sh", "-c", own, program("scenes"), succeeds=False, **BY_THE_RULE)
        self.assertRegex(output, "`heartbeat` must be the same.* rank 3 has 101")

    def test_without_a_grid_the_host_runs_everything_and_says_so(self):
        output = self.scene("sums", grid="")
        self.assertIn("GRIDCAST_GRID is not set", output)
        self.assertEqual(self.calls(output, emulated=False), (0, 40))

    def test_links_are_paced_only_on_request_and_then_it_says_so(self):
        self.assertIn("links are paced", self.scene("sums"))
        output = self.scene("sums", emulate=None, threshold=0)
        self.assertNotIn("links are paced", output)
        self.assertEqual(self.calls(output, emulated=False), (40, 0))

    def test_a_settings_file_may_ask_for_emulation(self):
        (self.folder / "job.toml").write_text('grid = "1x2"\nemulate = true\n')
        output = self.scene("sums", grid=None, emulate=None, settings="job.toml")
        self.assertEqual(self.calls(output), (40, 0))

    def test_a_grid_that_does_not_fit_the_job_is_explained(self):
        self.assertIn("needs 9 ranks", self.scene("sums", grid="3x3", succeeds=False))

    def with_rank_3_elsewhere(self, scene, *wrapper, **arguments):
        # To Gridcast, a process with another boot id is on another machine. UCX reads only the
        # digits, and so stays off TCP, over which MPICH 4.0 can hang in MPI_Finalize by itself.
        with open("/proc/sys/kernel/random/boot_id") as own_id:
            (self.folder / "boot_id").write_text(own_id.read().strip() + "-elsewhere\n")
        elsewhere = "mount --bind boot_id /proc/sys/kernel/random/boot_id"
        if "can" not in self.execute("sh", "-c", f"unshare -m {elsewhere} && echo can", succeeds=None).split():
            self.skipTest("it needs a mount namespace")
        own = f"""[ ${{PMI_RANK:-$OMPI_COMM_WORLD_RANK}} = 3 ] || exec "$0" {scene}
                  exec unshare -m sh -c '{elsewhere}; exec "$0" {scene}' "$0" """
        return self.mpirun(*wrapper, "sh", "-c", own, program("scenes"), **arguments)

    def assertSameBitsWithASplitNode(self, count, **arguments):
        def digests():
            return [(self.folder / f"digests-{rank}").read_text() for rank in range(arguments["ranks"])]

        os.environ["COUNT"] = str(count)
        self.scene("digests", **arguments)
        expected = digests()
        self.assertIn("on two machines", self.with_rank_3_elsewhere("digests", **arguments))
        self.assertEqual(digests(), expected)

    def test_a_long_sum_keeps_its_bits_if_a_nodes_ranks_are_on_two_machines(self):
        self.assertSameBitsWithASplitNode(300_001, ranks=8, emulate=None, threshold="1MB")

    def test_so_do_short_and_scattered_ones_if_everything_is_to_be_taken(self):
        self.assertSameBitsWithASplitNode(1001, ranks=6, grid="1x2")

    def test_wrong_sums_fail_on_all_ranks_there(self):
        self.with_rank_3_elsewhere("wrong_sums_on_a_split_node", ranks=8, emulate=None)

    def test_a_rank_that_alone_made_such_a_sum_gets_no_stale_message(self):
        self.with_rank_3_elsewhere("one_long_sum_on_a_split_node", ranks=8, emulate=None)

    def test_nor_does_one_that_skipped_a_short_sum(self):
        self.with_rank_3_elsewhere("skipped_sum_on_a_split_node", ranks=8, emulate=None)

    def test_such_a_sum_fails_if_the_others_make_another_collective(self):
        self.with_rank_3_elsewhere("long_sum_meets_a_barrier", ranks=8, emulate=None)

    def test_sums_on_a_split_node_fail_if_one_rank_finalizes_instead(self) -> None:
        self.with_rank_3_elsewhere("long_sums_meet_one_ranks_finalize", grid="1x2")

    def test_short_reduces_on_a_split_node_are_left_early(self) -> None:
        self.assertIn("on two machines", self.with_rank_3_elsewhere("many_short_reduces", ranks=8, emulate=None))

    def test_such_a_sum_needs_no_communicator_to_spare(self):
        self.with_rank_3_elsewhere("no_communicator_to_spare", grid="1x2")

    def test_threads_make_such_sums_at_once(self):
        self.assertIn("took 120 calls", self.with_rank_3_elsewhere("threads_sum_floats", grid="1x2"))

    def test_such_a_sum_leaves_nothing_in_the_host_that_hangs_finalize(self):
        over_tcp = ["env", "UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo", "MPIR_CVAR_NOLOCAL=1"]
        for summary in 0, 1:
            self.with_rank_3_elsewhere("long_sum_and_late_poller", *over_tcp, grid="1x2", summary=summary)

    def test_the_host_runs_everything_if_a_nodes_ranks_are_on_two_machines(self):
        output = self.with_rank_3_elsewhere("sums", grid="1x2")
        self.assertIn("ranks 2 and 3 are one node of the grid but on two machines", output)
        self.assertRegex(output, "took 0 calls and passed on 40")

    def test_a_malformed_grid_is_explained(self):
        self.assertIn("ROWSxCOLUMNS", self.scene("sums", grid="square", succeeds=False))


class Fortran(MpiTest):
    def check(self, interface):
        lenient = ["-fallow-argument-mismatch", "-w"] if interface == "MPIF_H" else []
        build = [f"mpif90.{HOST}", *lenient, f"-D{interface}",
                 SOURCE / "tests/mpi/every_interface.F90"]
        self.execute(*build, "-o", "plain")
        self.assertEqual(self.calls(self.mpirun("./plain")), (32, 0))
        self.execute(*build, "-o", "linked", f"-L{BUILD}", f"-Wl,--as-needed,-rpath,{BUILD}",
                     f"-lgridcast_{HOST}")
        self.assertEqual(self.calls(self.mpirun("./linked", drop_in=None)), (32, 0))

    def test_internal_procedures_are_told_apart(self):
        self.execute(f"mpif90.{HOST}", SOURCE / "tests/mpi/internal_procedures.f90", "-o", "internal")
        self.mpirun("./internal")

    def test_a_library_that_is_opened_at_run_time_may_finalize(self):
        for module, error in ("mpi", "(error)"), ("mpi_f08", "()"):
            (self.folder / "model.f90").write_text(
                f"subroutine run() bind(c)\nuse {module}\ninteger :: error\n"
                f"call mpi_init{error}\ncall mpi_finalize{error}\nend subroutine\n")
            self.execute(f"mpif90.{HOST}", "-shared", "-fPIC", "model.f90", "-o", "model.so")
            output = self.mpirun("python3", "-c", "import ctypes; ctypes.CDLL('./model.so').run()")
            self.assertIn("took 0 calls", output)

    def test_mpif_h_is_served_preloaded_and_linked(self):
        self.check("MPIF_H")

    def test_use_mpi_is_served_preloaded_and_linked(self):
        self.check("USE_MPI")

    def test_use_mpi_f08_is_served_preloaded_and_linked(self):
        self.check("USE_MPI_F08")


if __name__ == "__main__":
    main()
