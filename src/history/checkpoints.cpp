#include "history/checkpoints.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::history {

void CheckpointHistory::read(const HistoryLine& line) {
  const std::string_view kind = line.kind();
  if (!line.find("rank")) return;  // These words may well begin a line of the program's own.
  if (kind == "offered" || (kind == "restored" && line.word("error") == "none")) {
    auto& states = kind == "offered" ? offered_ : restored_;
    states[{line.number("step"), line.number("rank")}].emplace(line.word("state"));
  }
  if (kind == "computed" || kind == "saved" || kind == "restored" || kind == "finished")
    note_call(line);
}

void CheckpointHistory::note_call(const HistoryLine& line) {
  Call call{std::string(line.kind()), std::string(line.word("error"))};
  if (call.error == "evicted" || call.error == "isolated" || call.error == "moved") return;
  const Name name(std::string(line.find("comm").value_or("world")), line.number("seq"));
  const auto breach = [&](Promise promise, std::string_view what) {
    breaches_.push_back({promise, fmt::format("{} {} on world rank {}: {}", name.first, name.second,
                                              line.word("rank"), what)});
  };

  const std::string life = fmt::format("{} {}", line.word("rank"), line.word("life"));
  const bool has_succeeded = call.error == "none";
  if (has_succeeded && (call.kind == "restored" || line.find("afresh"))) must_restore_.erase(life);
  if (has_succeeded && (call.kind == "computed" || call.kind == "finished") &&
      must_restore_.contains(life))
    breach(Promise::spares, "it succeeded after `restore_needed`, with no restore");
  if (call.error == "restore_needed") must_restore_.insert(life);

  if (has_succeeded && differs_from_other_life(line, name))
    breach(Promise::spares, "it was replayed with another input or output");
  const bool is_first_call = lives_.insert(life).second;
  if (has_succeeded && line.find("alone")) {
    if (!is_first_call) breach(Promise::spares, "it went back alone, though it was no newcomer");
    may_be_behind_[life] = line.number("step");
    call.kind = "saved";
  } else if (const auto behind = may_be_behind_.find(life); behind != may_be_behind_.end()) {
    // A replay that is given up fails under the open number. That may be of a save that moves,
    // which is then its base. So it has had no other outcome.
    if (call.error == "restore_needed") {
      given_up_.insert(name);
      may_be_behind_.erase(behind);
      return;
    }
    if (call.kind != "saved" || line.number("step") != behind->second) may_be_behind_.erase(behind);
  }

  // Ranks may make different calls, and different numbers of them, while all fail so.
  if (call.error == "restore_needed") call.kind.clear();
  if (call.error == "restore_needed") failed_.insert(name);
  if (line.find("moved") || (call.kind == "saved" && call.error == "stopped"))
    call = {"saved", "none"};
  if (call.error == "none") call.step = line.number("step");
  const Call& first = calls_.try_emplace(name, call).first->second;
  if (first.error != call.error || first.kind != call.kind) {
    breach(Promise::one_outcome, fmt::format("{} here, and {} elsewhere", call.error, first.error));
  } else if (first.step != call.step) {
    breach(Promise::spares, fmt::format("it mixes steps {} and {}", first.step, call.step));
  }
}

bool CheckpointHistory::differs_from_other_life(const HistoryLine& line, const Name& call) {
  if (!line.find("gave")) return false;
  const std::string own = fmt::format("{} {}", line.word("gave"), line.find("got").value_or(""));
  return buffers_.try_emplace({call, line.number("rank")}, own).first->second != own;
}

std::vector<Breach> CheckpointHistory::breaches() const {
  std::vector<Breach> all = breaches_;
  for (const auto& [place, states] : restored_) {
    const auto offered = offered_.find(place);
    if (offered != offered_.end() && std::ranges::includes(offered->second, states)) continue;
    all.push_back(
        {Promise::spares, fmt::format("world rank {} restored what it never saved as step {}",
                                      place.second, place.first)});
  }
  for (const Name& name : given_up_) {
    if (!calls_.contains(name) || failed_.contains(name)) continue;
    all.push_back({Promise::one_outcome,
                   fmt::format("{} {} in a replay: restore_needed here, and {} elsewhere",
                               name.first, name.second, calls_.at(name).error)});
  }
  std::optional<std::uint64_t> newest;
  bool has_finished = false;
  for (const auto& [name, call] : calls_) {
    if (name.first != "world") continue;
    const auto breach = [&, number = name.second](std::string_view what) {
      all.push_back({Promise::spares, fmt::format("world {} {}", number, what)});
    };
    if (has_finished) breach("came after finish()");
    if (call.error == "no_checkpoint" && newest) breach("took a lost state for a first start");
    if (call.error != "none") continue;
    if (call.kind == "finished") has_finished = true;
    if (call.kind == "saved") newest = call.step;
    if (call.kind == "restored" && newest != call.step)
      breach(fmt::format("restored step {}, which is not the newest checkpoint", call.step));
  }
  return all;
}

void CheckpointHistory::count_outcomes(std::map<std::string, std::size_t>& by_error) const {
  for (const auto& [name, call] : calls_) ++by_error[call.error];
}

}  // namespace gridcast::history
