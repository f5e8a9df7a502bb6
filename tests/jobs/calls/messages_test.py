"""Sends and receives on real processes, in each language, and through faults."""
import json
import os
import re
import signal
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import BUILD, GRIDCAST, PATIENCE, SOURCE, JobTest, Process, main, unsanitized, wait_until, within

# Within a node, by way of a relay, and both with ranks that do not host their nodes.
LAYOUTS = {3: ("--grid", "1x1", "--ranks-per-node", 3), 4: ("--grid", "1x4", "--wrap=off"),
           6: ("--grid", "1x3", "--wrap=off", "--ranks-per-node", 2, "--emulate=off")}


class SceneTest(JobTest):
    def start(self, scene: str, *flags: object) -> Process:
        return self.launch(*flags, "--", self.program("messages"), *scene.split())

    def play(self, scene: str, *flags: object) -> None:
        for ranks, layout in LAYOUTS.items():
            with self.subTest(layout=layout):
                output = self.assertEnds(self.start(scene, *layout, *flags))
                self.assertEqual(output.count("passed."), ranks, output)
                self.assertNotIn("warning", output)

    def assertOutlivesADeath(self, *command: object, per_node: int = 1) -> None:
        job = self.launch("--grid", "1x3", "--ranks-per-node", per_node, "--", *command)
        self.assertIsNotNone(job.exit_code(), job.output())
        self.assertEqual(job.output().count("passed."), 2 * per_node, job.output())


class Messages(SceneTest):
    def test_arrive_whole_and_in_order(self) -> None:
        self.play("order")

    def test_arrive_for_several_threads_at_once(self) -> None:
        self.play("threads")

    def test_are_awaited_to_the_end_while_the_node_brings_others(self) -> None:
        job = self.launch("--grid", "1x2", "--ranks-per-node", 2, "--emulate=off", "--", self.program("slow_notices"))
        self.assertEqual(self.assertEnds(job).count("passed."), 4)

    def test_are_matched_however_many_precede_them(self) -> None:
        self.play("backlog")

    def test_arrive_through_the_small_rings_of_a_full_node(self) -> None:
        for scene in "tags", "backlog":
            self.assertEnds(self.start(scene, "--grid", "1x1", "--ranks-per-node", 24))

    def test_go_by_way_of_the_node_where_there_are_no_rings(self) -> None:
        for scene in "order", "leavers":
            self.assertEnds(self.launch(*LAYOUTS[6], "--", "prlimit", "--fsize=1000000000000",
                                        self.program("messages"), scene))

    def test_cross_no_eviction_and_go_on_after_a_rejoin(self) -> None:
        for ranks in 4, 6:
            self.assertEqual(self.assertEnds(self.start("eviction", *LAYOUTS[ranks])).count("passed."), ranks)

    def test_are_picked_and_probed_by_tags(self) -> None:
        self.play("tags")

    def test_pass_a_receive_that_was_cancelled(self) -> None:
        self.play("cancels")

    def test_are_cancelled_under_another_threads_wait(self) -> None:
        self.play("listeners")

    @unsanitized
    def test_outlast_a_receive_that_has_no_memory_for_its_copy(self) -> None:
        self.play("no_memory")

    @unsanitized
    def test_use_allocated_buffers_in_place(self) -> None:
        for ranks in 3, 6:
            self.assertEqual(self.assertEnds(self.start("allocated", *LAYOUTS[ranks])).count("passed."), ranks)

    def test_that_are_wrong_are_refused(self) -> None:
        self.play("mistakes")

    def test_are_matched_during_a_collective(self) -> None:
        self.play("beside_a_collective")

    def test_do_not_wait_for_ranks_that_have_left(self) -> None:
        self.play("leavers")

    def test_cross_no_save_and_no_restore(self) -> None:
        self.play("saves", "--checkpoints", "memory")

    def test_cross_no_death(self) -> None:
        for per_node in 1, 2:
            self.assertOutlivesADeath(self.program("messages"), "death", per_node=per_node)

    def test_go_on_after_a_change_that_a_dropped_batch_has_told_of(self) -> None:
        self.assertOutlivesADeath(self.program("messages"), "dropped_batch")

    def test_fail_on_all_ranks_when_a_dropped_request_makes_a_change_due_again(self) -> None:
        for scene in "dropped_request", "dropped_request_and_batch":
            self.assertOutlivesADeath(self.program("messages"), scene)
            (self.folder / "sent").unlink()

    def test_cross_no_change_that_a_batch_tells_of_again(self) -> None:
        self.assertOutlivesADeath(self.program("messages"), "overlooked_change")

    def test_keep_no_credit_once_their_communicator_is_given_up(self) -> None:
        self.play("given_up")

    def test_do_not_wait_in_a_communicator_that_a_save_has_closed(self) -> None:
        for scene in "closed_by_a_save", "closed_under_a_send":
            self.play(scene, "--checkpoints", "memory")

    def test_go_on_in_a_communicator_that_a_restore_has_brought_back(self) -> None:
        self.play("given_up_until_a_restore", "--checkpoints", "memory")

    def test_send_all_back_instead_of_a_replay(self) -> None:
        output = self.assertEnds(self.start("before_a_replay", "--grid", "2x2", "--spares", 1, "--checkpoints",
                                            "memory", "--save-every", 4))
        self.assertEqual(len(re.findall(r"from \d+\.", output)), 2, output)
        self.assertIn("all ranks go back to the checkpoint, since a message was sent or received", output)
        self.assertEqual(output.count("passed."), 3, output)

    def test_outlive_cut_reset_and_corrupt_links(self) -> None:
        events = self.folder / "events"
        job = self.start("traffic", "--grid", "2x3", "--ranks-per-node", 2, "--random-faults", 1, "--fault-kinds",
                         "cut,reset,corrupt", "--fault-gap", "500ms", "--fault-count", 6, "--event-log", events)
        job.must_say("round 0.")
        wait_until(lambda: len(re.findall(r'"event":"(cut|reset|corrupt)"', events.read_text())) == 6
                   or job.popen.poll() is not None, "the faults")
        (self.folder / "stop").touch()
        self.assertEqual(self.assertEnds(job).count("passed."), 12)

    @unsanitized
    def test_to_a_late_receiver_take_little_memory(self) -> None:
        for ranks, layout in LAYOUTS.items():
            output = self.assertEnds(self.start("flood 30000", *layout))
            growths = [int(kilobytes) for kilobytes in re.findall(r"grew by (\d+) KiB", output)]
            self.assertEqual(len(growths), ranks, output)
            self.assertLess(max(growths), 4000, output)  # The messages have 7,200 KB.

    def test_in_c(self) -> None:
        self.assertOutlivesADeath(self.program("messages_in_c"))

    @unsanitized
    def test_in_python(self) -> None:
        self.built("python")
        self.assertOutlivesADeath(sys.executable, SOURCE / "tests/jobs/python/sends_and_receives.py")

    @unsanitized
    def test_of_padded_records_have_the_arrays_own_bytes_in_python(self) -> None:
        self.built("python")
        self.assertEnds(self.launch("--grid", "1x2", "--", sys.executable,
                                    SOURCE / "tests/jobs/python/sends_records.py"))

    @unsanitized
    def test_may_be_cancelled_after_an_interrupted_wait_in_python(self) -> None:
        self.built("python")
        self.assertEnds(self.launch("--grid", "1x2", "--", sys.executable,
                                    SOURCE / "tests/jobs/python/times_a_receive_out.py"))


@unsanitized
class FortranMessages(FortranTest, SceneTest):
    def test_are_matched_and_outlive_a_death(self) -> None:
        for level in "-O0", "-O2":
            self.assertOutlivesADeath(self.compile(PROGRAMS / "messages.f90", level))


class WaitsForMessages(SceneTest):
    def test_status_blames_the_rank_that_the_others_wait_for(self) -> None:
        job = self.start("token", "--grid", "1x2", "--ranks-per-node", 2, "--state", "state")
        job.must_say("holds.")

        def status(*flags: str) -> str:
            return str(self.assertEnds(self.spawn(GRIDCAST, "status", *flags, "state")))

        def has_all_waits() -> bool:
            answer = self.spawn(GRIDCAST, "status", "--json", "state")
            return answer.exit_code() is not None and len(json.loads(answer.output()).get("messages", [])) == 3

        self.assertTrue(within(PATIENCE, has_all_waits))
        self.assertEqual([culprit["rank"] for culprit in json.loads(status("--json"))["culprits"]], [1])
        self.assertRegex(status(), r"rank 3 has waited .* to receive from rank 2(.|\n)*has kept rank 2's receive")
        (self.folder / "go").touch()
        self.assertEnds(job)

    def test_rank_timeout_ends_only_the_rank_that_the_others_wait_for(self) -> None:
        job = self.start("token", "--grid", "2x2", "--rank-timeout", "4s")
        self.assertIsNotNone(job.exit_code(), job.output())
        self.assertEqual(set(re.findall(r"rank (\d) has made no call", job.output())), {"1"}, job.output())
        self.assertEqual(job.output().count("failed: rank 1 at (0,1) left"), 3, job.output())

    def test_a_local_rank_gives_up_on_a_leader_that_is_stopped(self) -> None:
        ranks = self.ranks([self.program("messages"), "token"], "1x1", ranks_per_node=3, suspicion_timeout="1s",
                           isolation_timeout="1s").start()
        ranks.must_say([1], "holds.")
        ranks[0].signal(signal.SIGSTOP)
        self.assertTrue(ranks[2].says("the receive from rank 1 has no outcome here"), ranks.output())

    def test_abandon_ends_another_threads_receive_under_a_leader_that_is_stopped(self) -> None:
        ranks = self.ranks([self.program("messages"), "abandons"], "1x1", ranks_per_node=3).start()
        ranks.must_say([1], "listens.")
        ranks[0].signal(signal.SIGSTOP)
        (self.folder / "go").touch()
        self.assertTrue(ranks[1].says("the listener has ended."), ranks.output())


class HeatExample(JobTest):
    def test_ends_with_the_same_bits_after_a_death(self) -> None:
        events = self.folder / "events"
        flags = "--grid", "2x3", "--spares", 1, "--checkpoints", "memory", "--save-every", 100, "--event-log", events
        calm = self.assertEnds(self.launch(*flags, "--", BUILD / "examples/heat", 600))
        events.unlink()
        job = self.launch(*flags, "--", BUILD / "examples/heat", 600)
        job.must_say("step 0")
        starts = map(json.loads, events.read_text().splitlines())
        os.kill(next(start["pid"] for start in starts if start.get("node") == 2 and "pid" in start), signal.SIGKILL)
        self.assertIn(re.findall(r"the first cell has \S+", calm)[0], self.assertEnds(job))


if __name__ == "__main__":
    main()
