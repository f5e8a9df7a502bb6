"""A started save that fails for a death, and is waited for only after the restore."""
import sys

from harness import SOURCE, JobTest, known_issue, main, symptom, unsanitized


@unsanitized
class ALateWaitForASave(JobTest):
    # journal/bugs/late-wait-for-a-save-loses-the-job.md
    @known_issue(
        "lost job or node",
        trigger="A `start_save()` that a death has failed is waited for after the restore.",
        effect="The survivors get `restore_needed` again, restore alone, and all get `mismatch`.",
        way_round="Wait for every open request before restoring.")
    def test_does_not_lose_the_job(self) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/waits_for_a_save_late.py")
        job.must_say("must restore")
        with symptom("the call is restore on .* but save on|the call is save on .* but restore on"):
            self.assertEnds(job)


if __name__ == "__main__":
    main()
