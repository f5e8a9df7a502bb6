// usage: last_rank_ends HOW. The last rank ends so, and the others print what their barrier gives:
// `mismatch` if it has left, and `membership_changed` if it has died.
#include <dlfcn.h>

#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <locale>
#include <thread>

namespace {

using namespace std::chrono_literals;

struct SpacedDigits : std::numpunct<char> {
  char do_thousands_sep() const override { return ' '; }
  std::string do_grouping() const override { return "\3"; }
};

void await_others(std::chrono::seconds longest) {
  const auto latest = std::chrono::steady_clock::now() + longest;
  while (!std::filesystem::exists("heard") && std::chrono::steady_clock::now() < latest) {
    std::this_thread::sleep_for(10ms);
  }
}

void make_this_thread_slow_to_end(std::chrono::seconds longest) {
  thread_local const struct Slow {
    ~Slow() { await_others(longest); }
    std::chrono::seconds longest;
  } slow{longest};
}

// From libraries/joins_when_loaded.cpp, if that has been preloaded.
gridcast::Communicator* early_world() {
  void* const hook = ::dlsym(RTLD_DEFAULT, "early_world");
  return hook == nullptr ? nullptr : *static_cast<gridcast::Communicator**>(hook);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string how = arguments[1];
  if (how == "fails_in_french") {
    std::locale::global(std::locale(std::locale::classic(), new SpacedDigits));
  }
  gridcast::Communicator world = early_world() ? *early_world() : gridcast::join();
  if (!world.barrier()) return 2;
  if (world.rank() == world.size() - 1) {
    if (how == "quick_exit") std::quick_exit(0);
    if (how == "leaves_and_fails") world.leave();
    if (how == "fails_slowly") std::atexit([] { std::this_thread::sleep_for(3s); });
    if (how == "fails_with_a_slow_thread_local") make_this_thread_slow_to_end(3s);
    if (how == "helper_lets_go" || how == "helper_lets_go_and_main_fails") {
      make_this_thread_slow_to_end(30s);
      std::thread([last = std::optional(std::move(world))]() mutable { last.reset(); }).join();
      if (how == "helper_lets_go") await_others(600s);
    }
    return how == "returns" ? 0 : 3;
  }
  std::cout << "got " << name(world.barrier().error()) << std::endl;
  std::ofstream{"heard"};
}
