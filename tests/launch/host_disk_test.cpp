#include "launch/named/disk_worker.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "launch/files/scratch.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

bool becomes(DiskWorker& worker, DiskWatch& disk, Fitness fitness) {
  const Time latest = Time::clock::now() + 120s;
  while (disk.probe(true).fitness != fitness || !disk.probe(true).report.is_read) {
    if (Time::clock::now() > latest) return false;
    std::this_thread::sleep_for(20ms);
    worker.report_to(disk, Time::clock::now());
  }
  return true;
}

TEST(HostDisk, NeedsNoMoreRoomOnceItsFolderHoldsTwoCheckpoints) {
  const ScratchFolder scratch;
  const auto named = std::make_shared<NamedRun>();
  // By its links, this one seems to fill twice the room that is left.
  const fs::path first = scratch.folder() / "checkpoint-1-0000000000000001-1";
  fs::create_directory(first);
  std::string part(std::size_t{64} << 20, '\0');
  std::ifstream("/dev/urandom").read(part.data(), std::ssize(part));
  std::ofstream(first / "part") << part;
  for (auto links = 2 * fs::space(first).available / part.size(); links > 0; --links)
    fs::create_symlink("part", first / std::to_string(links));

  DiskWorker worker(scratch.folder(), named);
  DiskWatch disk(named, 10min, std::bind_front(&DiskWorker::start, &worker));
  disk.tick(Time::clock::now(), 0);
  ASSERT_TRUE(becomes(worker, disk, Fitness::unfit));
  fs::create_symlink(first, scratch.folder() / "checkpoint-1-0000000000000001-2");
  EXPECT_TRUE(becomes(worker, disk, Fitness::fit));
}

}  // namespace
}  // namespace gridcast::launch
