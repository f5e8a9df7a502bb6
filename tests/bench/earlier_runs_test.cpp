#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "os/read_text.hpp"
#include "storage/checkpoint_folder.hpp"

namespace gridcast {
namespace {

namespace fs = std::filesystem;

// A record has the command's whole path, so no stored folder can serve.
class ANamedBenchmark : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(folder_);
    std::ofstream(folder_ / "w.toml")
        << "name = 'rehearsal'\nseed = 1\ntimesteps = 4\ngrid = {shape = '1x2'}\n"
           "checkpoint = {bytes = '1kB', every = 2}\n"
           "step = [{op = 'broadcast', bytes = '8kB', root = 0}]\n";
    ASSERT_EQ(bench("--create"), 0) << output();
  }
  void TearDown() override { fs::remove_all(folder_); }

  int bench(const char* verb) const {
    const std::string command =
        fmt::format("cd {} && {} bench {} w.toml --job-name sea --checkpoint-folder disk >out 2>&1",
                    folder_.string(), GRIDCAST_COMMAND, verb);
    return WEXITSTATUS(std::system(command.c_str()));
  }
  std::string output() const { return os::read_text(folder_ / "out"); }

  void record_script(const std::string& line) const {
    const storage::CheckpointFolder disk(folder_ / "disk");
    const storage::Listing found = disk.list();
    storage::RunRecord record = disk.read_run_record(found.newest_run_record);
    record.command.program.back() = line;
    record.stamp.attempt.number = 1;
    disk.claim(found.run, record.stamp.attempt);
    disk.write_run_record(record, found.disk);
  }

 private:
  fs::path folder_ = fs::temp_directory_path() / fmt::format("gridcast-earlier-{}", getpid());
};

TEST_F(ANamedBenchmark, ResumesWithTheScriptThat05d548f0Recorded) {
  record_script("AQQBAOgHAAAABgAAAQAAAAEAAAAAAACAlOvcAwGs8w4B6AcC");
  EXPECT_EQ(bench("--resume"), 0) << output();
}

TEST_F(ANamedBenchmark, ResumesWithTheScriptThat601d2a44Recorded) {
  record_script("AQQBAOgHAAAABgAAAQAAAAAAAQAAAAAAAICU69wDAazzDgHoBwIAAAA=");
  EXPECT_EQ(bench("--resume"), 0) << output();
}

TEST_F(ANamedBenchmark, IsRefusedWithAnEarlierScriptOfAnotherSeed) {
  record_script("AgQBAOgHAAAABgAAAQAAAAEAAAAAAACAlOvcAwGs8w4B6AcC");
  EXPECT_EQ(bench("--resume"), 2);
  EXPECT_THAT(output(), testing::HasSubstr("another command"));
}

}  // namespace
}  // namespace gridcast
