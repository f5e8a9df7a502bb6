// A named run's record through power cuts. It is written as `gridcast create` and launchers do.
#include <gmock/gmock.h>

#include "storage/checkpoint_folder.hpp"
#include "volatile_disks.hpp"

namespace gridcast::storage {
namespace {

constexpr std::uint64_t kRun = 7;
const RunCommand kCommand{"sea", {"./model"}, {{"grid", "4x4"}}};
constexpr std::array kStamps = {Stamp{{0, 1}, 0}, Stamp{{1, 2}, 0}, Stamp{{2, 3}, 0},
                                Stamp{{2, 3}, static_cast<std::uint64_t>(RunState::finished)}};

std::string loss_in(const Tree& tree, int written) try {
  const DiskJob job(tree);
  const CheckpointFolder folder(job.disk(0));
  const Listing found = folder.list();
  if (written > 0 && found.newest_run_record < kStamps.at(written - 1)) return "an older record";
  if (found.newest_run_record == Stamp()) return "";
  if (found.run != kRun || found.disk == 0 || found.newest_claim < found.newest_run_record.attempt)
    return "a record without its claim";
  return folder.read_run_record(found.newest_run_record).command == kCommand ? ""
                                                                             : "another command";
} catch (const std::runtime_error& error) {
  return error.what();
}

std::vector<std::string> losses(const VolatileDisks::Planted& planted) {
  DiskJob job;
  VolatileDisks disks(job, planted);
  const CheckpointFolder folder(job.disk(0));
  for (int written = 0; const Stamp& stamp : kStamps) {
    folder.prove_writable();
    folder.write_run_record({kRun, stamp, kCommand}, folder.claim(kRun, stamp.attempt).disk);
    disks.note_confirmed(++written);
  }
  EXPECT_GT(disks.cuts_made(), 40);
  std::vector<std::string> found;
  for (const auto& [tree, written] : disks.cuts()) {
    if (std::string loss = loss_in(tree, written); !loss.empty()) found.push_back(std::move(loss));
  }
  return found;
}

TEST(PowerCuts, AtEveryStepOfANamedRunsRecordsLeaveTheLastOrALaterOneWhole) {
  EXPECT_THAT(losses({}), testing::IsEmpty());
}

TEST(PowerCuts, CatchAMissingSyncOfANamedRunsRecordOrOfItsFolder) {
  for (const std::string kind : {"temporary-", "0"}) {
    const auto is_lost = [&](const std::filesystem::path& path) {
      return path.filename().string().starts_with(kind);
    };
    EXPECT_THAT(losses(is_lost), testing::Not(testing::IsEmpty())) << kind;
  }
}

}  // namespace
}  // namespace gridcast::storage
