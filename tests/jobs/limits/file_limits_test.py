"""Shared memory counts as a file, but a job with one rank a node needs none."""

from harness import JobTest, main


class ALowLimitOnFiles(JobTest):
    # journal/bugs/a-limit-on-files-keeps-nodes-apart.md
    def test_keeps_no_nodes_of_one_machine_apart(self) -> None:
        limited = "sh", "-c", 'ulimit -f 1000; exec "$@"', "sh", self.built("examples/sum_cpp")
        self.assertEnds(self.launch("--grid", "2x2", "--emulate=false", "--start-timeout", "60s", "--", *limited))


if __name__ == "__main__":
    main()
