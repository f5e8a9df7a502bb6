"""The ocean example ends with the same bits, whatever happens to its nodes on the way."""
import re
import shutil
import sys

from processes import BUILD, SOURCE, ProcessTest, main


class Ocean(ProcessTest):
    def sail(self, folder, *options, grid="2x3", steps=150, tile=16):
        return self.execute(BUILD / "gridcast", "run", "--grid", grid, *options, "--",
                            self.built("examples/ocean_model"), folder, steps, tile)

    def ending(self, output):
        return re.findall(r"step \d+: variance (\S+) m\^2, bits (\w+)", output)[-1]

    def check_same_ending(self, output, **shape):
        self.assertEqual(self.ending(output), self.ending(self.sail("calm", **shape)), output)
        self.assertEqual((self.folder / "rough/sea.png").read_bytes(),
                         (self.folder / "calm/sea.png").read_bytes())

    def test_any_number_of_ranks_gives_the_bits_of_one(self) -> None:
        """On 3x4 a rank has only land. No grid divides this basin evenly."""
        sea = {"steps": 30, "tile": "47x61"}
        whole = self.ending(self.sail("whole", grid="1x1", **sea))
        self.assertGreater(float(whole[0]), 1e-3)
        picture = (self.folder / "whole/sea.png").read_bytes()
        self.assertTrue(picture.startswith(b"\x89PNG"))
        for grid, per_node in ("3x4", 1), ("2x2", 3), ("1x1", 5):
            tiled = self.sail(grid, "--ranks-per-node", per_node, grid=grid, **sea)
            self.assertEqual(self.ending(tiled), whole, grid)
            self.assertEqual((self.folder / grid / "sea.png").read_bytes(), picture)

    def test_surviving_takes_at_most_15_lines_and_changes_no_bit(self) -> None:
        lines = [line for file in (SOURCE / "examples/ocean").iterdir() for line in file.read_text().splitlines()]
        self.assertLessEqual(sum(line.endswith("// +") for line in lines), 15)
        without_them = self.built("tests/mortal_ocean")
        self.check_same_ending(self.execute(BUILD / "gridcast", "run", "--grid", "2x3", "--", without_them, "rough", 30, 16), steps=30)
        self.assertEqual([file.name for file in (self.folder / "rough").iterdir()], ["sea.png"])

    def test_takeovers_of_nodes_with_several_ranks_give_the_bits_of_one_rank(self) -> None:
        # The root's node dies near step 30. Near step 60 one follows that has a rank of only land.
        strike = 'case $GRIDCAST_PROCESS in 0) export $0:70;; 12) export $0:140;; esac; exec "$@"'
        output = self.execute(BUILD / "gridcast", "run", "--grid", "2x3", "--spares", "column", "--ranks-per-node", 3,
                              "--checkpoints", "memory", "--", "sh", "-c", strike, "GRIDCAST_STRIKE=kill:prepared",
                              self.built("examples/ocean_model"), "rough", 100, "47x61")
        first, replayed = map(int, re.findall(r"starting from step (\d+)", output))
        self.assertTrue(first == 0 < replayed <= 32, output)
        self.assertEqual((output.count("takes over"), output.count("go back")), (2, 0), output)
        self.check_same_ending(output, grid="1x1", steps=100, tile="47x61")

    def check_steps_of_takeovers(self, program: str, commits: tuple[int, int], steps: list[str]) -> None:
        """With a save before each timestep, the library's timer has nothing to choose."""
        strike = 'case $GRIDCAST_PROCESS in 0) export $0:{};; 12) export $0:{};; esac; exec "$@"'.format(*commits)
        output = self.execute(BUILD / "gridcast", "run", "--grid", "2x3", "--spares", "column", "--ranks-per-node", 3,
                              "--checkpoints", "memory", "--save-every", 1, "--", "sh", "-c", strike,
                              "GRIDCAST_STRIKE=kill:prepared", self.built(program), "rough", 100, "47x61")
        self.assertEqual(re.findall(r"starting from step (\d+)", output), steps, output)
        self.assertEqual(output.count("takes over"), 2, output)
        self.check_same_ending(output, grid="1x1", steps=100, tile="47x61")

    def test_a_replay_begins_at_the_newest_checkpoint(self) -> None:
        self.check_steps_of_takeovers("examples/ocean_model", (110, 220), ["0", "25"])

    def test_takeovers_that_send_all_back_begin_at_the_newest_checkpoint(self) -> None:
        self.check_steps_of_takeovers("tests/unreplayed_ocean", (109, 218), ["0", "25", "50"])

    def kill_once(self, rank: int, commit: int, *options: object) -> str:
        """Gives the step from which the job went on. Only the first incarnation strikes itself."""
        once = f'[ $GRIDCAST_RANK = {rank} ] && mkdir struck 2>/dev/null && export $0; exec "$@"'
        output = self.execute(BUILD / "gridcast", "run", "--grid", "2x3", "--restarts", 1, *options, "--",
                              "sh", "-c", once, f"GRIDCAST_STRIKE=kill:prepared:{commit}",
                              self.built("examples/ocean_model"), "rough", 150, 16)
        self.check_same_ending(output)
        return re.findall(r"starting from step (\d+)", output)[1]

    def check_kill(self, rank):
        # That is near step 60. The library times the saves, at most 25 steps apart.
        self.assertIn(int(self.kill_once(rank, 140)), range(30, 66))
        for folder in "rough", "calm", "struck":
            shutil.rmtree(self.folder / folder)
        self.assertEqual(self.kill_once(rank, 209, "--checkpoints", "memory", "--save-every", 1), "50")

    def test_a_killed_node_comes_back_and_the_bits_are_the_same(self):
        self.check_kill(rank=4)

    def test_even_the_root_may_be_killed(self):
        self.check_kill(rank=0)

    def test_restarts_at_random_moments_change_no_bit(self):
        output = self.sail("rough", "--random-faults", 1, "--fault-kinds", "restart", "--fault-gap",
                           "100ms", "--fault-count", 4, steps=1500)
        self.assertIn("restart node", output)
        self.check_same_ending(output, steps=1500)

    def test_a_torn_part_is_taken_from_its_copy(self) -> None:
        self.sail("rough", steps=100)
        (part,) = self.folder.glob("rough/checkpoint-*/rank-2")
        with open(part, "r+b") as newest:
            newest.seek(1000)
            newest.write(b"torn")
        output = self.sail("rough")
        self.assertIn("starting from step 100", output)
        self.check_same_ending(output)

    def test_a_column_of_spares_changes_no_bit(self) -> None:
        self.check_same_ending(self.sail("rough", "--spares", "column", grid="2x4"))

    def test_the_tile_of_a_spare_amid_the_ranks_is_dry(self) -> None:
        endings = {self.ending(self.sail(wrap, "--spares", "4,", f"--wrap={wrap}"))[0] for wrap in ("on", "off")}
        self.assertEqual(len(endings), 1)
        self.assertNotIn(self.ending(self.sail("whole"))[0], endings)

    def test_every_kind_of_death_changes_no_bit_and_needs_no_disk(self) -> None:
        self.built("examples/ocean_model")
        output = self.execute(sys.executable, SOURCE / "tools/ocean-campaign", "--build", BUILD, "--grid", "3x4", "--deaths", 1)
        self.assertIn("the same bits", output)

    def test_deaths_in_restores_change_no_bit_and_need_no_disk(self) -> None:
        self.built("tests/unreplayed_ocean")
        output = self.execute(sys.executable, SOURCE / "tools/ocean-campaign", "--build", BUILD, "--grid", "3x4",
                              "--deaths", 1, "--go-back")
        self.assertIn("the same bits", output)


if __name__ == "__main__":
    main()
