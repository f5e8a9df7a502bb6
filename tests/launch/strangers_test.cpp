// What another user of the same machine, or of the same network, can try on a launcher.
#include <unistd.h>

#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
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

// It could answer the node's neighbour, then give the port up, and pass on all that the two say.
TEST_F(Strangers, WhoListensOnANodesPortFirstKeepsTheJobFromStarting) {
  const Result result = run(fmt::format(R"sh(port='{}'; cat > squat.py <<'END'
import socket, subprocess, sys
stranger = socket.create_server((sys.argv[1], int(sys.argv[2]) + 1))
print("code", subprocess.call(sys.argv[3:]))
END
      python3 squat.py $A ${{port#* }} gridcast run {} -- echo started)sh",
                                        port(), among("$A")));
  EXPECT_THAT(result.output, AllOf(HasSubstr("Address already in use"), EndsWith("code 2\n"),
                                   Not(HasSubstr("started"))));
}

// A closed connection that lingers on the port must not stop the job, nor spoil the reservation.
TEST_F(Strangers, WhoHadANodesPortFirstCannotListenThereLater) {
  const Result result = run(fmt::format(R"sh(port='{}'; cat > squat.py <<'END'
import socket, subprocess, sys
place = (sys.argv[1], int(sys.argv[2]) + 1)
with socket.create_server(place) as earlier, socket.create_connection(place):
    earlier.accept()[0].close()
stranger = socket.socket()
stranger.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
stranger.bind(place)
job = subprocess.Popen(sys.argv[3:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
job.stdout.readline()
try:
    stranger.listen()
except OSError:
    print("kept")
print(job.communicate("\n")[0], end="")
END
      python3 squat.py $A ${{port#* }} gridcast run {} --no-labels -- bash -c 'echo up; read
        random-client 1 64 0 > /dev/null && echo ran')sh",
                                        port(), among("$A")));
  EXPECT_EQ(result.output, "kept\nran\n");
}

TEST_F(Strangers, AreNotCalledAtTheIpv6AddressOfANodesName) {
  if (run("unshare -rnm sh -c 'ip link set lo up && ip address show lo | grep -q inet6'").code !=
      0) {
    GTEST_SKIP() << "this needs namespaces and IPv6";
  }
  const Result result = run(R"sh(cat > listen.py <<'END'
import select, socket, subprocess, sys
strangers = [socket.create_server(("::1", port), family=socket.AF_INET6) for port in (7200, 7201)]
print("code", subprocess.call(sys.argv[1:]))
print("calls", len(select.select(strangers, [], [], 0)[0]))
END
      printf '%s twin\n' ::1 127.0.0.1 > hosts; printf 'twin:%s\n' 7200 7201 > wiring
      unshare -rnm sh -c 'ip link set lo up; mount --bind hosts /etc/hosts
        python3 listen.py gridcast run --grid 1x2 --wiring wiring --start-timeout 20s -- \
          sh -c "random-client 1 64 0 > /dev/null"')sh");
  EXPECT_EQ(result.output, "code 0\ncalls 0\n");
}

TEST_F(Strangers, CannotMakeStatusTakeALongReply) {
  const Result result = run(R"sh(cat > pose.py <<'END'
import socket, struct, subprocess, sys
stranger = socket.create_server((sys.argv[1], 0))
with open("addresses", "w") as file:
    print("%s:%d" % stranger.getsockname(), file=file)
status = subprocess.Popen(sys.argv[2:], stderr=subprocess.DEVNULL)
try:
    length = 64 << 20
    stranger.accept()[0].sendall(b"gridcst3" + bytes(32) + struct.pack("I", length) + bytes(length))
    print("swallowed")
except OSError:
    print("hung up")
status.wait()
END
      python3 pose.py $A gridcast status --addresses addresses --key-file key --patience 60s)sh");
  EXPECT_EQ(result.output, "hung up\n");
}

TEST_F(Strangers, KeyFileOfAnotherUserIsRefused) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can give a file to another user";
  for (const char* plant :
       {"cp key file; chown nobody file", "ln -sf key file; chown -h nobody file"}) {
    EXPECT_THAT(run(fmt::format("{}; gridcast run --key-file file -- true", plant)).output,
                HasSubstr("belongs to another user"));
  }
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
