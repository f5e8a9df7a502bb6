#include "checkpoint/idle_disks.hpp"

#include <thread>

#include "os/poller.hpp"

namespace gridcast::checkpoint {
namespace {

using State = storage::DiskReply::State;

// A launcher says sooner that its disk is slow. This is for one that is frozen itself.
constexpr Duration kWaitForExpected = std::chrono::seconds(4);
constexpr Duration kBetweenLooks = std::chrono::milliseconds(5);

}  // namespace

DiskReplies IdleDisks::replies_to(const storage::DiskErrand& errand) const {
  DiskReplies replies = read_replies();
  if (replies.size() != errand.machines.size())
    return DiskReplies(errand.machines.size(), {.state = State::awaited});
  for (storage::DiskReply& reply : replies) {
    if (reply.errand != errand.name) reply = {.state = State::awaited};
  }
  return replies;
}

DiskReplies IdleDisks::ask(const storage::DiskErrand& errand, const Test& suffice,
                           const std::set<std::uint64_t>& expected, Duration longest) const {
  if (!send(errand)) return DiskReplies(errand.machines.size(), {.state = State::failed});
  for (const Time began = os::clock_now();; std::this_thread::sleep_for(kBetweenLooks)) {
    const Duration waited = os::clock_now() - began;
    DiskReplies replies = replies_to(errand);
    bool may_come = false;
    bool is_expected = false;
    for (std::size_t at = 0; at < replies.size(); ++at) {
      const bool is_awaited = replies[at].state == State::awaited;
      may_come = may_come || is_awaited || replies[at].state == State::slow;
      is_expected = is_expected || (is_awaited && expected.contains(errand.machines[at]));
    }
    if (!may_come || waited > longest) return replies;
    if ((!is_expected || waited > kWaitForExpected) && suffice(replies)) return replies;
  }
}

}  // namespace gridcast::checkpoint
