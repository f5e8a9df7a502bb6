"""A node keeps its place while the kernel works for seconds on a local rank's memory."""

import mmap

from harness import CannotRun, JobTest, main, unsanitized


@unsanitized  # They have no room for such mappings.
class SlowMemory(JobTest):
    def assert_keeps_its_place(self, who: str, meanwhile: str) -> None:
        try:
            mmap.mmap(-1, mmap.PAGESIZE).madvise(22)  # MADV_POPULATE_READ
        except OSError:
            self.skipTest("this kernel cannot be asked to bring pages in")
        shape = "--grid", "1x3", "--ranks-per-node", 2
        job = self.launch(*shape, "--", self.program("slow_memory"), who, meanwhile)
        code = job.exit_code()
        self.assertNotRegex(job.output(), "evicted|failed: ")
        if code != 0:
            raise CannotRun(job.output())

    def test_a_local_rank_may_lend_a_huge_fresh_buffer(self) -> None:
        self.assert_keeps_its_place("library", "idle")

    def test_a_local_rank_may_lend_a_huge_buffer_beside_a_sum_and_a_mapping_thread(self) -> None:
        self.assert_keeps_its_place("library", "busy")

    def test_a_local_rank_may_bring_in_a_huge_mapping_between_its_calls(self) -> None:
        self.assert_keeps_its_place("program", "idle")

    def test_a_local_rank_may_fill_a_huge_mapping_beside_a_sum_and_a_mapping_thread(self) -> None:
        self.assert_keeps_its_place("program", "busy")


if __name__ == "__main__":
    main()
