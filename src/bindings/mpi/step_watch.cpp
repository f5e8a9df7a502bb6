#include "step_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <sstream>
#include <utility>

#include "access.hpp"
#include "host.hpp"
#include "over_provider.hpp"

namespace gridcast::mpi {
namespace {

constexpr int kSecondsBeforeAsking = 3;
// A bulletin can be lost, and the rank that would answer it may come late.
constexpr int kSecondsBetweenQuestions = 20;
constexpr std::size_t kMostRetired = 1024;

struct Watched {
  std::shared_ptr<StepCounts> steps;
  // Of the call that was last seen waiting.
  std::uint64_t taken = 0;
  int seconds = 0;
  std::string question = {};
};

struct Watch {
  std::mutex mutex;
  std::map<std::uint64_t, Watched> communicators;
  std::deque<std::uint64_t> retired;
};

// Never destroyed, since the standby thread runs on during exit().
Watch& watch() {
  static auto* const only = new Watch;
  return *only;
}

std::string answer_to(const std::string& question) { return "yes " + question; }

bool has_passed_it(const Watch& all, const std::string& question) {
  std::istringstream in(question);
  in.imbue(std::locale::classic());
  std::uint64_t communicator = 0;
  std::uint64_t taken = 0;
  std::uint64_t left_to_host = 0;
  if (!(in >> communicator >> taken >> left_to_host)) return false;
  const auto found = all.communicators.find(communicator);
  if (found == all.communicators.end()) return false;
  // In this order, since the rank may meanwhile take that call and then leave others to the host.
  const StepCounts& steps = *found->second.steps;
  return steps.left_to_host > left_to_host && steps.taken == taken;
}

// Returns whether it is time to ask.
bool note_waiting(std::uint64_t communicator, Watched& one) {
  // In this order, so that if the call ends meanwhile, the question is still answered by nobody.
  const std::uint64_t taken = one.steps->taken;
  const std::uint64_t left_to_host = one.steps->left_to_host;
  if (std::exchange(one.taken, taken) != taken || !one.steps->is_waiting) {
    one.seconds = 0;
    one.question.clear();
    return false;
  }
  if (++one.seconds % kSecondsBetweenQuestions != kSecondsBeforeAsking) return false;
  // Nodes pass each text on only once, so ranks that wait together cost no more than one.
  one.question = fmt::format("{} {} {} {}", communicator, taken - 1, left_to_host, one.seconds);
  return true;
}

}  // namespace

void watch_steps(std::uint64_t communicator, std::shared_ptr<StepCounts> steps) {
  const std::scoped_lock lock(watch().mutex);
  watch().communicators[communicator] = {std::move(steps)};
}

void retire_steps(std::uint64_t communicator) {
  Watch& all = watch();
  const std::scoped_lock lock(all.mutex);
  all.retired.push_back(communicator);
  if (all.retired.size() <= kMostRetired) return;
  all.communicators.erase(all.retired.front());
  all.retired.pop_front();
}

void compare_steps(Communicator& world) try {
  const std::vector<std::string> heard = client::DropInAccess::bulletins(world);
  const auto is_heard = [&](const std::string& text) {
    return std::ranges::binary_search(heard, text);
  };
  std::vector<std::string> to_post;
  bool gives_up = false;
  {
    Watch& all = watch();
    const std::scoped_lock lock(all.mutex);
    for (const std::string& text : heard) {
      if (has_passed_it(all, text) && !is_heard(answer_to(text)))
        to_post.push_back(answer_to(text));
    }
    for (auto& [communicator, one] : all.communicators) {
      if (note_waiting(communicator, one)) to_post.push_back(one.question);
      if (one.question.empty() || !is_heard(answer_to(one.question))) continue;
      one.steps->others_left_it_to_host = true;
      gives_up = true;
    }
  }
  for (const std::string& text : to_post) client::DropInAccess::post_bulletin(world, text);
  if (!gives_up) return;
  if (provided_rank() == nullptr) return world.abandon();
  // The host's messages would end with the node, and the launcher would take that for a fault.
  std::fputs("gridcast: ranks disagreed on a length or a call of a collective\n", stderr);
  gridcast::abort(kBadInput);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it is asked again later.
}

}  // namespace gridcast::mpi
