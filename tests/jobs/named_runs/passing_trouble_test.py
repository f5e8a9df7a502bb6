"""Trouble that passes does not make `resume` exit with 2, after which systemd never starts it again."""

from harness import GRIDCAST, main, unsanitized
from network.sites_test import Site
from steered_run import SteeredRun


class PassingTrouble(SteeredRun, Site):
    def test_with_the_temporary_folder_is_waited_out(self) -> None:
        words = "--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "1x2", "--", self.program("steered")
        self.must_end(self.spawn(GRIDCAST, "create", *words))
        self.machines = {0: self.spawn(GRIDCAST, "resume", *words, variables={"TMPDIR": str(self.folder / "tmp-0")})}
        self.assertTrue(self.machines[0].says("waiting, because cannot create"), self.output())
        (self.folder / "tmp-0").mkdir()
        self.assertTrue(self.goes_on(), self.output())

    @unsanitized
    def test_with_the_machines_own_name_is_waited_out(self) -> None:
        addresses = [self.host(at) for at in range(2)]
        inside = self.with_hosts("hosts", addresses)
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "2x1", "--hosts", "sea[0-1]",
                 "--port", self.port, "--key-file", self.key, "--", self.program("steered"))
        self.must_end(self.spawn(*inside, GRIDCAST, "create", *words))
        self.machines = {at: self.spawn(*inside, GRIDCAST, "resume", "--machine", at, *words) for at in range(2)}
        self.machines[0].must_say("confirmed 2")
        self.name_hosts("hosts", [])
        self.steer("abort", 3)
        self.assertTrue(self.machines[0].says('waiting, because the host "sea0" has no address'), self.output())
        self.name_hosts("hosts", addresses)
        self.assertTrue(self.goes_on(), self.output())


if __name__ == "__main__":
    main()
