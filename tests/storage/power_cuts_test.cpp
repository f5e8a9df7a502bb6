// Promise 13: whenever the power goes, and one machine's disk with it, nothing confirmed is lost.
#include <gmock/gmock.h>

#include <future>

#include "volatile_disks.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;

constexpr Shape kThreeMachines{3, 1};

int mark_in(const std::string& answer) {
  if (answer == "no_checkpoint") return 0;
  return answer.starts_with("mark ") ? std::stoi(answer.substr(5)) : -1;
}

struct PowerCuts {
  // Every kind of save, of which the even marks are flushed.
  std::map<Tree, int> while_saving(const Tree& before, int first, int last) const {
    DiskJob job(before);
    set_up(job);
    VolatileDisks disks(job, planted);
    disks.note_confirmed(first - 1);
    job.run([&](Communicator& world) {
      EXPECT_NE(world.restore(Marked(world.rank(), 0).state()).error(), Error::refused);
      for (int mark = first; mark <= last; ++mark) {
        Marked model(world.rank(), mark);
        EXPECT_TRUE(mark == 3 ? world.start_save(model.state()).wait() : world.save(model.state()));
        if (mark % 2 != 0) continue;
        EXPECT_TRUE(world.flush());
        disks.note_confirmed(mark);
      }
    });
    EXPECT_GT(disks.cuts_made(), 50 * (last / 2 - (first - 1) / 2));  // For each flush.
    return disks.cuts();
  }

  std::vector<std::string> losses(const std::map<Tree, int>& cuts, bool may_lose_a_disk) const {
    std::vector<std::string> found;
    int turn = 0;
    for (const auto& [tree, confirmed] : cuts) {
      DiskJob job(tree);
      set_up(job);
      if (may_lose_a_disk) fs::remove_all(job.disk(turn++ % 4));  // There is no fourth.
      const std::string answer = job.restored();
      if (mark_in(answer) >= confirmed) continue;
      found.push_back("after mark " + std::to_string(confirmed) + ": " + answer);
      if (planted) break;
    }
    return found;
  }

  void set_up(DiskJob& job) const {
    job.shape = kThreeMachines;
    if (is_shared) job.disk_of_row = {0, 0, 0};
  }

  bool is_shared = false;
  VolatileDisks::Planted planted = {};
};

TEST(PowerCuts, AtEveryStepOfASaveLoseNothingConfirmedEvenWithOneDisk) {
  const PowerCuts power;
  const std::map<Tree, int> cuts = power.while_saving({}, 1, 4);
  for (const int confirmed : {0, 2, 4})
    EXPECT_THAT(cuts, testing::Contains(testing::Pair(testing::_, confirmed)));
  EXPECT_THAT(power.losses(cuts, true), IsEmpty());
}

TEST(PowerCuts, AtEveryStepOfASaveToASharedFolderLoseNothingConfirmed) {
  const PowerCuts power{.is_shared = true};
  EXPECT_THAT(power.losses(power.while_saving({}, 1, 4), false), IsEmpty());
}

TEST(PowerCuts, AtEveryStepOfARestoreOntoANewDiskAndOfItsNextSaveLoseNothing) {
  const PowerCuts power;
  DiskJob job;
  power.set_up(job);
  job.save(5);
  fs::remove_all(job.disk(1));
  EXPECT_THAT(power.losses(power.while_saving(job.tree(), 6, 6), false), IsEmpty());
}

TEST(PowerCuts, CatchEachKindOfMissingSync) {
  for (const std::string kind : {"rank-", "checkpoint-", "temporary-", "0"}) {
    const PowerCuts power{.is_shared = true, .planted = [&](const fs::path& path) {
                            return path.filename().string().starts_with(kind);
                          }};
    EXPECT_THAT(power.losses(power.while_saving({}, 1, 2), false), testing::SizeIs(1)) << kind;
  }
}

// The older job still runs, as behind a cut. One of its disk threads stands still meanwhile.
TEST(Attempts, ANewOneAtAnyStepOfAnOlderOneGetsAllThatIsEverConfirmedToThat) {
  for (int step = 0;; ++step) {
    DiskJob job;
    job.shape = kThreeMachines;
    job.save(1);
    std::atomic<int> syncs_left = -1;
    std::promise<std::string> newer;
    job.on_sync([&](const fs::path& /*path*/, int /*descriptor*/) {
      if (syncs_left-- == 0) newer.set_value(job.restored());
      return 0;
    });
    int confirmed = 1;
    job.run([&](Communicator& world) {
      EXPECT_TRUE(world.restore(Marked(world.rank(), 0).state()));
      if (world.rank() == 0) syncs_left = step;
      if (world.save(Marked(world.rank(), 2).state()) && world.flush()) confirmed = 2;
    });
    if (syncs_left >= 0) {
      EXPECT_GT(step, 20);
      return;
    }
    const std::string answer = newer.get_future().get();
    EXPECT_GE(mark_in(answer), confirmed) << "step " << step << ": " << answer;
    EXPECT_EQ(job.restored(), answer) << "step " << step;
  }
}

}  // namespace
}  // namespace gridcast
