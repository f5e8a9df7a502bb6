#include "membership/module_ledger.hpp"

namespace gridcast::membership {

namespace {
bool overrules(const LoadedModule& one, const LoadedModule& other) {
  if (one.is_reload != other.is_reload) return one.is_reload;
  const auto order = std::tie(one.time, one.digest) <=> std::tie(other.time, other.digest);
  return one.is_reload ? std::is_gt(order) : std::is_lt(order);
}
}  // namespace

std::vector<LoadedModule> ModuleLedger::note_own(const LoadedModule& loaded) {
  has_own_ = true;
  const auto [place, is_new] = entries_.try_emplace(loaded.name, Entry{loaded});
  auto& [standing, is_loaded_here, is_inherited] = place->second;
  is_loaded_here = true;
  if (is_new) return {loaded};
  if (standing.digest == loaded.digest) return {};
  if (overrules(loaded, standing) && (loaded.is_reload || !is_inherited)) {
    standing = loaded;
    return {loaded};
  }
  const bool has_yet_to_reload = standing.is_reload && !is_inherited && loaded.time < standing.time;
  if (!loaded.is_reload && !has_yet_to_reload) odd_one_ = loaded.name;
  return {};
}

std::vector<LoadedModule> ModuleLedger::hear(std::span<const LoadedModule> news) {
  std::vector<LoadedModule> taken;
  for (const LoadedModule& heard : news) {
    const auto [place, is_new] = entries_.try_emplace(heard.name, Entry{heard});
    auto& [standing, is_loaded_here, is_inherited] = place->second;
    if (!is_new && !overrules(heard, standing)) continue;
    if (is_loaded_here && !heard.is_reload && standing.digest != heard.digest)
      odd_one_ = heard.name;
    standing = heard;
    is_inherited = !has_own_;
    taken.push_back(heard);
  }
  return taken;
}

std::vector<LoadedModule> ModuleLedger::all() const {
  std::vector<LoadedModule> modules;
  modules.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) modules.push_back(entry.standing);
  return modules;
}

}  // namespace gridcast::membership
