"""What somebody on the path can read."""

from harness import CannotRun, JobTest, known_issue, loopback_network, main, symptom
from relay import Relay


class WithEncryption(JobTest):
    # journal/measurements/verdicts-on-known-limits.md
    @known_issue(
        "security hole",
        trigger="Somebody reads a job's TCP traffic, though `encrypt` is on.",
        effect="Greetings, replies to `status` and launchers' messages are plain. They hold settings, names and "
        "command lines.",
        way_round="Keep secrets out of those, or use an encrypted network.",
    )
    def test_a_jobs_name_is_not_overheard(self) -> None:
        job = self.ranks([self.program("says_when_whole")], "1x2", transport="tcp", encrypt="true", job_name="atlantis")
        network = loopback_network()
        relays = [Relay(self, (f"{network}.{node + 1}", 0), address) for node, address in enumerate(job.addresses)]
        for rank, own in enumerate(job.addresses):
            places = [relay.listener.getsockname() for relay in relays]
            places[rank] = own
            listing = self.folder / f"addresses-{rank}"
            listing.write_text("".join(f"{host}:{port}\n" for host, port in places))
            job.start([rank], {"GRIDCAST_ADDRESSES": str(listing)})
        job.must_say([0, 1], "whole")
        overheard = b"".join(data for relay in relays for data in relay.overheard.copy().values())
        if not overheard:
            raise CannotRun("nothing crossed the relays")
        with symptom("the name is plain"):
            self.assertFalse(b"atlantis" in overheard, "the name is plain")


if __name__ == "__main__":
    main()
