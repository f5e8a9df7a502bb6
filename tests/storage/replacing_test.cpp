// Who may replace a checkpoint on disk, and what a flush says of disks that have changed.
#include <gmock/gmock.h>

#include <fstream>

#include "client/session.hpp"
#include "disk_job.hpp"
#include "storage/checkpoint_folder.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;
using Program = std::function<void(Communicator&)>;

void expect_no_right_to_save(Communicator& world) {
  Marked model(world.rank(), 9);
  EXPECT_THAT(world.start_over(model.state()).reason(), HasSubstr("has not restored"));
  EXPECT_FALSE(world.save(model.state()));
  EXPECT_FALSE(world.start_save(model.state()).wait());
  EXPECT_FALSE(world.flush());
}

void save_and_flush(Communicator& world, int mark) {
  EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()));
  const Outcome flushed = world.flush();
  EXPECT_TRUE(flushed) << flushed;
}

Outcome restore(Communicator& world) { return world.restore(Marked(world.rank(), 0).state()); }

// All ranks run `before`. Then comes `fault`, these nodes restart, and all ranks run `after`.
void run_through_restarts(const DiskJob& job, const std::vector<int>& nodes, const Program& before,
                          const std::function<void()>& fault, const Program& after) {
  std::size_t ready = 0;
  sim::Simulation simulation(job.setup(), [&](sim::Process& process) {
    const bool is_newcomer = ready == job.shape.size();
    Communicator world = job.join(process);
    if (!is_newcomer) {
      before(world);
      ++ready;
      while (world.barrier()) process.sleep(100ms);
    }
    after(world);
  });
  bool has_struck = false;
  simulation.observe([&](NodeId /*node*/, const Event& /*event*/) {
    if (ready < job.shape.size() || std::exchange(has_struck, true)) return;
    fault();
    for (const int node : nodes) simulation.restart(static_cast<NodeId>(node));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

std::vector<fs::path> entries_of(const fs::path& disk, std::string_view kind) {
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(disk)) {
    if (entry.path().filename().string().starts_with(kind)) found.push_back(entry);
  }
  return found;
}

TEST(ARefusedRestore, OnAFullDiskLetsNoSaveReplaceTheCheckpoint) {
  DiskJob job;
  job.save(1);
  std::atomic<bool> is_full = true;
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    return is_full && path.parent_path() == job.disk(1) ? ENOSPC : 0;
  });
  job.run([&](Communicator& world) {
    EXPECT_THAT(restore(world).reason(), HasSubstr("No space left on device"));
    is_full = false;
    expect_no_right_to_save(world);
  });
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ARefusedRestore, OfAnotherStateOnSwappedDisksLetsNoSaveReplaceTheCheckpoint) {
  DiskJob job;
  job.save(1);
  job.disk_of_row = {2, 0, 1};  // No rank finds its own part, or the copy.
  job.run([](Communicator& world) {
    EXPECT_EQ(world.restore(Marked(world.rank() + 1, 0).state()).error(), Error::refused);
    expect_no_right_to_save(world);
  });
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ARefusedRestore, AfterDeathsWithFilesAwayLetsNoSaveReplaceTheCheckpoint) {
  for (const std::string kind : {"checkpoint-", "c"}) {  // The second takes the records too.
    DiskJob job;
    job.shape = {3, 3};
    std::vector<fs::path> away;
    const auto hidden = [](const fs::path& path) { return fs::path(path) += ".away"; };
    run_through_restarts(
        job, {0, 4}, [](Communicator& world) { save_and_flush(world, 1); },
        [&] {
          for (const int machine : {0, 1, 2})
            std::ranges::copy(entries_of(job.disk(machine), kind), std::back_inserter(away));
          for (const fs::path& path : away) fs::rename(path, hidden(path));
        },
        [&](Communicator& world) {
          EXPECT_EQ(restore(world).error(), Error::refused);
          for (const fs::path& path : std::exchange(away, {})) fs::rename(hidden(path), path);
          expect_no_right_to_save(world);
        });
    EXPECT_EQ(job.restored(), "mark 1");
  }
}

TEST(ARefusedRestore, BarsSavesOnlyUntilOneSucceeds) {
  const DiskJob job;
  job.run([](Communicator& world) {
    save_and_flush(world, 1);
    EXPECT_EQ(world.restore({}).error(), Error::refused);
    EXPECT_THAT(world.save({}).reason(), HasSubstr("has not restored"));
    EXPECT_TRUE(restore(world));
    save_and_flush(world, 2);
  });
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(ANewDisk, OfARestartedMachineGetsItsPartsInAFlush) {
  DiskJob job;
  job.shape = {3, 1};
  run_through_restarts(
      job, {1}, [](Communicator& world) { save_and_flush(world, 1); },
      [&] { fs::remove_all(job.disk(1)); },
      [](Communicator& world) {
        EXPECT_TRUE(restore(world));
        EXPECT_TRUE(world.flush());
      });
  fs::remove_all(job.disk(2));
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ANewDisk, UnderRanksThatLiveGetsItsPartsInAFlush) {
  const DiskJob job;
  job.run([&](Communicator& world) {
    save_and_flush(world, 1);
    if (world.rank() == 0) fs::remove_all(job.disk(1));
    EXPECT_TRUE(world.flush());
  });
  fs::remove_all(job.disk(2));
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ANewDisk, GetsItsPartsInAJobsFirstRestore) {
  const DiskJob job;
  job.save(1);
  for (const int machine : {0, 1, 2}) {
    fs::remove_all(job.disk(machine));
    EXPECT_EQ(job.restored(), "mark 1");
  }
}

TEST(ANewDisk, ThatCannotTakeItsPartsNeitherVotesNorIsSaidToHoldTheCheckpoint) {
  DiskJob job;
  job.save(1);
  fs::remove_all(job.disk(1));
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    return path.filename() == "rank-3" ? ENOSPC : 0;
  });
  job.settings.log_info = [](std::string_view line) { ADD_FAILURE() << line; };
  EXPECT_EQ(job.restored(), "mark 1");
  const storage::CheckpointFolder folder(job.disk(1));
  const storage::Listing found = folder.list();
  EXPECT_THAT(folder.read_record(found.newest_record).disk_sets,
              testing::Each(testing::Not(testing::Contains(found.disk))));
}

TEST(AFolderOfParts, ThatIsRemovedBeforeItsRecordIsWrittenAgainAndCostsNoCheckpoint) {
  for (const bool flushes : {false, true}) {
    DiskJob job;
    job.disk_of_row = {0, 0, 0};
    job.save(1);
    job.run([&](Communicator& world) {
      EXPECT_TRUE(restore(world));
      EXPECT_TRUE(world.save(Marked(world.rank(), 2).state()));
      wait_for_disk(world);
      EXPECT_TRUE(world.barrier());
      if (world.rank() == 0) fs::remove_all(job.find(0, "checkpoint-2-"));
      EXPECT_TRUE(world.barrier());
      EXPECT_TRUE(flushes ? world.flush() : world.save(Marked(world.rank(), 3).state()));
      wait_for_disk(world);
    });
    EXPECT_EQ(job.restored(), flushes ? "mark 2" : "mark 1");
  }
}

TEST(AFolderOfParts, ThatCannotBeReadIsMadeUpByTheCopies) {
  const DiskJob job;
  job.save(1);
  const fs::path parts = job.find(1, "checkpoint-");
  fs::remove_all(parts);
  std::ofstream(parts).close();
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(ADeath, WhileACheckpointIsWrittenOrRecordedNeedsNoRoomForAThird) {
  for (const bool is_recorded : {false, true}) {
    DiskJob job;
    job.shape = {3, 1};
    std::atomic<int> copies = 0;
    std::atomic<bool> records = false;
    job.on_sync([&](const fs::path& path, int /*descriptor*/) {
      const std::string name = path.filename();
      if (copies == 6 && name.starts_with("temporary-")) records = true;
      if (!name.ends_with(".copy")) return 0;
      EXPECT_LE(entries_of(path.parent_path().parent_path(), "checkpoint-").size(), 2U);
      return ++copies, 0;
    });
    run_through_restarts(
        job, {1},
        [&](Communicator& world) {
          save_and_flush(world, 1);
          EXPECT_TRUE(world.save(Marked(world.rank(), 2).state()));
          wait_for_disk(world);
          if (!is_recorded) return;
          EXPECT_TRUE(world.save(Marked(world.rank(), 3).state()));
          wait_for_disk(world);
        },
        [&] { EXPECT_EQ(records, is_recorded); },
        [](Communicator& world) {
          EXPECT_TRUE(restore(world));
          save_and_flush(world, 4);
        });
    EXPECT_EQ(job.restored(), "mark 4");
  }
}

}  // namespace
}  // namespace gridcast
