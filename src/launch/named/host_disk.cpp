#include "launch/named/host_disk.hpp"

#include <sys/stat.h>

#include "launch/named/run_disk.hpp"
#include "os/kernel_counters.hpp"

namespace gridcast::launch {
namespace {

using storage::CheckpointFolder;

constexpr Duration kBetweenLooks = std::chrono::seconds(2);
constexpr Duration kHungAfter = std::chrono::seconds(3);
// Before a run has begun, all disks may just be pausing, and a standby's has not been tried. So one
// that does not answer is given about as long as a machine that has not come.
constexpr Duration kHungAfterAtFounding = std::chrono::seconds(12);
// It goes by counts, so a launcher that was frozen has not waited meanwhile.
constexpr Duration kBetweenCounts = std::chrono::milliseconds(500);
constexpr Duration kLeastIdleTime = std::chrono::seconds(5);
// Without the device's count, a rank's last sync shows no progress, nor do other programs' writes.
// And such a folder may be shared by all machines. So looks are rarer, and it may idle longer.
constexpr int kSlackWithoutCounts = 2;
constexpr int kIdleTimesInATimeout = 120;

dev_t device_that_counts_a_write_in(const CheckpointFolder& folder) {
  if (!folder.files().has({})) folder.prove_writable();
  const std::optional<struct stat> status = folder.files().status({});
  const dev_t device = status ? status->st_dev : 0;
  const std::optional<std::uint64_t> before = os::writes_completed(device);
  folder.prove_writable();
  return os::writes_completed(device) == before ? 0 : device;
}

}  // namespace

HostDisk::HostDisk(const JobSpec& job) : named_(job.named) {
  const config::Settings settings = given_settings(job);
  if (settings.checkpoints_on_disk) folder_ = settings.checkpoint_folder;
  timeout_ = std::max(settings.disk_timeout, kHungAfter);
  forget();
}

void HostDisk::forget() {
  if (!thread_.wait({}) && known_.condition.fitness == Fitness::unfit) return;
  known_ = {{.fitness = folder_.empty() ? Fitness::fit : Fitness::unknown}, std::nullopt};
  next_.reset();
  asked_at_ = {};
  idle_counts_ = 0;
}

const DiskCondition& HostDisk::look(bool is_wanted) {
  const Time now = Time::clock::now();
  if (next_ && thread_.wait({})) known_ = *std::exchange(next_, nullptr);
  const Duration patience = is_wanted ? kHungAfter : std::min(kHungAfterAtFounding, timeout_);
  if (next_ && now > asked_at_ + patience) known_.condition.fitness = Fitness::unfit;
  count_writes(now);
  if (next_ || folder_.empty() || now < asked_at_ + kBetweenLooks) return known_.condition;
  asked_at_ = now;
  idle_counts_ = 0;
  next_ = std::make_shared<Finding>(Finding{{.fitness = Fitness::unfit}, known_.room_needed});
  // Whatever it throws leaves the disk unfit.
  thread_.post([found = next_, path = folder_, named = named_, is_wanted] {
    const CheckpointFolder folder(path);
    RunDisk::View view;
    read_into(view, folder, named.get(), !is_wanted);
    found->condition.report = view.report;
    if (named && (is_wanted || view.report.listing.run != 0)) {
      found->device = device_that_counts_a_write_in(folder);
      // That takes long to work out, but others that share the folder may have used the room.
      const auto is_short = [&] { return folder.files().available_bytes() < found->room_needed; };
      if (!found->room_needed || is_short())
        found->room_needed = folder.room_for_next_checkpoint([&] { ++*named->disk_progress; });
      if (is_short()) return;
    }
    found->condition.fitness = Fitness::fit;
  });
  return known_.condition;
}

void HostDisk::count_writes(Time now) {
  if (now <= counted_at_ + kBetweenCounts) return;
  const bool has_waited = next_ && asked_at_ <= counted_at_;
  const auto before = std::exchange(writes_, os::writes_completed(known_.device.value_or(0)));
  const std::uint64_t progress = named_ ? named_->disk_progress->load() : 0;
  const bool is_idle = std::exchange(progress_, progress) == progress && writes_ == before;
  idle_counts_ = has_waited && is_idle ? idle_counts_ + 1 : 0;
  counted_at_ = now;
}

bool HostDisk::stalls() const {
  return next_ && (idle_counts_ > 0 || Time::clock::now() > asked_at_ + timeout_ / 4);
}

bool HostDisk::hangs() {
  const Time now = Time::clock::now();
  const int slack = known_.device.value_or(0) == 0 ? kSlackWithoutCounts : 1;
  if (next_ || now > asked_at_ + std::min(slack * kBetweenLooks, timeout_ / 4)) look(true);
  const Duration most_idle = slack * std::max(kLeastIdleTime, timeout_ / kIdleTimesInATimeout);
  return next_ && (idle_counts_ * kBetweenCounts >= most_idle || now > asked_at_ + timeout_);
}

void HostDisk::record_ending(const DiskReport& other) {
  const DiskReport& own = known_.condition.report;
  if (own.listing.newest_run_record == other.listing.newest_run_record && !own.is_provisional)
    return;
  const storage::RunRecord record{other.listing.run, other.listing.newest_run_record,
                                  named_->command, other.machines};
  thread_.post([record, path = folder_] {
    const CheckpointFolder folder(path);
    folder.write_run_record(record, folder.claim(record.run, record.stamp.attempt).disk);
    folder.set_provisional(record.stamp, false);
  });
  thread_.wait(kHungAfter);
}

}  // namespace gridcast::launch
