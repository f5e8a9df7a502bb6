#include "membership/module_ledger.hpp"

namespace gridcast::membership {

// What is known here was loaded earlier, whatever the clocks say.
std::vector<LoadedModule> ModuleLedger::note_own(const LoadedModule& loaded) {
  const auto [place, is_new] = entries_.try_emplace(loaded.name, Entry{loaded});
  place->second.is_loaded_here = true;
  if (place->second.first.digest != loaded.digest) odd_one_ = loaded.name;
  if (!is_new) return {};
  return {loaded};
}

std::vector<LoadedModule> ModuleLedger::hear(std::span<const LoadedModule> news) {
  std::vector<LoadedModule> taken;
  for (const LoadedModule& heard : news) {
    const auto [place, is_new] = entries_.try_emplace(heard.name, Entry{heard});
    auto& [first, is_loaded_here] = place->second;
    if (!is_new && std::tie(first.time, first.digest) <= std::tie(heard.time, heard.digest))
      continue;
    if (is_loaded_here && first.digest != heard.digest) odd_one_ = heard.name;
    first = heard;
    taken.push_back(heard);
  }
  return taken;
}

std::vector<LoadedModule> ModuleLedger::all() const {
  std::vector<LoadedModule> modules;
  modules.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) modules.push_back(entry.first);
  return modules;
}

}  // namespace gridcast::membership
