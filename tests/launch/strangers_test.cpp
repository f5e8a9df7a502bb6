// What another user of the same machine, or of the same network, can try on a launcher.
#include <unistd.h>

#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using Strangers = Shell;

TEST_F(Strangers, FloodAtTheLaunchersPortCannotStopARestart) {
  const Result result = run(fmt::format(R"sh(
      program='[ $GRIDCAST_RANK = 1 ] && {{ await test -e restarted; exit; }}
               [ -e up ] && {{ touch restarted; exit; }}
               touch up; await test -e flooded; exit 1'
      (ulimit -n 200; gridcast run --grid 2x1 {0} --machine 0 --restarts 1 -- bash -c "$program"
       echo "code $?"; touch restarted) &
      gridcast run --grid 2x1 {0} --machine 1 -- bash -c "$program" > /dev/null 2>&1 &
      await test -e up; port='{1}'
      for _ in $(seq 400); do exec {{silent}}<>/dev/tcp/$A/${{port#* }}; done
      sleep 0.3; touch flooded; wait)sh",
                                        among("$A,$B"), port()));
  EXPECT_THAT(result.output, AllOf(HasSubstr("is being restarted"), EndsWith("code 0\n")));
}

TEST_F(Strangers, CannotTakeANodesPortBeforeItListensOrWhileItRestarts) {
  // The stranger asks to share the port, as far as its privileges allow.
  const Result result = run(R"sh(cat > squat.py <<'END'
import os, socket
host, port = open(os.environ["GRIDCAST_ADDRESSES"]).read().strip().split(":")
options = [socket.SO_REUSEADDR]
if os.geteuid() == 0:
    os.setuid(65534)
    options.append(socket.SO_REUSEPORT)
stranger = socket.socket()
for option in options:
    stranger.setsockopt(socket.SOL_SOCKET, option, 1)
try:
    stranger.bind((host, int(port)))
    stranger.listen()
    print("taken")
except OSError:
    print("kept")
END
      gridcast run --restarts 1 --no-labels -- bash -c 'python3 squat.py
        random-client 1 64 0 > /dev/null && echo ran; [ -e again ] || ! touch again' 2> /dev/null)sh");
  EXPECT_EQ(result.output, "kept\nran\nkept\nran\n");
}

TEST_F(Strangers, SecondJobCannotShareTheFirstOnesPorts) {
  const Result result = run(fmt::format(R"(
      gridcast run {0} -- random-client 1 64 stop > history & await test -s history
      gridcast run {0} -- random-client 1 64 0; touch stop; wait $!)",
                                        among("$A")));
  EXPECT_EQ(result.code, 0);
  EXPECT_THAT(result.output, HasSubstr("Address already in use"));
}

TEST_F(Strangers, StateFolderKeepsItsOtherFilesAndNeverHoldsTheKey) {
  EXPECT_EQ(run(R"(mkdir kept fresh; echo mine | tee kept/key > kept/addresses
      gridcast run --grid 1x2 --state kept -- true; cat kept/key kept/addresses
      gridcast run --state fresh -- sh -c 'cp $GRIDCAST_KEY_FILE copy'
      find fresh -type f -exec cmp -s copy {} ';' -print)")
                .output,
            "mine\nmine\n");
}

TEST_F(Strangers, LinksPlantedInTheStateFolderAreNotFollowed) {
  EXPECT_EQ(run(R"(mkdir -p state/node-0; echo precious > victim
      for name in key addresses gridcast-job{,.draft} node-0/{flight,map.toml}.draft
      do ln -s $PWD/victim state/$name; done
      printf '[[fault]]\nkind = "restart"\nnodes = [0]\ndisk = "corrupt"\nafter = "0.1s"\n' > faults
      gridcast run --state state --trace true -- random-client 1 64 0 > /dev/null
      ls state/node-0/*.flight | wc -l; ln -s $PWD/victim state/node-0/link
      gridcast run --state state --faults faults -- sleep 0.5 2>&1 | grep -c restart; cat victim)")
                .output,
            "1\n1\nprecious\n");
}

TEST_F(Strangers, NodesFolderMayNotBeALink) {
  const Result result = run(R"(mkdir state elsewhere; ln -s $PWD/elsewhere state/node-0
      gridcast run --state state -- touch ran; echo "code $?"
      GRIDCAST_STATE=state GRIDCAST_TRACE=true random-client 1 64 0 > /dev/null; ls elsewhere ran)");
  EXPECT_THAT(result.output, AllOf(HasSubstr("node-0 is a symbolic link"), HasSubstr("code 2"),
                                   EndsWith("elsewhere:\n")));
}

TEST_F(Strangers, StateFolderThatOthersControlIsRefused) {
  EXPECT_THAT(run("mkdir -m 777 open; gridcast run --state open -- true").output,
              HasSubstr("anyone may replace"));
  EXPECT_EQ(run("mkdir -m 1777 sticky; gridcast run --state sticky -- true").code, 0);
  EXPECT_EQ(run("mkdir own; ln -s own link; gridcast run --state link -- true").code, 0);
  if (geteuid() != 0) GTEST_SKIP() << "only root can give a file to another user";
  for (const char* plant : {"mkdir a; chown nobody a; state=a", "chown -h nobody link; state=link",
                            "mkdir -p b/node-0; chown nobody b/node-0; state=b"}) {
    EXPECT_THAT(run(fmt::format("{}; gridcast run --state $state -- true", plant)).output,
                HasSubstr("another user"));
  }
}

TEST_F(Strangers, StatusFindsAJobByItsStateFolderWhoeverMadeTheKey) {
  for (const char* key : {"", "--key-file key"}) {
    const Result result = run(fmt::format(R"(rm -f pid.*
        gridcast run --grid 1x2 --state state {} -- random-client 1 64 600 > /dev/null 2>&1 &
        await 'gridcast status state --patience 50ms 2>/dev/null | grep -q "2 nodes"'; code=$?
        kill $!; wait; exit $code)",
                                          key));
    EXPECT_EQ(result.code, 0) << result.output;
  }
}

}  // namespace
}  // namespace gridcast::launch
