"""A machine that is broken, hung, cut off or late costs a named run only itself."""

import signal

from harness import main, unsanitized, wait_until, within
from machine_room import send
from network.sites_test import Site
from troubled_run import TroubledRun

PROMISED_SECONDS = 30  # N4 and N8 of audit/PROMISES.md.


class OneBadMachine(TroubledRun, Site):
    def test_that_cannot_start_the_program_is_replaced(self) -> None:
        self.plan(4, "--spares", 1, "--attempts", 3, standbys=1)
        self.flags += ["--", "sh", "-c", '[ -e "$TMPDIR.broken" ] && exit 127; exec "$1"']
        self.under_way()
        confirmed = self.cut_power()
        self.steer("tmp-1.broken")
        self.assert_resumes(confirmed, unless="was given up, because 3 attempts in a row have failed")

    def break_the_first_machine(self, how: str, *flags: object, standbys: int = 0) -> None:
        self.plan(4, "--attempts", 3, *flags, standbys=standbys)
        self.flags += ["--", "sh", "-c", f'[ -e "$TMPDIR.broken" ] && {how}; exec "$1"']
        self.under_way()
        confirmed = self.cut_power()
        self.steer("tmp-0.broken")
        self.assert_resumes(confirmed, unless="was given up.*")

    def test_that_cannot_start_the_program_is_replaced_by_spares_alone(self) -> None:
        self.break_the_first_machine("exit 127", "--spares", 1)

    def test_that_cannot_start_the_program_is_replaced_by_a_standby_alone(self) -> None:
        self.break_the_first_machine("exit 127", standbys=1)

    def test_that_crashes_as_each_attempt_begins_is_replaced(self) -> None:
        self.plan(4, "--spares", 1)
        self.flags += ["--", "sh", "-c", '[ -e "$TMPDIR.broken" ] && exec kill -KILL $PPID; exec "$1"']
        self.under_way()
        confirmed = self.cut_power()
        self.steer("tmp-0.broken")
        self.entries[0] = ["sh", "-c", 'while :; do "$@"; done', "sh"]
        self.assert_resumes(confirmed, unless="attempt 7 of run sea begins")

    @unsanitized
    def test_whose_folder_hangs_is_replaced_though_the_kernel_counts_no_writes_there(self) -> None:
        self.plan(4, "--spares", 1, "--may-differ", "LD_PRELOAD")
        mounts = self.enclosure("-m", "mkdir tmp disk-1 && mount -t tmpfs none disk-1")
        preload = f"LD_PRELOAD={self.program('libsync_hangs.so')}"
        self.entries[1] = ["nsenter", "-t", mounts.pid, "-m", "-w", "env", preload]
        self.under_way()
        self.stop_saving()
        known = self.last("confirmed")
        self.steer("tmp/sync-hangs")
        self.allow("no-saves")
        wait_until((self.folder / "tmp/sync-has-hung").exists, "a sync to hang")
        self.assertTrue(within(PROMISED_SECONDS, lambda: self.last("confirmed") > known), "the run stands still")

    @unsanitized
    def test_whose_folder_is_only_busy_stays_though_the_kernel_counts_no_writes_there(self) -> None:
        self.plan(4, "--spares", 1, "--may-differ", "LD_PRELOAD")
        self.steer("bytes", 1 << 20)
        mounts = self.enclosure("-m", "mkdir tmp disk-1 && mount -t tmpfs none disk-1")
        preload = f"LD_PRELOAD={self.program('libslow_writes.so')}"
        self.entries[1] = ["nsenter", "-t", mounts.pid, "-m", "-w", "env", preload]
        self.under_way()
        self.stop_saving()
        self.steer("tmp/disk-will-be-busy")
        self.allow("no-saves")
        wait_until((self.folder / "tmp/disk-is-busy").exists, "a long write")
        self.assertFalse(within(20, lambda: "takes over" in self.output()), "it was taken to hang")
        self.allow("tmp/disk-is-busy")
        self.assert_goes_on(unless="takes over")

    def test_that_was_away_at_the_end_does_not_wait_for_ever(self) -> None:
        self.plan(4, "--spares", 1)
        self.under_way()
        self.cut_power(1)
        self.must_go_on()
        self.steer("finish")
        for machine in self.machines.values():
            self.must_end(machine)
        late = self.start(1)
        self.assertIsNotNone(late.exit_code(PROMISED_SECONDS), late.output())
        self.assertIn("has finished", self.assertEnds(late))

    def test_that_a_standby_had_replaced_at_the_end_hears_of_it(self) -> None:
        self.plan(3, standbys=1)
        self.under_way()
        self.cut_power(1)
        self.must_go_on()
        self.steer("finish")
        self.assert_all_end(0, 0, 2, 3)
        self.assertIn("has finished", self.assertEnds(self.start(1), 0, 2 * PROMISED_SECONDS))

    def test_that_was_away_at_the_end_is_awaited_by_a_service(self) -> None:
        self.plan(4, "--spares", 1)
        self.entries = {at: ["sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"] for at in range(4)}
        self.under_way()
        self.cut_power(1)
        self.must_go_on()
        self.steer("finish")
        for machine in self.machines.values():
            self.assertTrue(machine.says(f"to tell {self.host(1)}"), machine.output())
        self.cut_power(2, 3)
        self.start(1)
        self.assert_all_end(0, 0, 1)


class AnAttemptWithNoMembers(TroubledRun):
    def test_is_followed_by_the_next_with_no_failure_of_the_program(self) -> None:
        self.plan(3, "--attempts", 1, "--", "prlimit", "--core=0")
        self.under_way()
        self.steer("no-join")
        # While its rank is paused, the first machine cannot learn that the majority has gone.
        send([self.process_of(0)], signal.SIGSTOP)
        self.cut_power(1, 2)
        returned = [self.start(at) for at in (1, 2)]
        for machine in returned:
            machine.must_say("waits to join")
        # For these two, the first machine's reboot then takes no time.
        send([machine.pid for machine in returned], signal.SIGSTOP)
        self.cut_power(0)
        self.start(0).must_say("waiting, because")
        send([machine.pid for machine in returned], signal.SIGCONT)
        self.machines[0].must_say("waits to join")
        self.allow("no-join")
        self.assert_goes_on(unless="cannot join the job.*")


class StandbysThatAreCutOff(TroubledRun, Site):
    def test_leave_a_shared_folder_to_the_hosts(self) -> None:
        self.network = "10.0.0"
        sides = [self.enclosure("-n", "ip link set lo up").pid for _ in range(2)]
        self.entries = {at: ["nsenter", "-t", sides[at // 2], "-n"] for at in range(4)}
        self.succeed(*self.entries[0], "ip", "link", "add", "eth0", "type", "veth", "peer", "eth0", "netns", sides[1])
        for at, entry in self.entries.items():
            self.succeed(*entry, "sh", "-c", f"ip address add {self.host(at)}/24 dev eth0 && ip link set eth0 up")
        self.plan(2, standbys=2, shared=True)
        self.under_way()
        self.stop_saving()
        self.succeed(*self.entries[2], "ip", "link", "set", "eth0", "down")
        a_minute_later = self.last("unsaved") + 1200
        self.wait_for(lambda: self.last("unsaved") > a_minute_later, unless=r"attempt \d+ has been claimed since")


class AFolderWithCachedListings(TroubledRun):
    def overlap_two_jobs(self, *first_jobs_entry: object) -> None:
        self.plan(1, columns=2, shared=True)
        self.entries[0] = list(first_jobs_entry)
        self.under_way("run")
        self.stop_saving()
        self.start(1, verb="run").must_say("restored")
        self.cut_power(1)
        self.allow("no-saves")
        self.goes_on()  # Or it is refused, and ends.
        confirmed = self.cut_power()
        self.entries = {}
        self.start_all("run")
        self.wait_for(lambda: self.last("confirmed"), unless="refused.*No other disk has it whole")
        self.assertGreaterEqual(self.last("restored"), confirmed, "the run went back")

    def test_is_safe_from_an_older_job_if_the_cache_is_off(self) -> None:
        self.overlap_two_jobs()

    @unsanitized
    def test_is_safe_from_an_older_job(self) -> None:
        self.overlap_two_jobs("env", f"LD_PRELOAD={self.program('libstale_listings.so')}")


if __name__ == "__main__":
    main()
