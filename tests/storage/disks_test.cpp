#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <thread>

#include "disk_job.hpp"
#include "sim/random.hpp"
#include "storage/stored_file.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

void flip_a_bit(const fs::path& file, std::size_t offset) {
  std::fstream bytes(file, std::ios::in | std::ios::out | std::ios::binary);
  const int old = bytes.seekg(static_cast<std::streamoff>(offset)).get();
  bytes.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(old ^ 2));
}

// A job that carries on regardless must not get its saves onto the disks either.
void expect_stop(const DiskJob& job, const std::string& why) {
  const Tree before = job.tree();
  EXPECT_THAT(job.restored(), HasSubstr(why));
  job.run([](Communicator& world) {
    EXPECT_EQ(world.start_over(Marked(world.rank(), 9).state()).error(), Error::refused);
    EXPECT_EQ(world.save(Marked(world.rank(), 9).state()).error(), Error::refused);
  });
  EXPECT_EQ(job.tree(), before);
}

TEST(Disks, KeepOnlyTheNewestCheckpointWithEachCopyOnAnotherMachine) {
  const DiskJob job;
  EXPECT_EQ(job.restored(), "no_checkpoint");
  job.save(1);
  job.save(2);
  for (const int machine : {0, 1, 2}) {
    const fs::path parts = job.find(machine, "checkpoint-3-");
    EXPECT_EQ(std::distance(fs::directory_iterator(job.disk(machine)), {}), 6);
    EXPECT_EQ(std::distance(fs::directory_iterator(parts), {}), 4);
    EXPECT_FALSE(fs::exists(parts / ("rank-" + std::to_string(2 * machine) + ".copy")));
  }
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(Disks, OfVersion1StillOpen) {
  const DiskJob job;
  fs::copy(STORED "/version-1", job.root, fs::copy_options::recursive);
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(Disks, SavesAloneReachThemInTheBackground) {
  for (const bool as_requests : {false, true}) {
    const DiskJob job;
    job.run([&](Communicator& world) {
      Marked model(world.rank(), 7);
      EXPECT_TRUE(world.save(model.state()));
      // The first record, which names no checkpoint, goes once there is a second.
      const fs::path first = job.find(0, "confirmed-", ".copy");
      for (std::array<int, 1> waits{1}; waits[0] != 0; std::this_thread::yield()) {
        ASSERT_TRUE(as_requests ? world.start_save(model.state()).wait()
                                : world.save(model.state()));
        waits[0] = fs::exists(first) ? 1 : 0;
        ASSERT_TRUE(world.allreduce(waits, waits, Op::max));
      }
      EXPECT_TRUE(world.flush());
    });
    EXPECT_EQ(job.restored(), "mark 7");
  }
}

TEST(Disks, AreNotTouchedInsideABatch) {
  const DiskJob job;
  job.run([](Communicator& world) {
    const Outcome ended = world.batch([&] { EXPECT_FALSE(world.restore({})); });
    EXPECT_THAT(ended.reason(), HasSubstr("inside a batch"));
  });
  EXPECT_EQ(job.tree(), Tree());
}

TEST(Disks, AreFoundWhereverTheyNowAreAndOneMayBeLost) {
  DiskJob job;
  job.save(1);
  job.disk_of_row = {2, 3, 1};
  EXPECT_EQ(job.restored(), "mark 1");
  job.save(2);
  job.disk_of_row = {0, 1, 3};  // The first is back, with what it held then.
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(Disks, WithoutAMajorityStopTheJobUnlessItIsToldThatTheyAreLost) {
  DiskJob job;
  job.shape = {2, 2};
  job.save(1);
  fs::remove_all(job.disk(0));
  expect_stop(job, "only 1 of the run's 2 disks are here");
  job.settings.lost_disks = true;
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(Disks, OfAnotherRunOrGridStopTheJob) {
  DiskJob job;
  job.save(1);
  job.shape = {2, 3};
  expect_stop(job, "is of another grid, with 6 ranks");
  job.shape = {3, 2};
  const DiskJob other;
  other.save(2);
  fs::rename(other.disk(1), job.disk(3));
  job.disk_of_row = {0, 3, 2};
  expect_stop(job, "holds another run");
}

TEST(Disks, ThatWouldHoldARankAndItsCopyConfirmNothing) {
  DiskJob job;
  job.disk_of_row = {0, 0, 1};
  job.run([](Communicator& world) {
    EXPECT_TRUE(world.save({}));
    EXPECT_THAT(world.flush().reason(), HasSubstr("share one of the job's 2 disks"));
  });
}

TEST(Damage, ToAnyByteOfAPartOrARecordIsSeenAndMadeUpByItsCopy) {
  const DiskJob job;
  job.save(3);
  for (const fs::path& file : {job.find(0, "checkpoint-") / "rank-1",
                               job.find(0, "confirmed-", ".copy").replace_extension()}) {
    const storage::OpenFolder folder(file.parent_path());
    for (std::size_t offset = 0; offset < fs::file_size(file); ++offset) {
      flip_a_bit(file, offset);
      EXPECT_THROW(storage::read_stored_file(folder, file.filename()), std::runtime_error)
          << file << " " << offset;
      flip_a_bit(file, offset);
    }
    EXPECT_NO_THROW(storage::read_stored_file(folder, file.filename()));
    flip_a_bit(file, fs::file_size(file) - 1);
  }
  EXPECT_EQ(job.restored(), "mark 3");
}

TEST(Damage, ToAPartAndItsCopyStopsTheJobThoughAnOlderCheckpointIsWhole) {
  const DiskJob job;
  job.save(1);
  const DiskJob older(job.tree());
  job.save(2);
  const fs::path part = job.find(0, "checkpoint-") / "rank-1";
  const fs::path copy = job.find(1, "checkpoint-") / "rank-1.copy";
  fs::copy_file(older.find(0, "checkpoint-") / "rank-1", part,
                fs::copy_options::overwrite_existing);
  fs::copy(older.root, job.root, fs::copy_options::recursive | fs::copy_options::skip_existing);
  fs::rename(copy, job.root / "away");
  expect_stop(job, "rank-1 is of another rank or checkpoint");
  fs::rename(job.root / "away", copy);
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(Damage, ToEveryRecordStopsTheJob) {
  DiskJob job;
  job.disk_of_row = {0, 0, 0};
  job.save(1);
  const fs::path copy = job.find(0, "confirmed-", ".copy");
  fs::remove(fs::path(copy).replace_extension());
  flip_a_bit(copy, 8);
  expect_stop(job, "is missing, and its copy is of version 3, which needs a later release");
  fs::remove(copy);
  expect_stop(job, "no `confirmed-` file");
}

TEST(BadDisks, AFullOneFailsASaveAlikeOnAllAndLeavesTheLastAndNoLitter) {
  for (const std::string what : {"rank-3", "temporary-"}) {
    DiskJob job;
    job.save(1);
    std::atomic<bool> is_full = false;
    job.on_sync([&](const fs::path& path, int /*descriptor*/) {
      const bool is_struck = path.string().starts_with(job.disk(1).string()) &&
                             path.filename().string().starts_with(what);
      return is_full && is_struck ? ENOSPC : 0;
    });
    job.run([&](Communicator& world) {
      Marked model(world.rank(), 0);
      EXPECT_TRUE(world.restore(model.state()));
      is_full = true;
      model = Marked(world.rank(), 2);
      Outcome outcome = world.save(model.state());
      while (outcome) outcome = world.save(model.state());
      EXPECT_THAT(outcome.reason(), HasSubstr("No space left on device"));
      EXPECT_THAT(outcome.culprits(), testing::Each(testing::AnyOf(2, 3)));
      EXPECT_THAT(world.flush().reason(), HasSubstr("No space left on device"));
      if (world.rank() == 0) {
        EXPECT_TRUE(fs::exists(job.find(1, "checkpoint-1-") / "rank-3"));
      }
      EXPECT_TRUE(world.barrier());
      is_full = false;
      EXPECT_TRUE(world.flush());
    });
    job.find(1, "checkpoint-");
    EXPECT_EQ(job.restored(), "mark 2");
  }
}

// Rank 3's thread hangs in its own part, and has yet to write its copy of rank 0's.
std::promise<void> hang_a_disk(DiskJob& job) {
  std::promise<void> wakes;
  job.on_sync([woken = wakes.get_future().share()](const fs::path& path, int /*descriptor*/) {
    if (path.filename() == "rank-3") woken.wait();
    return 0;
  });
  return wakes;
}

TEST(BadDisks, AHungOneFailsAFlushAlikeOnAllAndHarmsNothing) {
  DiskJob job;
  job.save(1);
  job.settings.disk_timeout = 1s;
  std::promise<void> wakes = hang_a_disk(job);
  job.run([&](Communicator& world) {
    while (!world.restore(Marked(world.rank(), 0).state())) continue;  // On a slow machine.
    EXPECT_TRUE(world.save(Marked(world.rank(), 2).state()));
    EXPECT_THAT(world.flush().reason(), HasSubstr("has not finished in `disk-timeout`"));
    if (world.rank() == 0) {
      EXPECT_TRUE(fs::exists(job.find(1, "checkpoint-1-") / "rank-3"));
      wakes.set_value();
    }
    while (!world.flush()) continue;
  });
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(BadDisks, AHungOneHoldsUpNoSaveAndWritesWhatItWasGivenWhenItWakes) {
  DiskJob job;
  job.save(1);
  job.settings.disk_interval = 1h;
  std::promise<void> wakes = hang_a_disk(job);
  const fs::path old = job.find(0, "checkpoint-");
  job.run([&](Communicator& world) {
    EXPECT_TRUE(world.restore(Marked(world.rank(), 0).state()));
    for (int mark = 2; mark < 9; ++mark)
      EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()));
    if (world.rank() == 0) wakes.set_value();
    for (std::array<int, 1> waits{1}; waits[0] != 0;) {
      ASSERT_TRUE(world.save(Marked(world.rank(), 9).state()));
      waits[0] = fs::exists(old) ? 1 : 0;
      ASSERT_TRUE(world.allreduce(waits, waits, Op::max));
    }
  });
  EXPECT_TRUE(fs::remove(job.find(0, "checkpoint-") / "rank-0"));
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(Disks, AreNotFailedByOneRanksSaveInsideABatchWhileOthersWrite) {
  DiskJob job;
  job.disk_of_row = {0, 0, 0};
  std::promise<void> wakes = hang_a_disk(job);
  job.run([&](Communicator& world) {
    EXPECT_TRUE(world.save(Marked(world.rank(), 2).state()));
    EXPECT_FALSE(world.batch([&] {
      if (world.rank() == 0) std::this_thread::sleep_for(100ms);  // For the write to begin.
      if (world.rank() == 0) (void)bool(world.save({}));
    }));
    EXPECT_TRUE(world.barrier());
    if (world.rank() == 0) {
      std::this_thread::sleep_for(100ms);  // For a removal, if there is one, to end.
      wakes.set_value();
    }
    const Outcome flushed = world.flush();
    EXPECT_TRUE(flushed) << flushed;
  });
  EXPECT_EQ(job.restored(), "mark 2");
}

TEST(Attempts, AnOlderOneCanNeitherConfirmNorRemoveNorLoad) {
  const DiskJob job;
  job.run([&](Communicator& world) {
    EXPECT_TRUE(world.save(Marked(world.rank(), 1).state()));
    EXPECT_TRUE(world.flush());
    if (world.rank() == 0) std::thread([&] { job.save(5); }).join();
    EXPECT_TRUE(world.save(Marked(world.rank(), 2).state()));
    EXPECT_THAT(world.flush().reason(),
                HasSubstr("as attempt 2, so this one, attempt 1, must end"));
  });
  EXPECT_EQ(job.restored(), "mark 5");
}

// The newer job has looked for records already, so it goes on from the one before.
TEST(Attempts, AClaimThatComesWhileARecordIsBeingWrittenKeepsThatFromBeingConfirmed) {
  DiskJob job;
  job.shape = {3, 1};  // So that no other rank finds the claim before its own record.
  job.save(1);
  const fs::path last = job.find(1, "checkpoint-");
  std::atomic<bool> is_saving = false;
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    if (is_saving && path.parent_path() == job.disk(1) &&
        path.filename().string().starts_with("temporary-"))
      std::ofstream(job.disk(1) / "attempt-3-0000000000000001-0").close();
    return 0;
  });
  job.run([&](Communicator& world) {
    EXPECT_TRUE(world.restore(Marked(world.rank(), 0).state()));
    is_saving = true;
    EXPECT_TRUE(world.save(Marked(world.rank(), 2).state()));
    EXPECT_THAT(world.flush().reason(), HasSubstr("a newer job has claimed"));
  });
  EXPECT_TRUE(fs::exists(last));
}

// Up to two nodes die at once, so memory often loses both of a rank's images.
TEST(Deaths, NeverSendAJobBackPastItsLastFlush) {
  constexpr int kMarks = 40;
  int restores_from_disk = 0;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    DiskJob job;
    job.shape = {3, 3};
    sim::Random random(seed);
    int flushed = 0;
    int saved = 0;
    sim::Simulation simulation(job.setup(), [&](sim::Process& process) {
      Communicator world = job.join(process);
      for (int mark = 0; mark <= kMarks;) {
        Marked model(world.rank(), 0);
        Outcome outcome = world.restore(model.state());
        mark = model.cells.front() / 1000;
        // A state may be lost before the first flush.
        if (outcome.error() == Error::no_checkpoint || outcome.error() == Error::state_lost)
          outcome = world.start_over(model.state());
        ASSERT_TRUE(outcome || outcome.error() == Error::restore_needed) << outcome;
        if (!outcome) continue;
        EXPECT_EQ(model.cells, Marked(world.rank(), mark).cells);
        EXPECT_GE(mark, flushed) << "seed " << seed;
        restores_from_disk += mark < std::exchange(saved, 0) ? 1 : 0;
        for (++mark; mark <= kMarks; ++mark) {
          if (!world.save(Marked(world.rank(), mark).state())) break;
          saved = mark;
          if (mark % 8 == 0 && !world.flush()) break;
          if (mark % 8 == 0) flushed = std::max(flushed, mark);
          process.sleep(500ms);
        }
      }
    });
    Time calm_until;
    simulation.observe([&](NodeId node, const Event& event) {
      if (event.kind != EventKind::prepared || simulation.now() < calm_until ||
          flushed >= kMarks - 8 || random.below(300) != 0) {
        return;
      }
      calm_until = simulation.now() + 6s;
      const NodeId partner =
          job.shape.node((job.shape.row(node) + 1) % 3, (job.shape.column(node) + 1) % 3);
      if (random.percent(50)) simulation.restart(partner);
      simulation.restart(node);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_EQ(job.restored(), "mark " + std::to_string(kMarks));
  }
  EXPECT_GT(restores_from_disk, 0);
}

}  // namespace
}  // namespace gridcast
