// random-client SEED MOST_BYTES WHEN [exchanges] [batches] [messages]: a rank that prints its
// history. The job stops after WHEN seconds, or once the file WHEN exists.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <set>
#include <thread>

#include "client.hpp"

namespace {

using Clock = std::chrono::steady_clock;

class RealProcess final : public gridcast::faults::ClientEnvironment {
 public:
  explicit RealProcess(std::string when) : when_(std::move(when)) {}

  gridcast::Communicator join() override { return gridcast::join(); }
  Clock::time_point now() override { return Clock::now(); }
  std::optional<int> process() const override {
    const char* number = std::getenv("GRIDCAST_PROCESS");
    return number != nullptr ? std::optional(std::stoi(number)) : std::nullopt;
  }
  void sleep(std::chrono::nanoseconds duration) override { std::this_thread::sleep_for(duration); }
  void write(const std::string& line) override {
    std::puts(line.c_str());
    std::fflush(stdout);
  }
  bool votes_to_stop(const gridcast::Communicator& world) override {
    if (when_.find_first_not_of("0123456789") != std::string::npos) {
      return std::filesystem::exists(when_);
    }
    // Only ranks that saw the start can tell how long the job has run.
    return world.rejoined() || Clock::now() - start_ > std::chrono::seconds(std::stoi(when_));
  }

 private:
  std::string when_;
  Clock::time_point start_ = Clock::now();
};

}  // namespace

int main(int count, char** arguments) {
  using namespace gridcast::faults;
  if (count < 4) {
    std::fputs(
        "usage: random-client SEED MOST_BYTES SECONDS|STOP_FILE [exchanges] [batches] [messages]\n",
        stderr);
    return 2;
  }
  const std::set<std::string_view> kinds(arguments + 4, arguments + count);
  RealProcess process(arguments[3]);
  ClientScript script(std::stoull(arguments[1]), std::stoull(arguments[2]), Twists::some,
                      Communicators::few,
                      kinds.contains("exchanges") ? Exchanges::most : Exchanges::none,
                      kinds.contains("batches") ? Batches::most : Batches::none);
  if (kinds.contains("messages")) script.add_messages();
  return run_client(script, process) == ClientEnding::left ? 0 : 1;
}
