"""The system empties a machine's temporary folder under a named run."""

import os
import signal

from harness import PATIENCE, main, within
from steered_run import STOPPED, SteeredRun


class AnEmptiedTemporaryFolder(SteeredRun):
    def empty(self, at: int, command: str) -> None:
        self.assertTrue(within(PATIENCE, lambda: self.on(at, "status").exit_code() == 0))
        self.spawn("sh", "-c", command).exit_code()
        self.assertTrue(within(PATIENCE, lambda: self.on(at, "status").exit_code() == 0))

    def check(self, command: str) -> None:
        self.plan(3)
        self.under_way()
        first = self.process_of(1)
        self.empty(1, command)
        os.kill(first, signal.SIGKILL)
        self.assertTrue(within(PATIENCE, lambda: self.process_of(1) != first))
        self.assertTrue(self.goes_on())
        self.assertNotIn("attempt 2", self.output())
        self.on(1, "stop")
        self.assert_all_end(STOPPED)
        self.assertEqual(list(self.folder.glob("tmp-1/*")), [])

    def test_hides_no_job_and_keeps_no_rank_out(self) -> None:
        self.check("rm -r tmp-1")

    def test_may_lose_only_its_files(self) -> None:
        self.check("find tmp-1 -type f -delete")

    def test_hides_no_standby(self) -> None:
        self.plan(3, standbys=1)
        self.under_way()
        self.empty(3, "rm -r tmp-3/*")


if __name__ == "__main__":
    main()
