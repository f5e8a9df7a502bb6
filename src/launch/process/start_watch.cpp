#include "launch/process/start_watch.hpp"

#include <fmt/format.h>

namespace gridcast::launch {
namespace {

// For word from other machines that the job has had its first map after all.
constexpr std::size_t kDeserterTicks = 30;
// A rank that died inside join() may have voted first, so that map may still be on its way.
constexpr std::size_t kDeadJoinerTicks = 200;

}  // namespace

std::optional<bootstrap::StopOrder> StartWatch::watch_joining() {
  LauncherStatus& own = launcher_.own;
  // Each repeats it, so that it is not forgotten with the machine that said it first.
  if (launcher_.any(&LauncherStatus::joined)) {
    own.joined = true;
    launcher_.processes.note_first_map();
  }
  if (own.stopped || own.joined) return std::nullopt;
  own.joined = launcher_.mailbox.any_joined();
  own.joining = launcher_.mailbox.any_joining();
  const auto& deserter = launcher_.processes.deserter();
  ticks_in_vain_ = deserter && launcher_.any(&LauncherStatus::joining) ? ticks_in_vain_ + 1 : 0;
  if (!deserter || own.joined) return std::nullopt;
  const auto [process, exit, was_joining] = *deserter;
  if (ticks_in_vain_ != (was_joining ? kDeadJoinerTicks : kDeserterTicks)) return std::nullopt;
  return bootstrap::StopOrder{
      std::max(exit.status(), 1),
      fmt::format("{} {} before it joined, and the others cannot start without it", process.name(),
                  exit.describe())};
}

std::optional<bootstrap::StopOrder> StartWatch::watch_version(bool rejoins) {
  if (has_told_of_version_ || !launcher_.mailbox.read(bootstrap::Mailbox::kEarlierLibraryJoined)) {
    return std::nullopt;
  }
  has_told_of_version_ = true;
  const std::string why = fmt::format(
      "the program's library on {} is of another version than the gridcast command, which "
      "cannot watch over it. Use the two from one installation",
      launcher_.layout.machines[launcher_.layout.self].name);
  if (!rejoins) return bootstrap::StopOrder{2, why};
  launcher_.tell("warning: " + why);
  return std::nullopt;
}

}  // namespace gridcast::launch
