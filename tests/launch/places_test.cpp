#include "launch/host/places.hpp"

#include <gmock/gmock.h>

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto kRun = static_cast<RunId>(7);

// Four places, and two standbys.
struct SixHosts : testing::Test {
  SixHosts() {
    for (std::uint64_t life = 1; life <= 6; ++life) hosts.push_back({{.life = life}});
  }
  void begin() {
    for (HostNumber host = 0; host < hosts.size(); ++host) {
      HostStanding& it = hosts[host].standing;
      it.run = kRun;
      it.has_begun = host < 4;
      if (it.has_begun) it.place = host;
    }
  }
  Places places() const { return {hosts, {3, 3, 3, 3}, 5s}; }

  std::vector<HeardHost> hosts;
};

TEST_F(SixHosts, FoundWithTheNewestDisksWhereverTheyAreListed) {
  EXPECT_THAT(places().founders({}), ElementsAre(0, 1, 2, 3));
  for (const HostNumber host : {0, 3, 5})
    hosts[host].standing.disk.report.listing.newest_record = {{2, 0}, 0};
  hosts[2].standing.disk.report.listing.newest_record = {{1, 0}, 9};
  EXPECT_THAT(places().founders({}), ElementsAre(0, 5, 2, 3));
}

TEST_F(SixHosts, FoundWithoutAnUnfitDiskHoweverNew) {
  hosts[1].standing.disk = {{.listing = {.newest_record = {{2, 0}, 0}}}, Fitness::unknown};
  EXPECT_THAT(places().founders({}), IsEmpty());
  hosts[1].standing.disk.fitness = Fitness::unfit;
  EXPECT_THAT(places().founders({}), ElementsAre(0, 4, 2, 3));
}

TEST_F(SixHosts, FoundWithoutOneOnlyAfterItsWait) {
  hosts[1] = {{}, 9s};
  EXPECT_THAT(places().founders({10s, 0s}), IsEmpty());
  EXPECT_THAT(places().founders({9s, 20s}), ElementsAre(0, 4, 2, 3));
}

TEST_F(SixHosts, LeavePlacesEmptyOnlyInANamedRun) {
  for (const HostNumber host : {1, 2, 4}) hosts[host].silent_for = 1min;
  EXPECT_THAT(places().founders({}), IsEmpty());
  EXPECT_THAT(places().founders({.may_lack_some = true}), ElementsAre(0, 5, 2, 3));
}

TEST_F(SixHosts, FoundNothingWithStandbysThatAreCutOff) {
  for (const HostNumber host : {0, 1, 2}) hosts[host].silent_for = 1min;
  EXPECT_THAT(Places(hosts, {3, 3, 3}, 5s).founders({}), IsEmpty());
}

TEST_F(SixHosts, ReplaceNobodyWhileHalfOfTheNodesMayOnlyBeCutOff) {
  begin();
  hosts[2].silent_for = hosts[3].silent_for = 1min;
  EXPECT_EQ(places().vacancy_for(4), std::nullopt);
  hosts[3].silent_for = {};
  EXPECT_EQ(places().vacancy_for(4), 2);
  EXPECT_EQ(places().vacancy_for(5), std::nullopt);
}

TEST_F(SixHosts, LeaveAPlaceToItsHostIfThatIsBackInTime) {
  begin();
  hosts[2].standing = {.life = 9, .run = kRun};
  EXPECT_EQ(places().vacancy_for(2), 2);
  EXPECT_EQ(places().vacancy_for(4), std::nullopt);
}

TEST_F(SixHosts, GiveNoPlaceInARunToAnUnfitDisk) {
  begin();
  hosts[2].silent_for = hosts[5].silent_for = 1min;
  hosts[4].standing.disk.fitness = Fitness::unfit;
  EXPECT_EQ(places().vacancy_for(4), std::nullopt);
}

TEST_F(SixHosts, ReplaceNobodyOnceTheJobIsFinishing) {
  begin();
  hosts[2].silent_for = 1min;
  hosts[3].standing.is_finishing = true;
  EXPECT_EQ(places().vacancy_for(4), std::nullopt);
}

TEST_F(SixHosts, KeepTheirOrderWhicheverHasLookedLastAtASharedFolder) {
  begin();
  hosts[1].silent_for = 1min;
  for (HeardHost& host : hosts) host.standing.disk.report.listing.disk = 77;
  for (std::uint64_t save = 1; save <= 4; ++save) {
    for (const HostNumber host : {4, 5})
      hosts[host].standing.disk.report.listing.newest_record = {{1, 0}, save + (save + host) % 2};
    EXPECT_EQ(places().vacancy_for(4), 1);
    EXPECT_EQ(places().vacancy_for(5), std::nullopt);
  }
}

TEST_F(SixHosts, GiveWayForHungDisksOnlyIfAllOfThoseCanBeReplaced) {
  begin();
  for (HeardHost& host : hosts) host.standing.disk_stalls = true;
  EXPECT_FALSE(places().can_do_without(1, 3));
  for (const HostNumber host : {0, 4}) hosts[host].standing.disk_stalls = false;
  EXPECT_FALSE(places().can_do_without(1, 3));
  hosts[2].standing.disk_stalls = false;
  EXPECT_TRUE(places().can_do_without(1, 3));
  EXPECT_FALSE(places().can_do_without(1, 2));
  hosts[5].standing.disk_stalls = false;
  EXPECT_TRUE(places().can_do_without(1, 0));
}

}  // namespace
}  // namespace gridcast::launch
