"""MPI programs under `gridcast run --mpi`, whose messages the libfabric provider carries.

They use Debian's Open MPI. With OTHER_MPI=PREFIX, the scenes use the Open MPI or MPICH that is installed there.
"""
import json
import os
import re
import shutil
import sys
from pathlib import Path

from jobs.harness import GRIDCAST, PATIENCE, JobTest, Process, wait_until, within
from processes import BUILD, SOURCE, main

OTHER = os.environ.get("OTHER_MPI")
HOST = "mpich" if OTHER and (Path(OTHER) / "bin/mpichversion").exists() else "openmpi"
# Rank 0 has a rank on its node, neighbours, and ranks behind a relay.
MIXED = ("--grid", "1x3", "--wrap=off", "--ranks-per-node", 2)


class ProviderTest(JobTest):
    SCENES = "provider_scenes"

    def run_mpi(self, *command: object, flags: tuple[object, ...] = MIXED, **variables: str) -> Process:
        job: Process = self.launch("--mpi", HOST, "--emulate=off", "--transport", "tcp", *flags, "--", *command,
                                   variables=variables)
        return job

    def scenes(self) -> Path:
        if not OTHER:
            return Path(BUILD / "tests" / self.SCENES)
        self.execute(f"{OTHER}/bin/mpicxx", "-std=c++20", SOURCE / f"tests/mpi/{self.SCENES}.cpp", "-o", "scenes",
                     f"-Wl,-rpath,{OTHER}/lib", OMPI_CXX="c++", MPICH_CXX="c++")
        return Path(self.folder / "scenes")

    def play(self, *scenes: str, flags: tuple[object, ...] = MIXED, **variables: str) -> str:
        output = str(self.assertEnds(self.run_mpi(self.scenes(), *scenes, flags=flags, **variables)))
        self.assertIn("finalized.", output)
        return output

    def failure_of(self, job: Process) -> str:
        self.assertNotIn(job.exit_code(), (None, 0), job.output())
        self.assertNotIn("wrong in line", job.output())
        return str(job.output())


class Messages(ProviderTest):
    PARTS = ("lengths", "wildcards", "overlapping_receives", "communicators", "cancelled_and_truncated")

    def test_arrive_whole_and_in_order(self) -> None:
        self.play(*self.PARTS)

    def test_cause_no_conflict_on_emulated_links_beside_taken_calls(self) -> None:
        job = self.launch("--mpi", HOST, "--emulate=on", "--grid", "2x3", "--", self.scenes(), *self.PARTS,
                          variables={"GRIDCAST_SUMMARY": "1"})
        carried = re.search(r"its links carried (\d+) bytes with 0 conflicts", self.assertEnds(job))
        self.assertGreater(int(carried[1]) if carried else 0, 6 * 5 * 3_000_000, job.output())

    def test_go_round_a_link_that_is_cut_for_good(self) -> None:
        (self.folder / "faults").write_text('[[fault]]\nkind = "cut"\nlinks = [[0, 1]]\nafter = "2s"\n')
        flags = ("--grid", "2x3", "--faults", "faults", "--event-log", "log")
        job = self.run_mpi(self.scenes(), "trade_until_told", "lengths", flags=flags)
        job.must_say("trades.")
        wait_until(lambda: '"cut"' in (self.folder / "log").read_text(), "the cut")
        (self.folder / "go").touch()
        self.assertEqual(self.assertEnds(job).count("finalized."), 6)

    def test_are_not_lost_to_a_cancel_that_comes_too_late(self) -> None:
        self.play("cancels_a_receive_that_has_matched")

    def test_that_were_probed_are_written_before_their_request_can_be_freed(self) -> None:
        self.play("matched_receive_that_is_freed")

    def test_carry_one_sided_calls(self) -> None:
        self.play("one_sided")

    def test_may_all_be_sent_before_any_is_received(self) -> None:
        self.play("all_send_first")

    def test_may_be_open_by_the_thousand(self) -> None:
        self.play("many_open_sends", flags=("--grid", "1x2", "--ranks-per-node", 2))

    def test_may_be_sent_by_several_threads(self) -> None:
        self.play("threads")

    def test_to_a_late_receiver_stay_within_their_memory(self) -> None:
        growths = re.findall(r"grew by (\d+) kB", self.play("flood", flags=("--grid", "1x2")))
        self.assertEqual([int(growth) < 40_000 for growth in growths], [True, True], growths)


class DropIn(ProviderTest):
    def test_it_takes_long_calls_and_sums_short_ones_node_by_node(self) -> None:
        output = self.play("collectives", flags=("--grid", "2x2", "--ranks-per-node", 3), GRIDCAST_SUMMARY="1")
        self.assertRegex(output, r"MPI_Allreduce +24 .* taken")
        self.assertRegex(output, r"MPI_Alltoall +24 .* taken")
        self.assertRegex(output, r"MPI_Allreduce +42 .* node by node")
        self.assertRegex(output, r"MPI_Barrier +42 .* node by node")

    def test_a_long_call_that_one_rank_alone_takes_ends_the_job(self) -> None:
        job = self.run_mpi(self.scenes(), "lengths_disagree", flags=("--grid", "2x2"))
        self.assertIn("ranks disagreed on a length", self.failure_of(job))


class FlawsOfOpenMpi(ProviderTest):
    def test_a_synchronous_send_to_a_matched_probe_ends(self) -> None:
        self.play("synchronous_send_to_a_matched_probe")

    def test_a_matched_receive_with_gaps_gets_its_data(self) -> None:
        self.play("mrecv_with_gaps", "imrecv_with_gaps")

    def test_a_persistent_send_of_a_row_sends_that_row(self) -> None:
        self.play("persistent_send_of_a_row")

    def test_a_send_may_be_cancelled(self) -> None:
        self.play("cancelled_send")

    def test_it_is_refused_without_the_drop_in_that_mends_them(self) -> None:
        job = self.run_mpi("env", "-u", "LD_PRELOAD", self.scenes(), "lengths")
        if HOST == "mpich":
            self.assertEnds(job)
        else:
            self.assertIn("Open MPI needs libgridcast_openmpi.so", self.failure_of(job))

    def check_way_round_the_drop_in(self, function: str, scene: str, named: str) -> None:
        job = self.run_mpi(self.scenes(), scene, STRAIGHT_TO_HOST=function)
        if HOST == "mpich":
            self.assertEnds(job)
        else:
            self.assertIn(f"{named} has gone straight to Open MPI", self.failure_of(job))

    def test_a_start_that_goes_round_the_drop_in_is_refused(self) -> None:
        self.check_way_round_the_drop_in("MPI_Init_thread", "persistent_send_of_a_row", "MPI_Init")

    def test_a_matched_receive_that_goes_round_the_drop_in_is_refused(self) -> None:
        self.check_way_round_the_drop_in("MPI_Mrecv", "mrecv_with_gaps", "MPI_Mrecv")

    def test_a_buffered_request_that_goes_round_the_drop_in_is_refused(self) -> None:
        self.check_way_round_the_drop_in("MPI_Bsend_init", "buffered_request", "MPI_Bsend_init")


class Refusals(ProviderTest):
    def test_a_host_that_would_go_round_the_grid_is_refused(self) -> None:
        other_ways = ("OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,vader", "FI_PROVIDER=shm")
        job = self.run_mpi("env", *other_ways, self.scenes(), "lengths", flags=("--grid", "1x1"))
        self.assertIn("does not use Gridcast's libfabric provider", self.failure_of(job))

    def test_debians_mpich_is_refused(self) -> None:
        job = self.launch("--mpi", "mpich", "--grid", "1x2", "--", self.built("tests/head_count_mpich"))
        self.assertIn("needs an MPICH with `ch4:ofi`", self.failure_of(job))

    def test_ranks_with_other_thresholds_are_refused(self) -> None:
        job = self.run_mpi("sh", "-c", 'GRIDCAST_THRESHOLD=${GRIDCAST_RANK}kB exec "$0" lengths', self.scenes())
        self.assertIn("the ranks' settings differ", self.failure_of(job))


class Endings(ProviderTest):
    def test_messages_that_are_left_over_do_not_hold_up_finalize(self) -> None:
        self.play("leftovers")

    def test_a_receive_from_a_rank_in_finalize_can_be_cancelled(self) -> None:
        self.play("cancels_late")

    def test_an_exit_handler_may_trade_and_finalize(self) -> None:
        self.play("finalize_at_exit")

    def test_a_death_ends_all_ranks(self) -> None:
        self.assertNotIn("finalized.", self.failure_of(self.run_mpi(self.scenes(), "dies_with_token")))

    def test_an_exit_without_finalize_ends_all_ranks(self) -> None:
        self.assertNotIn("finalized.", self.failure_of(self.run_mpi(self.scenes(), "exits_with_token")))


class Waits(ProviderTest):
    def test_status_blames_the_rank_that_the_others_wait_for(self) -> None:
        job = self.run_mpi(self.scenes(), "holds_token", flags=("--grid", "1x2", "--ranks-per-node", 2, "--state", "s"))
        job.must_say("holds.")

        def blames_rank_1_for_all() -> bool:
            answer = self.spawn(GRIDCAST, "status", "--json", "s")
            status = json.loads(answer.output()) if answer.exit_code() == 0 else {}
            return len(status.get("messages", [])) == 3 and [it["rank"] for it in status["culprits"]] == [1]

        self.assertTrue(within(PATIENCE, blames_rank_1_for_all))
        (self.folder / "go").touch()
        self.assertEnds(job)

    def test_rank_timeout_names_only_the_rank_that_the_others_wait_for(self) -> None:
        job = self.run_mpi(self.scenes(), "holds_token", flags=("--grid", "2x2", "--rank-timeout", "4s"))
        self.assertEqual(set(re.findall(r"rank (\d) has made no call", self.failure_of(job))), {"1"}, job.output())


class DebianPrograms(ProviderTest):
    def python(self, package: str, script: str) -> None:
        if not list(Path("/usr/lib/python3/dist-packages").glob(package)):
            self.skipTest(f"{package} is not installed")
        self.assertEnds(self.run_mpi(sys.executable, "-m", "mpi4py", "-c", script))

    def test_hpcc_passes_its_own_checks(self) -> None:
        # Each line has its values first. These are a 2x2 job of order 400, and else the defaults.
        lines = ["", "", "HPL.out", 8, 1, 400, 1, 40, 0, 1, 2, 2, 16.0, 1, 2, 1, 4, 1, 2, 1, 1, 1,
                 1, 1, 1, 2, 64, 0, 0, 1, 8, "", 0, 100, 0, 40]
        (self.folder / "hpccinf.txt").write_text("".join(f"{line} \n" for line in lines))
        hpcc = shutil.which("hpcc") or self.skipTest("hpcc is not installed")
        self.assertEnds(self.run_mpi(hpcc, flags=("--grid", "1x2", "--ranks-per-node", 2)))
        report = (self.folder / "hpccoutf.txt").read_text()
        self.assertIn("Success=1", report)
        self.assertIn("MPIRandomAccess_Errors=0", report)
        self.assertNotIn("FAILED", report)

    def test_mpi4py_trades_pickles(self) -> None:
        self.python("mpi4py", """if True:
            from mpi4py import MPI, bench
            world = MPI.COMM_WORLD
            bench.ringtest(world, ["--size", "100000", "--loop", "10"])
            words = ["x" * 30000 * rank for rank in range(world.size)]
            request = world.issend(words[world.rank], (world.rank + 1) % world.size)
            assert world.recv() == words[world.rank - 1]
            request.wait()
            assert world.alltoall(words) == [words[world.rank]] * world.size
        """)

    def test_hdf5_writes_one_file_from_all_ranks(self) -> None:
        self.python("h5py/_debian_h5py_mpi", """if True:
            import numpy
            from h5py import _debian_h5py_mpi as h5py
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            field = numpy.arange(300 * 60.0).reshape(300, 60)
            own = numpy.s_[:, 10 * world.rank:10 * world.rank + 10]
            with h5py.File("sea.h5", "w", driver="mpio", comm=world) as file:
                heights = file.create_dataset("heights", field.shape, "f8")
                with heights.collective:
                    heights[own] = field[own]
            with h5py.File("sea.h5", driver="mpio", comm=world) as file:
                assert (file["heights"][:] == field).all()
        """)


if __name__ == "__main__":
    main()
