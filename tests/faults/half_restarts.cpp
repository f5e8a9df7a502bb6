#include "half_restarts.hpp"

#include <fmt/format.h>

namespace gridcast::faults {
namespace {

using enum EventKind;
using namespace std::chrono_literals;

// Recoveries come of the program's own mistakes, and of the round before.
constexpr std::array kFirstPoints = {started,  delivered, prepared, committed, frozen,
                                     reported, proposed,  accepted, decided,   installed};
constexpr std::array kSecondPoints = {reported, proposed, accepted, decided, installed, admitted};

}  // namespace

HalfRestarts::HalfRestarts(Trial& trial, const sim::Setup& setup, std::uint64_t seed)
    : trial_(trial),
      nodes_(setup.first_map.live_nodes()),
      has_launcher_(setup.casting_votes != nullptr),
      random_(seed),
      rounds_left_(random_.between(1, 3)) {
  trial_.expect_fault();
  trial_.on_start([this] { lie_in_wait(); });
  trial_.simulation().observe(
      [this](NodeId node, const Event& event) { observe(node, event.kind); });
}

void HalfRestarts::lie_in_wait() {
  ambush_.reset();
  if (rounds_left_-- == 0) return trial_.fault_done();
  ambush_ = {random_.pick(kFirstPoints), random_.below(nodes_.size()), [this] { strike_half(); }};
  trial_.hurry();
  // The point may never come.
  trial_.simulation().after(2s, [this, round = rounds_left_] {
    if (round == rounds_left_ && half_.empty()) strike_half();
  });
}

void HalfRestarts::observe(NodeId node, EventKind point) {
  if (point == admitted && trial_.running(node)) absent_.erase(node);
  if (point == admitted && lowest_is_lost_) {
    complaints_.push_back(
        fmt::format("the half without the lowest node admitted node {}", index(node)));
  }
  if ((point == evicted || point == isolated) && !lowest_is_lost_) {
    complaints_.push_back(fmt::format("node {} was put out when half restarted", index(node)));
  }
  if (!ambush_ || ambush_->point != point || ambush_->to_let_pass-- > 0) return;
  const std::function<void()> strike = std::move(ambush_->strike);
  ambush_.reset();
  strike();
}

void HalfRestarts::strike_half() {
  ambush_.reset();
  lowest_is_lost_ = !has_launcher_ && rounds_left_ == 0 && random_.percent(25);
  half_.assign(nodes_.begin() + 1, nodes_.end());
  if (random_.percent(50)) std::ranges::reverse(half_);
  for (std::size_t at = random_.percent(50) ? half_.size() : 0; at > 1; --at) {
    std::swap(half_[at - 1], half_[random_.below(at)]);
  }
  half_.resize(nodes_.size() / 2);
  if (lowest_is_lost_ || has_launcher_) half_.back() = nodes_.front();

  // What a dying node still sends may complete a decision, and then more than half could be left.
  const Death death = random_.pick(std::array{Death::kill, Death::power_off});
  const Duration together = random_.up_to(random_.percent(50) ? 5s : 5ms);
  for (const NodeId node : half_) {
    trial_.kill(node, death);
    restart_later(node, random_.percent(70) ? together : random_.up_to(5s));
  }
  if (lowest_is_lost_) return trial_.fault_done();
  if (random_.percent(60)) {
    ambush_ = {random_.pick(kSecondPoints), random_.below(2), [this] { strike_again(); }};
  }
  await_return(trial_.simulation().now() + 60s);
}

// The new map may have been accepted by some, or be known only to those who now forget it.
void HalfRestarts::strike_again() {
  const Death death = random_.pick(std::array{Death::kill, Death::amid_sending, Death::power_off});
  const bool all = random_.percent(50);
  for (const NodeId node : half_) {
    if (!trial_.running(node) || (!all && random_.percent(50))) continue;
    trial_.kill(node, death);
    restart_later(node, 4ms + random_.up_to(2s));
  }
}

void HalfRestarts::restart_later(NodeId node, Duration wait) {
  absent_.insert(node);
  trial_.later(wait, [=, this] { trial_.restart(node); });
}

void HalfRestarts::await_return(Time latest) {
  if (!absent_.empty()) phases_when_whole_ = trial_.phases();
  if (trial_.phases() > phases_when_whole_ + 1) {
    half_.clear();
    return lie_in_wait();
  }
  if (trial_.simulation().now() < latest) {
    return trial_.simulation().after(100ms, [=, this] { await_return(latest); });
  }
  complaints_.emplace_back("the job did not run again after half of its nodes had restarted");
  trial_.fault_done();
}

void HalfRestarts::judge(Verdict& verdict) const {
  verdict.complaints.insert(verdict.complaints.end(), complaints_.begin(), complaints_.end());
  if (!half_.empty() && !lowest_is_lost_ && complaints_.empty()) {
    verdict.complaints.emplace_back("the job ended after half of its nodes had restarted");
  }
}

}  // namespace gridcast::faults
