#include "launch/rank_ends.hpp"

#include <algorithm>
#include <csignal>

#include "base/printable.hpp"

namespace gridcast::launch {
namespace {

std::vector<RankFailure> in_order(std::vector<RankFailure> all) {
  std::ranges::sort(all, {},
                    [](const RankFailure& it) { return std::tuple(it.epoch, it.stamp, it.rank); });
  // The library kills a dead rank's node, whose other ranks may end sooner.
  const int killed = Exit{.signal = SIGKILL}.status();
  if (all.empty() || all.front().code != killed) return all;
  const auto cause = std::ranges::find_if(all, [&](const RankFailure& it) {
    return it.node == all.front().node && it.code != killed && it.epoch == all.front().epoch;
  });
  if (cause != all.end()) std::rotate(all.begin(), cause, cause + 1);
  return all;
}

}  // namespace

std::string RankEnds::failed(const ProcessInfo& process, const Exit& exit, std::string story) {
  succeeded_.erase(process.rank);
  // A rank that never got in was told of no map, however late it fails, and has caused none.
  const Epoch earliest = exit.never_got_in ? latest_epoch_ : epoch_at_start_[process.rank];
  return base::to_printable(Line(RankFailure{.epoch = std::max(exit.told_of, earliest),
                                             .stamp = ++clock_,
                                             .rank = process.rank,
                                             .node = process.node,
                                             .code = exit.status(),
                                             .restarting = exit.restarting,
                                             .story = std::move(story)}));
}

std::string RankEnds::successes() {
  if (succeeded_.empty()) return "";
  const std::set<Rank> ranks = std::exchange(succeeded_, {});
  return base::to_printable(Line(Successes{++clock_, {ranks.begin(), ranks.end()}}));
}

std::optional<RankFailure> RankEnds::hear(std::size_t machine, std::string_view line) {
  const std::optional<Line> news = base::from_printable<Line>(line);
  if (!news) return std::nullopt;
  clock_ = std::max(clock_, std::visit([](const auto& it) { return it.stamp; }, *news));
  if (const auto* const successes = std::get_if<Successes>(&*news)) {
    for (const Rank rank : successes->ranks) {
      finished_[rank] = std::max(finished_[rank], successes->stamp);
    }
    return std::nullopt;
  }
  deaths_.push_back(std::get<RankFailure>(*news));
  deaths_.back().machine = machine;
  latest_epoch_ = std::max(latest_epoch_, deaths_.back().epoch);
  return deaths_.back();
}

std::vector<RankFailure> RankEnds::deaths() const { return in_order(deaths_); }

std::vector<RankFailure> RankEnds::failures() const {
  std::vector<RankFailure> left = deaths_;
  std::erase_if(left, [this](const RankFailure& it) {
    const auto finished = finished_.find(it.rank);
    return it.restarting || it.rank == ProcessInfo::kNoRank ||
           (finished != finished_.end() && finished->second > it.stamp);
  });
  return in_order(std::move(left));
}

}  // namespace gridcast::launch
