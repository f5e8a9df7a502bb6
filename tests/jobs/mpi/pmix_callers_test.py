"""Who gets into the PMIx server of a job that the test itself has started."""
import os
import re
import sys

from harness import JobTest, main, unsanitized

# It loads libpmix first, which the other user may be unable to reach. libpmix states the effective user. The socket
# belongs to the user for files, which is another one here.
CALLER = """if True:
    import ctypes, sys
    pmix = ctypes.CDLL("libpmix.so.2")
    ctypes.CDLL(None).setfsuid(int(sys.argv[1]))
    print("let in" if pmix.PMIx_Init(None, None, 0) == 0 and pmix.PMIx_Finalize(None, 0) == 0 else "kept out")"""
NOBODY = 65534


@unsanitized
class ThePmixServer(JobTest):
    def test_keeps_out_another_user_who_states_the_owners_number_and_goes_on_serving(self) -> None:
        if os.geteuid() != 0:
            self.skipTest("it needs root, to call as another user")
        model = self.built("tests/restarting_model_openmpi")
        (self.folder / "end").write_text("5")
        rank = 'env | grep ^PMIX_; echo ready; until [ -e go ]; do sleep 0.1; done; exec "$0"'
        job = self.launch("--mpi", "openmpi", "--grid", "1x1", "--", "sh", "-c", rank, model)
        job.must_say("ready")
        place = dict(re.findall(r"^\[0\] (PMIX_(?:NAMESPACE|RANK|SERVER_URI\d*))=(.*)$", job.output(), re.M))
        for user, answer in (NOBODY, "kept out"), (0, "let in"):
            caller = self.spawn(sys.executable, "-c", CALLER, user, variables={**place, "PMIX_MCA_gds": "hash"})
            self.assertIn(answer, self.assertEnds(caller))
        (self.folder / "go").touch()
        self.assertIn(f"refused a caller of user {NOBODY}", self.assertEnds(job))


if __name__ == "__main__":
    main()
