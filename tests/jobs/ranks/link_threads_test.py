"""Link threads work on callers' buffers, but never after a call (src/transport/link_threads.hpp)."""

from harness import JobTest, main


class LinkThreads(JobTest):
    def play(self, grid: str, ranks: int, streams: int) -> None:
        shape = "--grid", grid, "--ranks-per-node", ranks
        links = "--emulate", "false", "--bandwidth", "25Gbit/s", "--link-streams", streams
        for transport in "tcp", "memory":
            self.assertEnds(self.launch(*shape, *links, "--transport", transport, "--", self.program("link_threads")))

    def test_buffers_are_whole_and_left_alone_once_a_call_has_returned(self) -> None:
        self.play("1x2", ranks=1, streams=4)

    def test_buffers_are_left_alone_where_the_driving_thread_moves_bytes_too(self) -> None:
        self.play("2x2", ranks=1, streams=2)

    def test_buffers_are_left_alone_on_nodes_of_several_ranks(self) -> None:
        self.play("1x2", ranks=3, streams=2)

    def test_a_link_thread_that_is_starting_makes_no_call_copy_its_buffers(self) -> None:
        self.assertEnds(self.launch("--grid", "1x1", "--", self.program("beside_a_starting_thread")))


if __name__ == "__main__":
    main()
