"""Nodes and links that come back, from a pause, a restart or a cut."""
import re
import signal
import socket
import time

from harness import BUILD, PATIENCE, CannotRun, JobTest, known_issue, main, symptom, unsanitized, wait_until, within


class LastCollective(JobTest):
    def wake_after_the_end(self, arguments, **settings):
        job = self.ranks([self.program("sleeps_through_the_end"), *arguments], "2x3", **settings).start()
        if any(job[rank].exit_code() != 0 for rank in (0, 2, 3, 4, 5)):
            raise CannotRun(f"the others did not finish:\n{job.output()}")
        job[1].signal(signal.SIGCONT)
        return job

    def sleep_through(self, elements, transport):
        job = self.wake_after_the_end([elements], transport=transport)
        self.assertTrue(job[1].says("outcome: evicted", 30), job.output())
        self.assertEnds(job[1])

    def test_a_node_that_slept_through_it_hears_that_it_was_evicted(self):
        self.sleep_through(1_000_000, "auto")

    def test_so_it_does_over_tcp(self):
        self.sleep_through(1_000_000, "tcp")

    def test_so_it_does_if_its_tcp_connections_are_full(self):
        for _ in range(4):  # The kernel may chance to deliver it all as the node wakes.
            job = self.wake_after_the_end([1000, "full"], transport="tcp")
            wait_until(lambda: "outcome" in job[1].output() or "wait for a majority" in job[1].output(), "rank 1")
            self.assertIn("outcome: evicted", job[1].output())


class FlappingLinks(JobTest):
    def gets_an_outcome(self, lag_in_milliseconds):
        job = self.spawn(self.program("flapping_ends"), lag_in_milliseconds)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return "got an outcome" in job.output()

    def test_two_with_no_way_round_that_never_work_together_only_delay(self):
        if not self.gets_an_outcome(0):
            raise CannotRun("two links that work at the same times stopped the job")
        self.assertTrue(self.gets_an_outcome(1000), "the five healthy nodes had no outcome for a minute")


# journal/bugs/a-node-behind-one-that-is-coming-back-is-evicted.md
class FaultsInTurn(JobTest):
    def rounds(self, scene):
        for number in range(6):
            job = self.spawn(self.program("faults_in_turn"), scene, number)
            if job.exit_code() != 0:
                raise CannotRun(job.output())
            yield job.output()

    def test_a_node_stays_whose_links_are_each_cut_for_longer_than_the_timeout(self):
        for output in self.rounds("loose"):
            self.assertNotIn("was evicted", output)

    def test_nodes_that_stall_beside_members_that_keep_pausing_are_soon_left_out(self):
        for output in self.rounds("stalling"):
            self.assertLessEqual(int(output.split()[-1]), 40, output)

    def test_a_node_stays_behind_one_that_keeps_dying_in_a_long_recovery(self):
        for away in range(100, 1000, 100):
            job = self.spawn(self.program("behind_a_failing_node"), away)
            if job.exit_code() != 0:
                raise CannotRun(job.output())
            self.assertNotIn("rank 8 was evicted", job.output())

    def lives_only_during_pauses(self):
        job = self.spawn(self.program("behind_a_failing_node"), 1000, 1400)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output()

    def test_the_rest_do_not_wait_for_ever_for_a_life_that_is_long_enough(self):
        self.assertLessEqual(int(self.lives_only_during_pauses().split()[-1]), 21)

    def test_nor_do_they_wait_longer_if_the_dying_nodes_neighbour_keeps_pausing(self):
        said = self.assertEnds(self.spawn(self.program("behind_a_failing_node"), 600, 1400, "both"))
        self.assertLessEqual(int(said.split()[-1]), 30)

    # journal/bugs/a-node-behind-one-that-keeps-failing-is-evicted.md
    @known_issue(
        "lost job or node",
        trigger="A node's only way to the rest is through one that keeps dying, for 15 s, before "
                "a recovery can end.",
        effect="The healthy node is evicted.",
        way_round="It can rejoin.")
    def test_a_node_stays_behind_one_that_never_lives_through_a_recovery(self):
        with symptom("'rank 8 was evicted' unexpectedly found"):
            self.assertNotIn("rank 8 was evicted", self.lives_only_during_pauses())

    def check_that_nobody_in_reach_is_left_out(self, seed):
        job = self.spawn(BUILD / "fault-schedules", seed, 1)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertNotIn("though it had long been in reach", job.output())

    def test_a_node_stays_behind_one_that_is_coming_back(self):
        self.check_that_nobody_in_reach_is_left_out(1_007_721_590)

    def test_a_cut_evicts_no_node_whose_other_links_have_fallen_in_two_restarts(self):
        job = self.spawn(self.program("cut_after_restarts"))
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertNotIn("was evicted", job.output())

    def test_a_node_stays_behind_one_that_has_restarted_twice(self):
        self.check_that_nobody_in_reach_is_left_out(7_826_108)

    # journal/bugs/recurring-faults-freeze-the-job.md
    @known_issue(
        "lost job or node",
        trigger="Several nodes keep pausing, for 2 s in every 2.5 s, while other nodes or links "
                "keep failing. Rarely, several whose links all flap are enough.",
        effect="Each recovery takes 10 s or more, and a call can wait for over a minute. In 4 of "
               "500 schedules with recurring faults, one waited over 40 s.",
        way_round="Kill the nodes that keep pausing.")
    def test_members_that_keep_pausing_among_other_faults_delay_nobody_for_over_40_s(self):
        # A change to the library may mend a few of these by chance, but hardly all.
        for number in (156, 52, 770, 1219, 1388, 10443, 10476, 10772, 10797, 11077, 11131, 11951):
            job = self.spawn(BUILD / "fault-schedules", 3_000_000_000 + number, 1)
            if job.exit_code() != 0:
                raise CannotRun(job.output())
            with symptom(r"a member kept pausing, node \d+ waited \d+ s for an outcome"):
                self.assertNotIn("s for an outcome", job.output())


class SlowVerdicts(JobTest):
    def play(self, scene):
        job = self.spawn(self.program("slow_verdicts"), scene)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output()

    def seconds_until_left_out(self, scene):
        return float(self.play(scene).split()[-1].replace("never", "inf"))

    def check_that_the_lossy_link_is_left_out(self, *arguments):
        job = self.spawn(self.program("lossy_link_flaps"), *arguments)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertIn("1 left out", job.output())

    def test_a_link_that_has_a_lower_share_is_left_out_once_it_flaps(self):
        self.check_that_the_lossy_link_is_left_out()

    def test_so_it_is_if_each_cut_breaks_its_connection(self):
        self.check_that_the_lossy_link_is_left_out("reset")

    def test_a_silent_node_is_left_out_after_the_timeout(self):
        self.assertEqual(self.seconds_until_left_out("death"), 3)

    def test_a_neighbour_that_keeps_pausing_notices_silence_within_three_timeouts(self):
        self.assertLess(self.seconds_until_left_out("death_beside_pauses"), 9)

    def test_an_only_link_that_passes_only_hellos_is_given_up_within_three_timeouts(self):
        self.assertLess(self.seconds_until_left_out("no_messages"), 9)

    @unsanitized
    def test_an_only_link_that_damages_all_data_is_given_up(self):
        for scene in ("no_data", "no_data_in", "no_data_out"):
            self.assertLess(self.seconds_until_left_out(scene), 20, scene)

    @unsanitized
    def test_two_such_links_do_not_take_turns(self):
        self.assertLess(self.seconds_until_left_out("no_data_in_a_ring"), 50)

    @unsanitized
    def test_the_node_behind_such_a_link_is_back_only_once_that_has_healed(self):
        self.assertNotIn("sums", self.play("no_data_and_rejoin"))
        sums = self.play("no_data_and_rejoin_healed").split(" sums\n")[:-1]
        self.assertEqual(len(sums), 1)
        self.assertGreater(int(sums[0]), 100)

    def test_a_node_stays_out_of_the_first_map_while_no_long_packet_reaches_it(self):
        self.assertGreaterEqual(int(self.simulate_start("line").split()[0]), 5)

    def test_a_link_that_no_long_packet_crosses_is_not_in_the_first_map(self):
        self.assertIn("1 left out", self.simulate_start("ring"))

    def simulate_start(self, shape):
        return self.assertEnds(self.spawn(self.program("small_mtu"), shape))

    @unsanitized
    def test_a_link_that_damages_all_data_for_a_few_seconds_only_delays(self):
        self.assertEqual(self.play("no_data_for_a_while"), "never\n")

    @unsanitized
    def test_two_halves_that_no_data_can_pass_between_are_isolated(self):
        self.assertIn("was isolated", self.play("no_data_in_a_pair"))

    def test_a_node_that_is_back_in_reach_is_not_isolated_by_a_long_recovery(self):
        self.assertEqual(self.play("outage"), "never\n")

    def test_a_minority_is_isolated_though_its_surveys_keep_beginning_again(self):
        self.assertEqual(self.play("minority").count("was isolated"), 4)


# journal/bugs/links-that-damage-data-take-turns.md
class DamagedData(JobTest):
    def play(self, *scene):
        job = self.spawn(self.program("damaged_data"), *scene)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        *lost, longest_wait = job.output().splitlines()
        return lost, int(longest_wait)

    def check_that_only_its_node_is_left_out(self, scene, seconds):
        lost, longest_wait = self.play(*scene)
        self.assertLess(longest_wait, seconds, scene)
        self.assertEqual(lost, ["rank 8 lost its place"], scene)

    def test_two_links_that_are_slow_to_reconnect_do_not_take_turns(self):
        for shape in ("ring", "mesh"):
            self.check_that_only_its_node_is_left_out([shape, 200], 40)

    def test_a_link_is_given_up_in_time_though_its_sender_keeps_pausing(self):
        self.check_that_only_its_node_is_left_out(["line", 20, "pausing"], 20)

    def test_so_is_one_that_is_slow_to_reconnect_as_well(self):
        for dialling in (300, 200):
            self.assertLess(self.play("line", dialling, "pausing")[1], 30)

    def test_a_healed_link_is_preferred_to_one_that_damages_most_packets(self):
        for scene in (["ring", 200, "then_first"], ["mesh", 200, "then_second"]):
            lost, longest_wait = self.play(*scene)
            self.assertEqual(lost, [], scene)
            self.assertLess(longest_wait, 20, scene)

    def test_so_it_is_if_they_reconnect_sooner(self):
        self.assertLess(self.play("mesh", 100, "then_first")[1], 20)

    def test_a_pausing_node_keeps_its_place_behind_a_lossy_link_that_still_works(self):
        for dialling in (30, 40):
            self.assertEqual(self.play("line", dialling, "pausing", "lossy")[0], [], dialling)

    def test_a_healed_link_is_used_once_it_is_the_only_way(self):
        for cut in ("cut_first", "cut_second"):
            lost, longest_wait = self.play("ring", 200, "brief", cut)
            self.assertEqual(lost, [])
            self.assertLess(longest_wait, 15)

    def test_pauses_do_not_make_a_brief_damage_cost_a_node_its_place(self):
        self.assertEqual(self.play("line", 20, "pausing", "brief")[0], [])
        self.assertEqual(self.play("line", 20, "suspended")[0], [])


class TwoAnswersOfOneNode(JobTest):
    def another_address_for(self, job, node):
        moved = list(job.addresses)
        with socket.create_server((moved[node][0], 0)) as free:
            moved[node] = free.getsockname()
        (self.folder / "moved").write_text("".join(f"{host}:{port}\n" for host, port in moved))
        return {"GRIDCAST_ADDRESSES": str(self.folder / "moved")}

    def line_of_five(self, **settings):
        job = self.ranks([self.program("rejoins_when_evicted")], "1x5", wrap="false", transport="tcp", emulate="false", job_name="twins",
                         **settings).start()
        job.must_say(range(5), "5 ranks")
        return job

    def test_a_restart_inside_a_survey_crashes_nobody(self):
        self.assertIn("ran again", self.assertEnds(self.spawn(self.program("answers_twice"))))

    def test_nor_does_a_process_that_wakes_after_it_was_replaced(self):
        job = self.ranks([self.program("rejoins_when_evicted")], "3x3", wrap="false", transport="tcp", job_name="twins").start()
        job.must_say(range(9), "9 ranks")
        old = job[8]
        old.signal(signal.SIGSTOP)
        job.must_say(range(8), "8 ranks")
        # Node 7 will call the new process, while node 5 keeps to the old.
        moved = self.another_address_for(job, 8)
        job[7].end()
        job.start([7, 8], moved)
        job.must_say([7, 8], "9 ranks")
        old.signal(signal.SIGCONT)
        old.must_say("rejoining")

        def ended():
            return [rank for rank in range(9) if job[rank].exit_code(0) is not None]

        goal = job[0].output().count("still") + 5
        wait_until(lambda: ended() or job[0].output().count("still") >= goal, "more sums")
        self.assertEqual(ended(), [], job.output())

    def test_one_of_two_gets_into_the_first_map(self):
        job = self.ranks([self.program("rejoins_when_evicted")], "3x3", wrap="false", transport="tcp", job_name="twins",
                         suspicion_timeout="15s", start_timeout="55s").start([8])
        job.start([7, 8], self.another_address_for(job, 8))  # Node 5 will call the first.
        job.start(range(7))
        self.assertTrue(job[0].says("9 ranks"), job.output())

    def test_a_second_process_that_soon_ends_does_not_stall_the_job(self):
        job = self.line_of_five()
        for attempt in range(20):
            job.start([3], self.another_address_for(job, 3))
            time.sleep(0.05 + 0.02 * attempt)
            job[3].end()
            before = job[0].output().count("still")
            self.assertTrue(within(40, lambda: job[0].output().count("still") > before), f"attempt {attempt}:\n{job.output()}")

    # journal/bugs/two-processes-fight-for-links.md
    def test_a_second_process_that_stays_takes_no_link_from_the_one_in_the_map(self):
        job = self.line_of_five()
        job.must_say(range(5), "still")
        first = job[3]
        job.start([3], {**self.another_address_for(job, 3), "GRIDCAST_START_TIMEOUT": "20s"})
        wait_until(lambda: job[3].exit_code(0) is not None or "rejoining" in job.output(), "the second process to give up")
        self.assertNotRegex(job.output() + first.output(), "rejoining|[1-4] ranks")
        self.assertIn("another process of this node is in the map", self.assertEnds(job[3], -signal.SIGABRT))

    def test_a_hung_process_that_wakes_is_told_evicted_and_leaves_its_replacement_be(self):
        job = self.ranks([self.program("rejoins_when_evicted")], "3x3", wrap="false", transport="tcp", job_name="twins").start()
        job.must_say(range(9), "9 ranks")
        old = job[0]
        old.signal(signal.SIGSTOP)
        job.must_say(range(1, 9), "8 ranks")
        job.start([0], self.another_address_for(job, 0)).must_say([0], "still")
        old.signal(signal.SIGCONT)
        self.assertTrue(old.says("rejoining"), old.output())
        goal = job[4].output().count("still") + 8
        wait_until(lambda: job[4].output().count("still") >= goal or "rejoining" in job.output(), "more sums")
        self.assertNotIn("rejoining", job.output())
        self.assertEqual(job[4].output().count(" ranks"), 3, job[4].output())
        job[0].end()

        def has_got_in():  # The node's warning of its eviction may be written after the program's line.
            return "rejoining\nstill" in re.sub(r".* gridcast warning, .*: evicted: .*\n", "", old.output())

        self.assertTrue(within(PATIENCE, has_got_in), f"it did not get in once its replacement had ended:\n{old.output()}")


if __name__ == "__main__":
    main()
