#include "blight.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>

#include "membership/evidence.hpp"

namespace gridcast::faults {

using namespace std::chrono_literals;

Blight::Blight(Trial& trial, const sim::Setup& setup, std::uint64_t seed)
    : trial_(trial),
      first_map_(setup.first_map),
      bytes_in_a_timeout_(
          setup.emulated ? 0 : setup.speed.bytes_per_second * (setup.timeouts.suspicion / 1.0s)),
      random_(seed) {
  const Map& first_map = setup.first_map;
  for (const NodeId node : first_map.live_nodes()) {
    for (const Direction way : {Direction::east, Direction::south}) {
      if (const auto other = first_map.across(node, way))
        links_.emplace_back(std::minmax(node, *other));
    }
  }
  boost::disjoint_sets_with_storage<> parts(first_map.shape().size());
  for (const auto& [one, other] : shuffled_links()) {
    if (parts.find_set(index(one)) == parts.find_set(index(other))) spare_.emplace_back(one, other);
    parts.union_set(index(one), index(other));
  }
  trial_.expect_fault();
  trial_.on_start([this] { begin(); });
  trial_.simulation().observe([this](NodeId node, const Event& event) { observe(node, event); });
}

std::vector<Link> Blight::shuffled_links() {
  std::vector<Link> links = links_;
  for (std::size_t i = 1; i < links.size(); ++i) std::swap(links[i], links[random_.below(i + 1)]);
  return links;
}

void Blight::begin() {
  is_watching_ = true;
  Duration at = random_.up_to(500ms);
  for (int waves = random_.between(1, 3); waves > 0; --waves) {
    strike_wave(at);
    at += 1s + random_.up_to(random_.percent(50) ? 1s : 12s);
  }
  trial_.later(at, [this] {
    std::set<Link> struck = cut_;
    struck.insert(slowed_.begin(), slowed_.end());
    for (const Link& link : struck) trial_.heal(link);
    shares_.clear();
    wait_until_whole({});
  });
  trial_.fault_done();
}

void Blight::strike_wave(Duration at) {
  const Duration spread = random_.pick(std::array<Duration, 3>{0ms, 20ms, 900ms});
  const bool cuts = random_.percent(35);
  const bool one_way = random_.percent(25);
  const double share = random_.pick(std::array{0.0, 0.03, 0.1, 0.1, 0.5, 0.8});
  std::vector<Link> links = shuffled_links();
  if (cuts) std::erase_if(links, [&](Link link) { return std::ranges::count(spare_, link) == 0; });
  links.resize(links.size() * random_.pick(std::array{25U, 50U, 100U}) / 100);
  std::map<Duration, std::vector<std::pair<Link, double>>> strikes;
  for (const Link& link : links) {
    const double own_share = share > 0 ? share : random_.pick(std::array{0.05, 0.3, 0.6});
    strikes[at + spread * random_.between(0, 4) / 4].emplace_back(link, own_share);
  }
  for (const auto& [wait, some] : strikes) {
    trial_.later(wait, [=, this, struck = some] {
      trial_.hurry();
      for (const auto& [link, own_share] : struck) {
        (cuts ? cut_ : slowed_).insert(link);
        if (!cuts) shares_[link] = own_share;
        cuts ? trial_.cut(link, one_way) : trial_.slow_without_work(link, own_share);
      }
    });
  }
}

void Blight::wait_until_whole(Duration waited) {
  const std::optional<engine::Status> status =
      trial_.simulation().status(first_map_.live_nodes().front());
  const auto was_struck = [&](Link link) {
    const Link ends = std::minmax(link.first, link.second);
    return cut_.contains(ends) || slowed_.contains(ends);
  };
  const bool is_whole =
      status && std::ranges::none_of(status->cuts, was_struck) && status->rates.all_full();
  if (!is_whole && waited < kTimeToMend) {
    return trial_.later(4s, [=, this] { wait_until_whole(waited + 4s); });
  }
  is_watching_ = false;
  if (is_whole || !status) return;
  complaints_.push_back(fmt::format("{} s after the heal, the map still has {} cuts and `{}`",
                                    waited / 1s, status->cuts.size(), status->rates.describe()));
}

// A real link that needs the timeout for a packet, if it now holds about as much as that. Or one
// that has been found slow, and at its true rate needs the whole timeout for what it now holds.
bool Blight::may_be_given_up(NodeId node, const Event& drop) {
  const NodeId other = node_id(drop.subject);
  if (drops_to_follow_.erase({node, other}) > 0) return true;
  const Link link = std::minmax(node, other);
  if (bytes_in_a_timeout_ == 0 || !shares_.contains(link)) return false;
  const double bytes = shares_[link] * bytes_in_a_timeout_;
  const auto held = static_cast<double>(trial_.simulation().unacknowledged_bytes({node, other}));
  const bool crawls = bytes < kMostBytes && held >= membership::kNearlyAll * bytes;
  const bool is_clogged = static_cast<LinkHealth>(drop.detail) == LinkHealth::slow && held >= bytes;
  if (!crawls && !is_clogged) return false;
  drops_to_follow_.emplace(other, node);
  return true;
}

void Blight::observe(NodeId node, const Event& event) {
  if (event.kind == EventKind::installed) last_epoch_ = std::max(last_epoch_, event.epoch);
  const bool is_dropped = event.kind == EventKind::link_down;
  if (!is_watching_ || (!is_dropped && event.kind != EventKind::link_distrusted)) return;
  const Link link = std::minmax({node, node_id(event.subject)});
  if (cut_.contains(link)) return;
  if (is_dropped ? may_be_given_up(node, event) : slowed_.contains(link)) return;
  complaints_.push_back(fmt::format("link {}-{} was {} for no reason", index(link.first),
                                    index(link.second), is_dropped ? "dropped" : "blamed"));
}

void Blight::judge(Verdict& verdict) const {
  const auto maps = static_cast<std::uint32_t>(last_epoch_);
  verdict.tally[fmt::format("runs.with_under_{:03}_maps", (maps / 10 + 1) * 10)] = 1;
  if (!complaints_.empty()) verdict.complaints.push_back(complaints_.front());
}

}  // namespace gridcast::faults
