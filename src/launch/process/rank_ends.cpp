#include "launch/process/rank_ends.hpp"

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

// A wrapper that does not `exec` its program passes a signal on as a code, as a shell does.
bool is_death_by_signal(const Exit& exit) {
  return exit.status() >= Exit{.signal = 1}.status() &&
         exit.status() <= Exit{.signal = SIGRTMAX}.status();
}

}  // namespace

void RankEnds::started(Rank rank) {
  epoch_at_start_[rank] = latest_epoch_;
  std::erase_if(own_if_missed_, [rank](const RankFailure& it) { return it.rank == rank; });
}

void RankEnds::ended(const Exit& exit) {
  unpublished_finishes_ = std::max(unpublished_finishes_, exit.finishes);
  if (exit.finishes.has_finished()) missed_.insert(exit.missed.begin(), exit.missed.end());
}

void RankEnds::succeeded(const ProcessInfo& process, const Exit& exit, std::string story) {
  if (process.rank != ProcessInfo::kNoRank) succeeded_[process.rank] = process.number;
  missed_.insert(exit.missed.begin(), exit.missed.end());
  if (!exit.fails_if_missed) return;
  own_if_missed_.push_back(
      {.rank = process.rank, .node = process.node, .code = 1, .story = std::move(story)});
}

std::string RankEnds::failed(const ProcessInfo& process, const Exit& exit, std::string story,
                             bool ends_the_others) {
  const bool is_own_verdict =
      exit.finishes.has_finished() && (exit.outlived_its_program || !is_death_by_signal(exit));
  // A death may be reported again after a spare has finished that rank.
  const auto success = succeeded_.find(process.rank);
  if (success != succeeded_.end() && success->second == process.number) succeeded_.erase(success);
  // A rank that never got in was told of no map, however late it fails, and has caused none.
  const Epoch earliest = exit.never_got_in ? latest_epoch_ : epoch_at_start_[process.rank];
  return base::to_printable(Line(RankFailure{.epoch = std::max(exit.told_of, earliest),
                                             .stamp = ++clock_,
                                             .rank = process.rank,
                                             .node = process.node,
                                             .code = exit.status(),
                                             .restarting = exit.restarting,
                                             .outweighs_finish = is_own_verdict || ends_the_others,
                                             .story = std::move(story)}));
}

std::string RankEnds::successes() {
  if (succeeded_.empty() && unpublished_finishes_.steps == 0) return "";
  std::vector<Rank> ranks;
  for (const auto& [rank, process] : std::exchange(succeeded_, {})) ranks.push_back(rank);
  return base::to_printable(Line(Successes{++clock_,
                                           std::move(ranks),
                                           {missed_.begin(), missed_.end()},
                                           std::exchange(own_if_missed_, {}),
                                           std::exchange(unpublished_finishes_, {})}));
}

std::optional<RankFailure> RankEnds::hear(std::size_t machine, std::string_view line) {
  const std::optional<Line> news = base::from_printable<Line>(line);
  if (!news) return std::nullopt;
  clock_ = std::max(clock_, std::visit([](const auto& it) { return it.stamp; }, *news));
  if (const auto* const successes = std::get_if<Successes>(&*news)) {
    for (const Rank rank : successes->ranks) {
      finished_[rank] = std::max(finished_[rank], successes->stamp);
    }
    finishes_ = std::max(finishes_, successes->finishes);
    missed_.insert(successes->missed.begin(), successes->missed.end());
    for (const RankFailure& it : successes->if_missed)
      if_missed_.emplace_back(it).stamp = successes->stamp;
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
  std::ranges::copy_if(if_missed_, std::back_inserter(left), [this](const RankFailure& it) {
    const auto is_known = [&](const RankFailure& death) {
      return death.rank == it.rank && !death.restarting;
    };
    return missed_.contains(it.rank) && std::ranges::none_of(deaths_, is_known);
  });
  std::erase_if(left, [this](const RankFailure& it) {
    if (saw_finish() && !missed_.contains(it.rank)) return !it.outweighs_finish;
    const auto finished = finished_.find(it.rank);
    return it.restarting || it.rank == ProcessInfo::kNoRank ||
           (finished != finished_.end() && finished->second > it.stamp);
  });
  return in_order(std::move(left));
}

}  // namespace gridcast::launch
