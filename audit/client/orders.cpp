#include "orders.hpp"

#include <sys/wait.h>

#include <array>
#include <atomic>
#include <fstream>

#include "holdings.hpp"
#include "line.hpp"

namespace audit {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 4> kForOthers = {"exit_in_call", "exit_0_in_call", "drop",
                                                        "dawdle"};
std::atomic<const std::string_view*> waiting = nullptr;

void claim_that_a_child_is_no_rank(gridcast::Communicator& world, int file) {
  const pid_t child = ::fork();
  if (child == 0) {
    try {
      (void)world.barrier();
    } catch (const std::invalid_argument&) {
      std::exit(0);
    }
    ::_exit(1);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  AuditLine(file, "claim")("what", "a forked child's call throws")("got", status)("due", 0);
}

void obey(const std::string& order, gridcast::Communicator& world, int file) {
  if (const auto* found = std::ranges::find(kForOthers, order); found != kForOthers.end()) {
    waiting = found;
    return;
  }
  if (order == "fork") return claim_that_a_child_is_no_rank(world, file);
  if (order == "exit") exit_and_spoil(file, 3);
  AuditLine(file, "abandons")("how", order);
  if (order == "_exit") ::_exit(0);
  if (order == "exec") ::execl("/bin/sleep", "sleep", "0.2", nullptr);
  world.abandon();
}

}  // namespace

std::jthread obey_orders(const gridcast::Communicator& world, const std::filesystem::path& path,
                         int record_file) {
  return std::jthread([world = world, path, record_file](const std::stop_token& stop) mutable {
    while (!stop.stop_requested() && !std::filesystem::exists(path.parent_path() / "stop")) {
      if (std::string order; std::ifstream(path) >> order) {
        std::filesystem::remove(path);
        obey(order, world, record_file);
      }
      std::this_thread::sleep_for(10ms);
    }
  });
}

bool take_order(std::string_view order) {
  const std::string_view* seen = waiting;
  return seen != nullptr && *seen == order && waiting.compare_exchange_strong(seen, nullptr);
}

// A rank may never have to combine anything, so an order to dawdle holds nothing up.
bool an_order_waits() {
  const std::string_view* seen = waiting;
  return is_exiting || (seen != nullptr && *seen != "dawdle");
}

void exit_and_spoil(int record_file, int code) {
  if (!is_exiting.exchange(true)) {
    AuditLine(record_file, "abandons")("how", "exit")("pid", ::getpid())("code", code);
    std::atexit([] {
      HeldBuffer::spoil_all();
      std::this_thread::sleep_for(100ms);
    });
    std::exit(code);
  }
  while (true) ::pause();
}

}  // namespace audit
