"""Ranks on standby, and the MPI drop-in's known issues. tests/mpi has the rest of the drop-in."""
import os
import re
import signal
import sys

from harness import BUILD, CannotRun, JobTest, known_issue, main, symptom, within

LINKS = [f"GRIDCAST_TRANSPORT={os.environ['LINKS']}"] if "LINKS" in os.environ else []


class Standby(JobTest):
    def test_a_stranger_wakes_no_rank(self):
        self.assertIn("asleep", self.assertEnds(self.spawn(self.program("stranger_calls_a_sleeper"))))


class DropIn(JobTest):
    """CMake runs each test twice, with LINKS=tcp the second time, since machines are linked by that."""

    def scene(self, name, *wrapper, drop_in=True, ranks=4):
        return self.mpirun(*wrapper, self.built("tests/scenes_openmpi"), name, drop_in=drop_in, ranks=ranks)

    def mpirun(self, *command, drop_in=True, ranks=4):
        variables = ["GRIDCAST_GRID=2x2", "GRIDCAST_PLACEMENT=nodes", "GRIDCAST_BANDWIDTH=1Gbit/s"]
        if drop_in:
            variables += LINKS
            variables.append(f"LD_PRELOAD={self.built('libgridcast_openmpi.so')}")
        job = self.spawn("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                         "--mca", "mpi_yield_when_idle", 1, "-n", ranks, "env", *variables, *command)
        # Its ranks are in groups of their own, so it must end them itself.
        self.addCleanup(lambda: (job.popen.terminate(), job.exit_code(30)))
        return job

    @known_issue(
        "hang or refusal",
        trigger="Under the drop-in, another thread makes a long sum after `exit()` has begun.",
        effect="The job is killed, even if a destructor is waiting for that thread.",
        way_round="Join the thread before exiting.")
    def test_a_destructor_may_wait_for_another_threads_long_sum(self):
        host = self.scene("worker_at_exit", drop_in=False)
        if host.exit_code() != 0:
            raise CannotRun(host.output())
        with symptom("dies, because it exits with a call open"):
            self.assertEnds(self.scene("worker_at_exit"))

    # journal/bugs/mpich-loses-a-delete-callbacks-error.md
    def test_a_delete_callbacks_error_is_returned_under_mpich(self):
        def output(*variables):
            job = self.spawn("mpirun.mpich", "-n", 1, "env", "GRIDCAST_GRID=1x1", "GRIDCAST_SUMMARY=1", *variables,
                             self.built("tests/scenes_mpich"), "failing_delete_callback")
            if job.exit_code() != 0:
                raise CannotRun(job.output())
            return job.output()

        if "the free failed" not in output():
            raise CannotRun("MPICH alone does not return the error")
        self.assertIn("the free failed", output(f"LD_PRELOAD={self.built('libgridcast_mpich.so')}"))

    def assertToldApart(self, number, element):
        """Rank 3 multiplies where the others add. `number` is of ctypes, and `element` is what MPI is told."""
        if not os.path.exists("/usr/lib/python3/dist-packages/mpi4py"):
            self.skipTest("python3-mpi4py is not installed")
        script = f"""if True:
            import ctypes, operator
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            number = ctypes.{number}
            combine = operator.mul if world.rank == 3 else operator.add
            def function(operand, result, _):
                numbers = number * (len(result) // ctypes.sizeof(number))
                operand, result = numbers.from_buffer_copy(operand), numbers.from_buffer(result)
                result[:] = list(map(combine, operand, result))
            values = bytearray((number * 100)(*[3] * 100))
            try:
                world.Allreduce(MPI.IN_PLACE, [values, {element}], MPI.Op.Create(function, commute=True))
            except MPI.Exception:
                print("the call failed")
        """
        job = self.mpirun("env", "GRIDCAST_THRESHOLD=0", sys.executable, "-m", "mpi4py", "-c", script)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("the call failed"), 4, job.output())

    def test_operations_of_mpi4py_on_bytes_are_told_apart(self):
        self.assertToldApart("c_ubyte", "MPI.UNSIGNED_CHAR")
        self.assertToldApart("c_ubyte", "MPI.BYTE.Create_contiguous(4).Commit()")

    def test_so_are_those_on_long_doubles_and_on_structs_with_a_byte(self):
        self.assertToldApart("c_longdouble", "MPI.LONG_DOUBLE")
        self.assertToldApart("c_long", "MPI.Datatype.Create_struct([1, 4], [0, 4], [MPI.INT, MPI.BYTE]).Commit()")

    # journal/bugs/mpi-own-operation-not-compared.md
    @known_issue(
        "wrong result", cause="program",
        trigger="MPI ranks give one reduction different mpi4py operations, or code made at run "
                "time, that differ only in some one-byte parts of a longer element.",
        effect="The call succeeds, as it does without the drop-in.",
        way_round="Give all ranks the same operation.")
    def test_so_are_those_that_differ_in_some_bytes_of_an_element_that_is_sent_as_bytes(self):
        with symptom("^0 != 4"):
            self.assertToldApart("c_long", "MPI.BYTE.Create_contiguous(8).Commit()")

    def test_an_operation_may_wait_for_a_lock_that_is_held_across_another_threads_sum(self):
        self.assertEnds(self.scene("operation_waits_for_a_lock", "env", "GRIDCAST_THRESHOLD=0"))

    def assertNoHang(self, name):
        job = self.scene(name)
        job.must_say("calling")
        self.assertTrue(job.says("the call failed"), job.output())

    def test_a_long_sum_fails_if_the_others_make_a_short_one(self):
        self.assertNoHang("one_long_sum")

    def test_a_new_communicators_first_sum_fails_if_a_rank_finalizes_instead(self):
        self.assertIn("the call failed", self.assertEnds(self.scene("first_sum_on_a_copy_meets_finalize")))

    def on_two_machines(self, scene, *variables, ranks=4):
        (self.folder / "boot_id").write_text("12345678-1234-1234-1234-123456789abc\n")
        mount = "mount --bind boot_id /proc/sys/kernel/random/boot_id"
        if self.spawn("unshare", "-m", "sh", "-c", mount).exit_code() != 0:
            self.skipTest("it needs a mount namespace")
        job = self.scene(scene, "env", "GRIDCAST_GRID=1x2", *variables, "unshare", "-m",
                         "sh", "-c", f'[ $OMPI_COMM_WORLD_RANK != 3 ] || {mount}; exec "$0" "$1"', ranks=ranks)
        job.must_say("on two machines")
        return job

    # journal/bugs/mpi-lone-sum-hangs-on-a-split-node.md
    def test_a_short_reduce_may_be_left_early_where_a_nodes_ranks_are_on_two_machines(self):
        host = self.scene("short_reduce_is_left_early", drop_in=False, ranks=8)
        if host.exit_code() != 0:
            raise CannotRun(host.output())
        self.assertEnds(self.on_two_machines("short_reduce_is_left_early", "GRIDCAST_GRID=2x2", ranks=8), seconds=8)

    # journal/bugs/mpi-lone-sum-hangs-on-a-split-node.md
    def test_so_does_a_sum_where_a_nodes_ranks_are_on_two_machines(self):
        job = self.on_two_machines("long_sum_meets_finalize", "GRIDCAST_THRESHOLD=0")
        job.must_say("calling")
        self.assertTrue(job.says("the call failed", 8), job.output())

    # journal/bugs/mpi-lone-sum-hangs-on-a-split-node.md
    @known_issue(
        "hang or refusal",
        trigger="Under the drop-in, a node's ranks are on two machines, and a wrong program makes "
                "a long sum while another rank waits in a short broadcast or the like.",
        effect="The sum waits for ever, as it does without the drop-in.",
        way_round="Keep a node's ranks on one machine.")
    def test_a_sum_on_a_split_node_fails_if_the_others_wait_in_a_broadcast(self) -> None:
        job = self.on_two_machines("long_sum_meets_a_broadcast", "GRIDCAST_GRID=2x2", ranks=8)
        job.must_say("calling")
        with symptom("(?s)^False is not true.*one node of the grid but on two machines"):
            self.assertTrue(job.says("the call failed", 8), job.output())

    def assertEndsWithASummaryToo(self, start):
        control = start("GRIDCAST_SUMMARY=0")
        if control.exit_code() != 0:
            raise CannotRun(control.output())
        self.assertIn("gridcast: took", self.assertEnds(start("GRIDCAST_SUMMARY=1")))

    def test_with_a_summary_a_callback_of_finalize_may_fail_on_one_rank(self):
        self.assertEndsWithASummaryToo(lambda summary: self.scene("failing_callback_in_finalize", "env", summary))

    def late_poller_over_tcp(self, *variables):
        job = self.spawn("mpirun.mpich", "-n", 4, "env", "UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo",
                         "MPIR_CVAR_NOLOCAL=1", "GRIDCAST_GRID=2x2", "GRIDCAST_PLACEMENT=nodes", *LINKS,
                         f"LD_PRELOAD={BUILD}/libgridcast_mpich.so", *variables, self.built("tests/scenes_mpich"),
                         "late_poller_in_finalize")
        self.addCleanup(lambda: (job.popen.terminate(), job.exit_code(30)))
        return job

    def test_a_summary_leaves_nothing_in_mpich_that_hangs_finalize(self):
        self.assertEndsWithASummaryToo(self.late_poller_over_tcp)

    def test_nothing_hangs_finalize_in_an_mpich_that_was_built_for_another_launcher(self):
        (self.folder / "version.c").write_text("""#include <stdio.h>
            int PMPI_Get_library_version(char* text, int* length) {
              *length = sprintf(text, "MPICH Device: ch4:ucx, configured --with-pmix");
              return 0;
            }""")
        for control in self.spawn("cc", "-shared", "-fPIC", "version.c", "-o", "version.so"), self.late_poller_over_tcp():
            if control.exit_code() != 0:
                raise CannotRun(control.output())
        job = self.late_poller_over_tcp(f"LD_PRELOAD={self.folder}/version.so:{BUILD}/libgridcast_mpich.so")
        self.assertEnds(job)

    def test_a_new_communicators_first_sum_lets_messages_in_at_the_limit_on_threads(self):
        control = self.scene("no_thread_to_spare", "env", "HAS_THREADS=1")
        if control.exit_code() != 0:
            raise CannotRun(control.output())
        (self.folder / "calling").unlink()
        job = self.scene("no_thread_to_spare")
        job.must_say("calling")
        self.assertTrue(job.says("summed"), job.output())

    def test_a_pause_only_delays_the_first_sum_though_a_links_calls_are_refused(self):
        job = self.scene("refused_link")
        job.must_say("refuses calls")  # A node used to give up then.
        self.assertFalse(job.says("the call failed", 5), job.output())
        os.kill(int((self.folder / "pid").read_text()), signal.SIGCONT)
        self.assertNotIn("the call failed", self.assertEnds(job))

    def test_a_pause_of_the_node_that_refuses_all_calls_only_delays_the_first_sum(self):
        job = self.scene("paused_behind_a_firewall")
        job.must_say("refuses calls")
        self.assertFalse(job.says("the call failed", 5), job.output())
        os.kill(int((self.folder / "pid").read_text()), signal.SIGCONT)
        self.assertNotIn("the call failed", self.assertEnds(job))

    def test_so_does_one_that_begins_after_it_woke_and_before_it_has_a_line(self):
        job = self.scene("woken_and_paused_behind_a_firewall")
        self.assertTrue(within(60, lambda: job.output().count("calling") == 3), job.output())
        self.assertFalse(job.says("the call failed", 3), job.output())
        first, second = (int((self.folder / name).read_text()) for name in ("pid", "firewalled"))
        os.kill(second, signal.SIGSTOP)
        os.kill(first, signal.SIGCONT)
        has_failed = job.says("the call failed", 14)
        os.kill(second, signal.SIGCONT)
        self.assertFalse(has_failed, job.output())
        self.assertNotIn("the call failed", self.assertEnds(job))

    def test_the_first_sum_still_fails_if_a_sleeping_node_can_have_no_line(self):
        # A mesh's last node makes no calls, and here it takes none.
        job = self.scene("asleep_behind_a_firewall", "env", "GRIDCAST_WRAP=off")
        self.assertTrue(job.says("the call failed"), job.output())

    def test_a_stopped_rank_is_named_though_it_is_not_its_nodes_first(self):
        job = self.scene("late_pause", "env", "GRIDCAST_GRID=1x2", "GRIDCAST_THRESHOLD=0")
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertRegex(job.output(), r"rank 1\b")

    def test_a_sum_has_the_same_bits_on_one_machine_as_on_four(self):
        # To Gridcast, a process with another boot id is on another machine.
        for rank in range(4):
            (self.folder / f"boot-{rank}").write_text(f"12345678-1234-1234-1234-123456789ab{rank}\n")
        mount = "mount --bind boot-${OMPI_COMM_WORLD_RANK:-0} /proc/sys/kernel/random/boot_id"
        if self.spawn("unshare", "-m", "sh", "-c", mount).exit_code() != 0:
            self.skipTest("it needs a mount namespace")

        def digest(*wrapper):
            job = self.scene("digest", "env", "-u", "GRIDCAST_PLACEMENT", "GRIDCAST_LISTEN=127.0.0.1", *wrapper)
            if job.exit_code() != 0:
                raise CannotRun(job.output())
            return re.search(r"digest (\w+)", job.output())[1]

        self.assertEqual(digest(), digest("unshare", "-m", "sh", "-c", mount + ' && exec "$0" "$1"'))


if __name__ == "__main__":
    main()
