// Older checkpoints: kept, archived, copied out and gone back to, and power cuts in each of those.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/inotify.h>

#include <fstream>
#include <future>
#include <mutex>

#include "checkpoint/checkpoint_store.hpp"
#include "storage/disk_verdict.hpp"
#include "volatile_disks.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using storage::FoundCheckpoint;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using Kind = FoundCheckpoint::Kind;

void wait_for_archive(const Communicator& world) {
  const auto& store = checkpoint::CheckpointStore::of(client::Access::handle(world));
  EXPECT_TRUE(store.disk.archive_thread.wait(10min));
}

// It keeps two, and every checkpoint is due.
struct KeepingJob : DiskJob {
  explicit KeepingJob(const Tree& tree = {}) : DiskJob(tree) {
    shape = {3, 1};
    settings.keep = 2;
  }

  fs::path archive() const { return root / "archive"; }
  std::vector<fs::path> disks() const {
    std::vector<fs::path> all = {disk(0), disk(1), disk(2)};
    std::erase_if(all, [](const fs::path& it) { return !fs::exists(it); });
    return all;
  }

  // `then` hears of each mark once all ranks are done with it.
  void save_each(int first, int last, const std::function<void(int)>& then = {}) const {
    run([&](Communicator& world) {
      const auto settle = [&] {
        wait_for_disk(world);
        wait_for_archive(world);
        EXPECT_TRUE(world.barrier());
      };
      EXPECT_NE(world.restore(Marked(world.rank(), 0).state()).error(), Error::refused);
      for (int mark = first; mark <= last; ++mark) {
        settle();
        EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()));
        const Outcome flushed = world.flush();
        EXPECT_TRUE(flushed) << flushed;
        settle();
        if (then && world.rank() == 0) then(mark);
      }
    });
  }

  // As `gridcast create` and then the founders of an attempt do it.
  void request(const std::string& name) const {
    for (const fs::path& path : disks()) {
      const storage::CheckpointFolder folder(path);
      const storage::Listing found = folder.list();
      storage::request_going_back(storage::CheckpointFolder::checkpoint_in(name).value(), folder,
                                  found.run, {found.newest_claim.number + 1, found.run});
    }
  }

  void found_attempt() const {
    std::vector<storage::SeenDisk> seen;
    storage::AttemptId attempt;
    for (const fs::path& path : disks()) {
      const storage::CheckpointFolder folder(path);
      seen.push_back({.owner = path,
                      .listing = folder.examine(),
                      .has_record = true,
                      .parts = folder.list_parts(),
                      .requests = storage::requests_on(folder)});
      attempt = std::max(attempt, {seen.back().listing.newest_claim.number + 1, 5});
    }
    const storage::SeenDisk& teller = seen.at(storage::teller_among(seen, 0).value());
    const storage::DiskRecord newest =
        storage::CheckpointFolder(teller.owner).read_record(teller.listing.newest_record);
    const storage::DiskVerdict verdict = judge_disks(seen, newest,
                                                     {.named_run = newest.run,
                                                      .ranks = newest.ranks,
                                                      .layout = newest.layout,
                                                      .heeds_requests = true});
    EXPECT_TRUE(verdict.may_begin()) << verdict.why;
    storage::DiskRecord next = verdict.gone_back.value_or(newest);
    next.stamp = {attempt};
    for (const fs::path& path : verdict.gone_back ? disks() : std::vector<fs::path>()) {
      const storage::CheckpointFolder folder(path);
      folder.write_record(next, folder.claim(next.run, attempt).disk);
    }
  }

  void go_back(const std::string& name) const {
    request(name);
    found_attempt();
  }

  void begin_from(const fs::path& source) const {
    const storage::CheckpointFolder folder(disk(0));
    folder.claim(77, {0, 77});
    storage::begin_run_from({{source}, storage::choose_checkpoint({source}), false}, folder,
                            {0, 77});
  }
};

// Or -1, unless every rank has a part that is whole, and all have one mark.
int mark_of(const std::vector<fs::path>& folders, const FoundCheckpoint& checkpoint) try {
  const storage::OpenCheckpoint open(folders, checkpoint, false);
  std::set<int> marks;
  for (std::uint64_t rank = 0; rank < checkpoint.description.ranks; ++rank) {
    open.use_part(rank, [&](const storage::OpenStoredFile& part) {
      int last = 0;
      part.read_body([&](auto piece) { std::memcpy(&last, &piece.end()[-4], sizeof last); });
      marks.insert(last / 1000);
    });
  }
  return marks.size() == 1 ? *marks.begin() : -1;
} catch (const std::runtime_error&) {
  return -1;
}

// The last that was saved comes first, unless the run has gone back.
std::vector<int> marks_in(const std::vector<fs::path>& folders, Kind kind = Kind::kept) {
  std::vector<int> marks;
  if (folders.empty() || !fs::exists(folders.front())) return marks;
  for (const FoundCheckpoint& checkpoint : storage::find_checkpoints(folders)) {
    if (checkpoint.kinds.contains(kind)) marks.push_back(mark_of(folders, checkpoint));
  }
  return marks;
}

FoundCheckpoint with_mark(const std::vector<fs::path>& folders, int mark) {
  for (const FoundCheckpoint& checkpoint : storage::find_checkpoints(folders)) {
    if (mark_of(folders, checkpoint) == mark) return checkpoint;
  }
  throw std::logic_error("no checkpoint has mark " + std::to_string(mark));
}

void damage(const fs::path& file) {
  std::fstream(file, std::ios::in | std::ios::out | std::ios::binary)
      .seekp(-2, std::ios::end)
      .put('x');
}

TEST(KeptCheckpoints, AreTheLastFewAndOutliveAnyOneDisk) {
  const KeepingJob job;
  job.save_each(1, 4);
  EXPECT_THAT(marks_in({job.disk(0), job.disk(2)}), ElementsAre(4, 3, 2));
  EXPECT_THAT(marks_in({job.disk(1), job.disk(2)}), ElementsAre(4, 3, 2));
  EXPECT_EQ(job.restored(), "mark 4");
}

TEST(KeptCheckpoints, AreSpacedByAgeAcrossJobsAndANewDisk) {
  KeepingJob job;
  job.settings.keep_interval = 1h;
  job.save_each(1, 3);
  fs::remove_all(job.disk(1));
  job.save_each(4, 5);
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(1));
  EXPECT_THAT(marks_in({job.disk(1)}), IsEmpty());
}

TEST(KeptCheckpoints, NeverStandInForANewestThatIsLost) {
  KeepingJob job;
  job.settings.keep_interval = 1h;
  job.save_each(1, 2);
  for (const auto& place : with_mark(job.disks(), 2).places) fs::remove_all(place.folder);
  EXPECT_THAT(job.restored(), HasSubstr("Nothing was changed"));
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(1));
}

TEST(KeptCheckpoints, GiveWayOldestFirstBeforeASaveIsRefusedForRoom) {
  KeepingJob job;
  job.disk_of_row = {0, 0, 0};
  job.save_each(1, 2);
  const fs::path oldest = with_mark(job.disks(), 1).places.front().folder;
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    return path.filename().string().starts_with("rank-") && fs::exists(oldest) ? ENOSPC : 0;
  });
  job.settings.keep_interval = 1h;
  job.save_each(3, 3);
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(2));
  EXPECT_EQ(job.restored(), "mark 3");
}

TEST(KeptCheckpoints, StayIfTheRoomIsOnlyTakenByWhatAnotherRankIsStillRemoving) {
  KeepingJob job;
  job.disk_of_row = {0, 0, 0};
  job.settings.keep_interval = 1h;
  job.save_each(1, 2);
  std::once_flag has_begun;
  fs::path doomed;
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    const auto stamp = storage::CheckpointFolder::checkpoint_in(path.parent_path().stem().string());
    if (!stamp || path.filename() != "rank-1") return 0;
    std::call_once(has_begun, [&] {
      doomed = job.disk(0) / fmt::format("temporary-{}-{:016x}-{}.{:016x}", stamp->attempt.number,
                                         stamp->attempt.nonce, stamp->call, 1);
      fs::create_directory(doomed);
    });
    return fs::exists(doomed) ? ENOSPC : 0;
  });
  job.save_each(3, 3);
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(1));
}

TEST(ASave, OnAFullDiskWaitsForTheRoomOfFilesThatHaveJustLostTheirNames) {
  KeepingJob job;
  job.settings.keep = 0;
  std::atomic<int> tries = 0;
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    return path.filename() == "rank-1" && ++tries <= 4 ? ENOSPC : 0;
  });
  job.save_each(1, 1);
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(KeptCheckpoints, AreNeverListedOnceTheirRemovalForRoomHasBegun) {
  const KeepingJob job;
  job.save_each(1, 2);
  const storage::CheckpointFolder disk(job.disk(0));
  const storage::KeptCheckpoints kept(disk.files(), disk.list().run);
  const os::Descriptor watch(::inotify_init1(IN_NONBLOCK));
  ::inotify_add_watch(watch.get(), disk.files().path_of(kept.dispensable().front()).c_str(),
                      IN_MOVE_SELF | IN_DELETE);
  storage::with_room(disk.files(), disk.list().run, [tries = 0]() mutable {
    if (++tries == 1) throw std::system_error(ENOSPC, std::generic_category());
  });
  std::array<std::uint32_t, 256> events{};
  ASSERT_GT(::read(watch.get(), events.data(), sizeof events), 0);
  EXPECT_EQ(events[offsetof(inotify_event, mask) / sizeof events[0]], IN_MOVE_SELF);
}

TEST(KeptCheckpoints, AreTouchedBeforeAPurgeWouldTakeThemAndKeepTheirAge) {
  KeepingJob job;
  job.settings.keep_interval = 1h;
  job.save_each(1, 2);
  const FoundCheckpoint kept = with_mark(job.disks(), 1);
  const auto last_week = fs::file_time_type::clock::now() - 7 * 24h;
  const std::array files = {kept.files_of(0).front(), kept.files_of(0).front().parent_path()};
  for (const fs::path& file : files) fs::last_write_time(file, last_week);
  EXPECT_EQ(with_mark(job.disks(), 1).description.saved_at, kept.description.saved_at);
  job.save_each(3, 3);
  for (const fs::path& file : files) EXPECT_TRUE(fs::last_write_time(file) > last_week + 24h);
}

TEST(GoingBack, HoldsItsSourceUntilReleasedAndKeepsNewerOnesUntilAnotherIsKept) {
  KeepingJob job;
  job.save_each(1, 2);
  job.settings.keep_interval = 1h;
  job.save_each(3, 3);
  job.go_back(with_mark(job.disks(), 1).name());
  job.settings.keep = 1;
  job.settings.keep_interval = {};
  EXPECT_EQ(job.restored(), "mark 1");
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(1, 3, 2));
  job.save_each(4, 5);
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(5, 4, 1));
  EXPECT_TRUE(storage::release_checkpoint(with_mark(job.disks(), 1)));
  job.save_each(6, 6);
  EXPECT_THAT(marks_in(job.disks()), ElementsAre(6, 5));
}

TEST(GoingBack, KeepsTheNewestOnDisksWhoseRecordsCannotBeRead) {
  KeepingJob job;
  job.settings.keep_interval = 1h;
  job.save_each(1, 2);
  for (const int machine : {1, 2}) {
    const fs::path copy = job.find(machine, "confirmed-", ".copy");
    for (const fs::path& file : {copy, fs::path(copy).replace_extension()})
      fs::resize_file(file, 9);
  }
  job.go_back(with_mark(job.disks(), 1).name());
  EXPECT_EQ(job.restored(), "mark 1");
  EXPECT_THAT(marks_in(job.disks()), IsSupersetOf({1, 2}));
}

TEST(GoingBack, OnAFullDiskMakesRoomWithAnyButItsSource) {
  KeepingJob job;
  job.disk_of_row = {0, 0, 0};
  job.save_each(1, 2);
  job.settings.keep = 0;
  job.save_each(3, 3);
  const fs::path other = with_mark(job.disks(), 2).places.front().folder;
  job.on_sync([&](const fs::path& path, int /*descriptor*/) {
    return path.filename() == "attempts" && fs::exists(other) ? ENOSPC : 0;
  });
  job.go_back(with_mark(job.disks(), 1).name());
  EXPECT_FALSE(fs::exists(other));
  EXPECT_EQ(job.restored(), "mark 1");
}

TEST(GoingBack, OnADiskThatWasAwayMeanwhileTakesNothingBack) {
  const KeepingJob job;
  job.save_each(1, 2);
  const std::string name = with_mark(job.disks(), 1).name();
  for (const char* disk : {"1", "2"}) fs::rename(job.root / disk, job.root / disk += "-away");
  job.request(name);
  job.request(name);
  fs::rename(job.disk(0), job.root / "0-away");
  for (const char* disk : {"1", "2"}) fs::rename(job.root / disk += "-away", job.root / disk);
  job.save_each(3, 3);
  fs::remove_all(job.disk(0));
  fs::rename(job.root / "0-away", job.disk(0));
  job.found_attempt();
  EXPECT_EQ(job.restored(), "mark 3");
}

TEST(AnArchive, HasTheLastFewAndBeginsARunWithNoDisks) {
  KeepingJob job;
  job.settings.archive = job.archive();
  job.save_each(1, 4);
  EXPECT_THAT(marks_in({job.archive()}, Kind::archived), ElementsAre(4, 3));
  const KeepingJob next;
  next.begin_from(job.archive());
  EXPECT_EQ(next.restored(), "mark 4");
}

TEST(AnArchive, IsSpacedByAgeAcrossJobs) {
  KeepingJob job;
  job.settings.archive = job.archive();
  job.settings.archive_interval = 1h;
  job.save_each(1, 2);
  job.save_each(3, 4);
  EXPECT_THAT(marks_in({job.archive()}, Kind::archived), ElementsAre(1));
}

TEST(AnArchive, ThatIsAheadOfABackupThatWasPutBackTakesTheRunsNextCheckpoints) {
  KeepingJob job;
  job.disk_of_row = {0, 0, 0};
  job.save_each(1, 1);
  fs::copy(job.disk(0), job.root / "backup", fs::copy_options::recursive);
  job.save_each(2, 2);
  job.settings.archive = job.archive();
  job.save_each(3, 4);
  fs::remove_all(job.disk(0));
  fs::rename(job.root / "backup", job.disk(0));
  job.settings.log_warning = [](std::string_view line) { ADD_FAILURE() << line; };
  job.save_each(5, 6);
  EXPECT_THAT(marks_in({job.archive()}, Kind::archived), ElementsAre(6, 5));
}

TEST(AnArchive, TakesTheStateToWhichTheRunHasGoneBackAtOnce) {
  for (const int source : {2, 3}) {  // It no longer has the first, and still has the second.
    KeepingJob job;
    job.settings.archive = job.archive();
    job.save_each(1, 4);
    job.go_back(with_mark(job.disks(), source).name());
    job.settings.archive_interval = 1h;
    job.save_each(5, 5);
    EXPECT_THAT(marks_in({job.archive()}, Kind::archived), ElementsAre(source, 4));
    job.settings.archive_interval = {};
    job.save_each(6, 6);
    EXPECT_THAT(marks_in({job.archive()}, Kind::archived), ElementsAre(6, 5));
  }
}

TEST(AnArchive, ThatMissedAGoingBackIsDueInTheNextJob) {
  KeepingJob job;
  job.settings.archive = job.archive();
  job.save_each(1, 3);
  job.go_back(with_mark(job.disks(), 1).name());
  job.settings.archive.clear();
  job.save_each(4, 4);
  job.settings.archive = job.archive();
  job.settings.archive_interval = 1h;
  job.save_each(5, 5);
  job.save_each(6, 6);
  EXPECT_THAT(marks_in({job.archive()}, Kind::archived), ElementsAre(4, 3));
}

TEST(AnArchive, IsChosenBeforeTheNewestOfADiskThatIsStale) {
  KeepingJob job;
  job.disk_of_row = {0, 0, 0};
  job.settings.archive = job.archive();
  job.save_each(1, 1);
  fs::copy(job.disk(0), job.root / "stale", fs::copy_options::recursive);
  job.save_each(2, 3);
  const std::vector<fs::path> sources = {job.root / "stale", job.archive()};
  EXPECT_EQ(mark_of(sources, storage::choose_checkpoint(sources)), 3);
}

TEST(AnArchive, ThatHangsAndThenFailsDelaysNoSaveAndIsReported) {
  KeepingJob job;
  job.settings.archive = job.archive();
  std::atomic<int> warnings = 0;
  job.settings.log_warning = [&](std::string_view /*line*/) { ++warnings; };
  std::promise<void> saved;
  job.on_sync([&, has_saved = saved.get_future().share()](const fs::path& path, int /*file*/) {
    return path.string().starts_with(job.archive().string()) ? has_saved.wait(), EIO : 0;
  });
  job.run([&](Communicator& world) {
    for (int mark = 1; mark <= 3; ++mark)
      EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()) && world.flush());
    if (world.rank() == 0) saved.set_value();
    EXPECT_TRUE(world.barrier());
    wait_for_archive(world);
  });
  EXPECT_EQ(warnings, 3);
  EXPECT_THAT(marks_in({job.archive()}, Kind::archived), IsEmpty());
}

TEST(AnArchive, ThatMachinesDoNotShareListsNothingAndIsReported) {
  KeepingJob job;
  std::vector<std::string> warnings;
  job.settings.log_warning = [&](std::string_view line) { warnings.emplace_back(line); };
  sim::Simulation simulation(job.setup(), [&](sim::Process& process) {
    process.checkpoints = job.settings;
    process.checkpoints.folder = job.disk(job.shape.row(process.id().node));
    process.checkpoints.archive = process.checkpoints.folder / "archive";
    Communicator world = process.join();
    for (int mark = 1; mark <= 2; ++mark) {
      EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()) && world.flush());
      wait_for_archive(world);
    }
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("Do all machines share that folder?")));
  EXPECT_THAT(marks_in({job.disk(0) / "archive"}, Kind::archived), IsEmpty());
}

TEST(ACopy, PassesOverADamagedFileAndFailsWithoutAWholeOne) {
  const KeepingJob job;
  job.save_each(1, 1);
  const FoundCheckpoint found = with_mark(job.disks(), 1);
  for (const fs::path& file : found.files_of(1)) {
    if (file.filename() == "rank-1" && file.parent_path().parent_path().parent_path() == job.root)
      damage(file);
  }
  const storage::OpenCheckpoint open(job.disks(), found, false);
  EXPECT_THAT(open.flaws(), testing::Contains(HasSubstr("rank-1 is damaged")));
  EXPECT_THAT(open.copy_out(job.root / "copy"), IsEmpty());
  EXPECT_THAT(marks_in({job.root / "copy"}, Kind::copied), ElementsAre(1));
  for (const fs::path& file : found.files_of(1)) damage(file);
  EXPECT_THROW(open.copy_out(job.root / "another"), std::runtime_error);
  EXPECT_THAT(storage::choose_checkpoint({job.root / "another"}).missing_ranks(), ElementsAre(1));
}

TEST(ACopy, IsNeverOfAnOlderCheckpointUnaskedThoughTheNewestIsNotDescribed) {
  KeepingJob job;
  job.settings.archive = job.archive();
  job.save_each(1, 2);
  const fs::path newest = with_mark({job.archive()}, 2).places.front().folder;
  for (const char* name : {"description", "description.copy"}) damage(newest / name);
  EXPECT_THROW(storage::choose_checkpoint({job.archive()}), std::invalid_argument);
  job.settings.keep = 0;
  job.save_each(3, 3);
  const fs::path copy = job.find(0, "confirmed-", ".copy");
  for (const fs::path& file : {copy, fs::path(copy).replace_extension()}) fs::resize_file(file, 9);
  EXPECT_THROW(storage::choose_checkpoint({job.disk(0)}), std::invalid_argument);
  EXPECT_EQ(mark_of(job.disks(), storage::choose_checkpoint(job.disks())), 3);
}

TEST(ACopy, IsWholeThoughTheRunHasReplacedTheCheckpointMeanwhile) {
  KeepingJob job;
  job.settings.keep = 0;
  job.save_each(1, 1);
  const FoundCheckpoint first = storage::choose_checkpoint(job.disks());
  const storage::OpenCheckpoint open(job.disks(), first, true);
  job.save_each(2, 2);
  EXPECT_THAT(open.copy_out(job.root / "copy"), IsEmpty());
  EXPECT_THAT(marks_in({job.root / "copy"}, Kind::copied), ElementsAre(1));
  const storage::OpenCheckpoint late(job.disks(), first, true);
  EXPECT_THROW(late.copy_out(job.root / "copy"), std::invalid_argument);
  EXPECT_EQ(mark_of(job.disks(), late.found()), 2);
}

// What is wrong after each cut in the saves of marks 3 and 4, which are kept and archived.
std::vector<std::string> losses_in_keeping(bool is_shared, const VolatileDisks::Planted& planted) {
  KeepingJob job;
  if (is_shared) job.disk_of_row = {0, 0, 0};
  job.settings.archive = job.archive();
  job.save_each(1, 2);
  VolatileDisks disks(job, planted);
  disks.note_confirmed(2);
  job.save_each(3, 4, [&](int mark) { disks.note_confirmed(mark); });
  EXPECT_GT(disks.cuts_made(), 200);
  std::vector<std::string> losses;
  int turn = 0;
  for (const auto& [tree, confirmed] : disks.cuts()) {
    KeepingJob after(tree);
    after.disk_of_row = job.disk_of_row;
    if (!is_shared) fs::remove_all(after.disk(turn++ % 4));  // There is no fourth.
    for (std::vector<int> marks :
         {marks_in(after.disks()), marks_in({after.archive()}, Kind::archived)}) {
      marks.resize(2);  // Another may be half removed.
      if (marks[0] < confirmed || marks[1] != marks[0] - 1)
        losses.push_back(testing::PrintToString(marks) + " after " + std::to_string(confirmed));
    }
    if (planted) continue;
    const std::string answer = after.restored();
    if (!answer.starts_with("mark ") || std::stoi(answer.substr(5)) < confirmed)
      losses.push_back(answer);
  }
  return losses;
}

TEST(PowerCuts, AtEveryStepOfKeepingAndArchivingLoseNothingEvenWithOneDisk) {
  EXPECT_THAT(losses_in_keeping(false, {}), IsEmpty());
}

TEST(PowerCuts, AtEveryStepOfKeepingInASharedFolderLoseNothing) {
  EXPECT_THAT(losses_in_keeping(true, {}), IsEmpty());
}

TEST(PowerCuts, CatchEachKindOfMissingSyncInKeeping) {
  for (const std::string kind : {"draft-", "kept-", "archive-"}) {
    const auto is_lost = [&](const fs::path& it) {
      return it.filename().string().starts_with(kind);
    };
    EXPECT_THAT(losses_in_keeping(true, is_lost), testing::Not(IsEmpty())) << kind;
  }
}

TEST(PowerCuts, AtEveryStepOfGoingBackLeaveItToBeRepeatedAndLoseNothing) {
  KeepingJob job;
  job.save_each(1, 2);
  job.settings.keep = 0;
  job.save_each(3, 3);
  const std::string name = with_mark(job.disks(), 1).name();
  VolatileDisks disks(job);
  job.request(name);
  disks.note_confirmed(1);
  job.found_attempt();
  EXPECT_GT(disks.cuts_made(), 60);
  for (const auto& [tree, has_returned] : disks.cuts()) {
    const KeepingJob after(tree);
    if (has_returned == 0) after.request(name);
    after.found_attempt();
    EXPECT_EQ(after.restored(), "mark 1");
    EXPECT_THAT(marks_in(after.disks()), IsSupersetOf({1, 2, 3}));
    EXPECT_TRUE(with_mark(after.disks(), 1).is_held);
  }
}

TEST(PowerCuts, AtEveryStepOfACopyOutAndInLeaveItToBeRepeated) {
  const KeepingJob source;
  source.save_each(1, 1);
  const storage::OpenCheckpoint open(source.disks(), with_mark(source.disks(), 1), false);
  KeepingJob job;
  VolatileDisks disks(job);
  open.copy_out(job.root / "copy");
  disks.note_confirmed(1);
  job.begin_from(job.root / "copy");
  disks.note_confirmed(2);
  EXPECT_GT(disks.cuts_made(), 40);
  for (const auto& [tree, steps_done] : disks.cuts()) {
    const KeepingJob after(tree);
    if (steps_done < 1) open.copy_out(after.root / "copy");
    if (steps_done < 2) after.begin_from(after.root / "copy");
    EXPECT_EQ(after.restored(), "mark 1");
  }
}

}  // namespace
}  // namespace gridcast
