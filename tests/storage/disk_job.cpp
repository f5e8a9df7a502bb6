#include "disk_job.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <mutex>
#include <set>

#include "checkpoint/checkpoint_store.hpp"
#include "storage/stored_file.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;

std::mutex hooks_mutex;
std::map<fs::path, SyncHook> hooks;  // By the job's root.

fs::path new_folder() {
  std::string name = fs::canonical(fs::temp_directory_path()) / "disk-job-XXXXXX";
  return ::mkdtemp(name.data());
}

// A tree stands for the very disks that it was taken from, as after a power cut, and not for
// copies.
void seal_anew(const fs::path& record) try {
  const storage::OpenFolder folder(record.parent_path());
  const fs::path name = record.filename();
  storage::write_sealed_file(folder, name, storage::read_stored_file(folder, name).header);
} catch (const std::runtime_error&) {
  return;  // A damaged one stays as it is.
}

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming): the linker's name.
extern "C" int __wrap_fsync(int descriptor) {
  std::error_code ignored;
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  std::unique_lock lock(hooks_mutex);
  SyncHook hook;
  for (const auto& [root, its] : hooks) {
    if (path.string().starts_with(root.string())) hook = its;
  }
  lock.unlock();
  errno = hook ? hook(path, descriptor) : 0;
  return errno == 0 ? 0 : -1;
}

void wait_for_disk(const Communicator& world) {
  using namespace std::chrono_literals;
  EXPECT_TRUE(
      checkpoint::CheckpointStore::of(client::Access::handle(world)).disk.thread.wait(10min));
}

DiskJob::DiskJob(const Tree& tree) : root(new_folder()) {
  for (const auto& [path, contents] : tree) {
    if (contents) {
      std::ofstream(root / path, std::ios::binary) << *contents;
      if (path.filename().string().starts_with("confirmed-")) seal_anew(root / path);
    } else {
      fs::create_directory(root / path);
    }
  }
}

DiskJob::~DiskJob() {
  const std::lock_guard lock(hooks_mutex);
  hooks.erase(root);
  std::error_code ignored;
  fs::remove_all(root, ignored);
}

void DiskJob::on_sync(SyncHook hook) {
  const std::lock_guard lock(hooks_mutex);
  hooks[root] = std::move(hook);
}

Tree DiskJob::tree() const {
  Tree tree;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    auto& contents = tree[entry.path().lexically_relative(root)];
    if (entry.is_directory()) continue;
    std::ifstream in(entry.path(), std::ios::binary);
    contents.emplace(std::istreambuf_iterator(in), std::istreambuf_iterator<char>());
  }
  return tree;
}

fs::path DiskJob::find(int machine, std::string_view begins, std::string_view ends) const {
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(disk(machine))) {
    const std::string name = entry.path().filename();
    if (name.starts_with(begins) && name.ends_with(ends)) found.push_back(entry);
  }
  EXPECT_EQ(found.size(), 1U) << begins;
  return found.at(0);
}

sim::Setup DiskJob::setup() const {
  return {.first_map = Map(shape),
          .placement = Placement::row_on_each_machine(shape),
          .keeps_checkpoints = true};
}

Communicator DiskJob::join(sim::Process& process) const {
  process.checkpoints = settings;
  process.checkpoints.folder = disk(disk_of_row.at(shape.row(process.id().node)));
  return process.join();
}

void DiskJob::run(const std::function<void(Communicator&)>& program) const {
  sim::Simulation simulation(setup(), [&](sim::Process& process) {
    Communicator world = join(process);
    program(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

void DiskJob::save(int mark) const {
  run([&](Communicator& world) {
    const Outcome outcome = world.restore(Marked(world.rank(), 0).state());
    EXPECT_NE(outcome.error(), Error::refused) << outcome;
    EXPECT_TRUE(world.save(Marked(world.rank(), mark).state()));
    const Outcome flushed = world.flush();
    EXPECT_TRUE(flushed) << flushed;
  });
}

std::string DiskJob::restored() const {
  std::set<std::string> answers;
  run([&](Communicator& world) {
    Marked model(world.rank(), -1);
    const Outcome outcome = world.restore(model.state());
    const int mark = outcome ? model.cells.front() / 1000 : -1;
    if (model.cells != Marked(world.rank(), mark).cells) answers.insert("mixed");
    answers.insert(outcome                    ? "mark " + std::to_string(mark)
                   : outcome.reason().empty() ? std::string(name(outcome.error()))
                                              : outcome.reason());
  });
  return answers.size() == 1 ? *answers.begin() : "mixed";
}

}  // namespace gridcast
