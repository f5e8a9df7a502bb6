// Real probes. This machine may be busy, so no test here expects it not to be starved.
#include "../launch/shell.hpp"

namespace gridcast::launch {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Check : public Shell {
 protected:
  static auto names_no_link() { return Not(ContainsRegex("crossed|broken|unfinished")); }

  // In namespaces of its own: a row of three machines, h0 to h2, with a network for the launchers
  // and a cable between neighbours. `cable A SIDE ADDRESS B SIDE ADDRESS` plugs one in.
  std::optional<Result> on_cables(const std::string& cabling) const {
    if (run("unshare -rnm sh -c 'ip link add name hub type bridge && tc qdisc add dev hub root tbf "
            "rate 1mbit burst 9k limit 9k'")
            .code != 0) {
      return std::nullopt;
    }
    return run(fmt::format(R"(cat > inside <<'END'
        mount -t tmpfs none /run; ip link add name hub up type bridge
        for h in 0 1 2; do
          ip netns add h$h; ip link add name m$h up master hub type veth peer name main netns h$h
          ip netns exec h$h sysctl -qw net.ipv4.conf.{{all,default}}.rp_filter=0
          ip -n h$h addr add 10.0.0.1$h/24 dev main; ip -n h$h link set main up
          ip -n h$h link set lo up
        done
        cable() {{
          ip link add name $2 netns $1 type veth peer name $5 netns $4
          ip -n $1 addr add $3/24 dev $2; ip -n $4 addr add $6/24 dev $5
          ip -n $1 link set $2 up; ip -n $4 link set $5 up
        }}
        limit() {{ tc -n $1 qdisc replace dev $2 root tbf rate $3 burst 16k limit 1m; }}
        {}
        printf '%s\n' '10.0.0.10:7200 east=10.1.0.1:7200' \
          '10.0.0.11:7200 west=10.1.0.2:7200 east=10.2.0.1:7200' \
          '10.0.0.12:7200 west=10.2.0.2:7200' > wiring
        for h in 1 2 0; do
          ip netns exec h$h gridcast check --grid 1x3 --wrap off --wiring wiring --key-file key >$h &
        done; wait $!; code=$?; wait; cat 0; exit $code
END
        unshare -rnm bash inside)",
                           cabling));
  }
};

TEST_F(Check, MeasuresOneMachineAndForecastsAWorkload) {
  const Result result = run(fmt::format(R"(
      gridcast check {}/workloads/stratus-forge.toml --scale 1000 --grid 3x3 --dead 4 --json out
      echo $(grep -o '"rate":[1-9]' out | wc -l) links)",
                                        GRIDCAST_SOURCE));
  EXPECT_THAT(result.output, AllOf(names_no_link(), HasSubstr("--bandwidth "),
                                   HasSubstr("in a window of 6 s"), HasSubstr("\n28 links")));
}

TEST_F(Check, GivesEveryMachineTheSameVerdictEvenOneWithoutLiveNodes) {
  const Result result = run(fmt::format(R"(for m in 0 1 2; do
        (gridcast check --grid 3x2 --dead 4,5 {} --machine $m --load-time 200ms; echo $?) > $m &
      done; wait; cat 0; cmp 0 1 && cmp 0 2)",
                                        among("$A,$B,$C")));
  EXPECT_EQ(result.code, 0);
  EXPECT_THAT(result.output, AllOf(names_no_link(), HasSubstr("2 links together")));
}

TEST_F(Check, NamesACallThatReachesTheWrongNode) {
  const Result result = run(R"(printf "$A:%s\n" 9001 9002 9003 9004 > wiring
      printf "$A:%s\n" 9001 9002 9004 9003 > astray
      echo '[ $GRIDCAST_RANK = 0 ] && export GRIDCAST_ADDRESSES=astray; exec "$@"' > wrap
      gridcast check --grid 2x2 --wiring wiring --wrapper 'sh wrap')");
  EXPECT_EQ(result.code, 1);
  EXPECT_THAT(result.output,
              HasSubstr("crossed wire: the south side of node 0 leads to node 3, and "
                        "should lead to node 2"));
}

TEST_F(Check, FailsIfAMachineNeverComesOrAProbeDies) {
  const Result absent =
      run(fmt::format("gridcast check --grid 2x2 {} --machine 0 --patience 1s", among("$A,$B")));
  EXPECT_EQ(absent.code, 1);
  EXPECT_THAT(absent.output, HasSubstr("never came"));
  const Result dead = run(R"(echo '[ $GRIDCAST_RANK = 2 ] && kill -9 $$; exec "$@"' > wrap
      gridcast check --grid 2x2 --wrapper 'sh wrap')");
  EXPECT_EQ(dead.code, 1);
  EXPECT_THAT(dead.output, HasSubstr("unfinished: node 2 at (1,0)"));
}

TEST_F(Check, CallsNoLinkBrokenBecauseOfACrowdOfStrangers) {
  const Result result = run(R"sh(printf "$A:%s\n" 9011 9012 > wiring
      echo '[ $GRIDCAST_RANK = 0 ] && await test -e flooded; exec "$@"' > wrap
      cat > flood.py <<'END'
import collections, os, socket, sys, time
crowd = collections.deque(maxlen=800)
while not os.path.exists("checked"):
    stranger = socket.socket()
    stranger.settimeout(0.1)
    if stranger.connect_ex((sys.argv[1], 9012)) == 0 or crowd:
        crowd.append(stranger)
    if len(crowd) == crowd.maxlen:
        open("flooded", "w").close()
    time.sleep(0.0005)
END
      python3 flood.py $A &
      (ulimit -n 300; gridcast check --grid 1x2 --wiring wiring --wrapper 'bash wrap' --json out)
      touch checked; wait; echo $(grep -o '"rate":[1-9]' out | wc -l) links)sh");
  EXPECT_THAT(result.output, AllOf(names_no_link(), HasSubstr("\n2 links")));
}

TEST_F(Check, NamesAMachineWhoseProcessesAreKeptWaiting) {
  const Result result = run(R"(echo '(while kill -STOP $$; do sleep 0.02; kill -CONT $$; sleep 0.002
      done) >/dev/null 2>&1 & exec "$@"' > wrap; gridcast check --grid 1x2 --wrapper 'sh wrap')");
  EXPECT_EQ(result.code, 1);
  EXPECT_THAT(result.output, ContainsRegex("starved machine: .* of wake-ups came over 2 ms late"));
}

TEST_F(Check, SaysWhereCrossedCablesLead) {
  const auto result = on_cables(R"(cable h0 east 10.1.0.1 h1 east 10.2.0.1
                                   cable h1 west 10.1.0.2 h2 west 10.2.0.2)");
  if (!result) GTEST_SKIP() << "this needs network namespaces";
  EXPECT_EQ(result->code, 1);
  EXPECT_THAT(result->output,
              AllOf(HasSubstr("the east side of node 0 leads to the east side of node 1"),
                    HasSubstr("the east side of node 1 leads to the east side of node 0")));
}

TEST_F(Check, NamesASlowCableAndACutOne) {
  const std::string sound = R"(cable h0 east 10.1.0.1 h1 west 10.1.0.2
      cable h1 east 10.2.0.1 h2 west 10.2.0.2
      for end in 'h0 east' 'h1 west' 'h1 east' 'h2 west'; do limit $end 50mbit; done; )";
  const auto slow = on_cables(sound + "limit h1 east 5mbit");
  if (!slow) GTEST_SKIP() << "this needs network namespaces";
  EXPECT_THAT(slow->output, AllOf(names_no_link(), HasSubstr("slow link: link 1>2")));
  EXPECT_THAT(on_cables(sound + "tc -n h1 qdisc replace dev east root pfifo limit 0")
                  .value_or(Result())
                  .output,
              HasSubstr("broken link: node 1 cannot reach node 2 to its east"));
}

}  // namespace
}  // namespace gridcast::launch
