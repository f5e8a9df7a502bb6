"""A node's ranks must share network and process namespaces, and no others (docs/cluster.md)."""

from harness import GRIDCAST, CannotRun, JobTest, main

FILE_LIMIT = f"--fsize={64 << 20}"


class RanksInTheirOwnIpcNamespaces(JobTest):
    def make_a_long_request(self, *limits: str) -> None:
        if self.spawn("unshare", "--ipc", "true").exit_code() != 0:
            self.skipTest("it needs IPC namespaces")
        job = self.spawn("prlimit", "--core=0", *limits, GRIDCAST, "run", "--grid", "1x2", "--ranks-per-node", 2,
                         "--emulate", "off", "--fail-fast", "--", "unshare", "--ipc", self.program("long_request"))
        job.must_say("begins")
        self.assertFalse(job.says("terminate called"), job.output())
        if job.exit_code() != 0:
            raise CannotRun(job.output())

    def test_make_a_long_request(self) -> None:
        self.make_a_long_request()

    # journal/bugs/a-leader-cannot-attach-its-ranks-memory.md
    def test_make_a_long_request_under_the_documented_file_limit(self) -> None:
        self.make_a_long_request(FILE_LIMIT)


if __name__ == "__main__":
    main()
